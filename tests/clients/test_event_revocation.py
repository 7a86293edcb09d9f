"""An event server after changes of the certificates that it cannot read in the log."""

import shutil
import signal
import socket
import ssl
import subprocess
import time

import pytest
from local_cluster import EXECUTABLE, TIMEOUT_S, wait_until
from test_history import fetch_page, start_history


@pytest.fixture
def instance(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name", "events", "--role", "subscriber", "--host", "127.0.0.1")
    cluster.run("admin", "issue-certificate", "--name", "reports", "--role", "subscriber")
    return start_history(create_instance(cluster))


def create_context(instance, name):
    directory = instance.cluster.config_path.parent / "tls"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
    return context


def is_served(instance, context):
    try:
        return fetch_page(instance, "/accounts/1", context)[0] == 200
    except OSError:
        return False


def revoke_certificate(cluster, operator_directory, name):
    """The operator has another tls_directory, so the instance does not get the file that the command writes."""
    shutil.copytree(cluster.config_path.parent / "tls", operator_directory / "tls")
    shutil.copy(cluster.config_path, operator_directory)
    subprocess.run([EXECUTABLE, "admin", "revoke", "--name", name, "--config", "cluster.toml"],
                   cwd=operator_directory, check=True)


def test_instance_with_a_revoked_certificate_serves_nobody_until_it_is_current(instance, tmp_path_factory):
    cluster = instance.cluster
    leaked_context, other_context = create_context(instance, "subscriber"), create_context(instance, "reports")
    assert is_served(instance, leaked_context)
    instance.stop()
    revoke_certificate(cluster, tmp_path_factory.mktemp("operator"), "subscriber")

    start_history(instance)
    assert not is_served(instance, leaked_context)
    instance.stop()
    cluster.run("admin", "issue-certificate", "--name", "subscriber")
    start_history(instance)
    wait_until(lambda: is_served(instance, other_context))
    assert not is_served(instance, leaked_context)


# Not strict: a starved instance may not serve within the time.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only a voter can report the revocation")
def test_revoked_instance_serves_nobody_while_no_voter_answers(instance, tmp_path_factory):
    context = create_context(instance, "reports")
    instance.stop()
    revoke_certificate(instance.cluster, tmp_path_factory.mktemp("operator"), "events")
    instance.cluster.kill_nodes()
    start_history(instance)
    deadline_s = time.monotonic() + 10  # Twice the timeout of a handshake.
    while time.monotonic() < deadline_s:
        assert not is_served(instance, context)
        time.sleep(0.1)


# Not strict: a starved test may connect only after the timeout.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it waits for a voter that may report its revocation")
def test_restarted_instance_serves_at_once_while_all_voters_are_silent(instance):
    context = create_context(instance, "reports")
    wait_until(lambda: is_served(instance, context))
    instance.stop()
    instance.cluster.send_signal(instance.cluster.voter_ids, signal.SIGSTOP)
    assert is_served(start_history(instance), context)


def test_removal_of_the_ca_closes_open_connections(instance):
    cluster = instance.cluster
    host, port = instance.address.split(":")
    context = create_context(instance, "reports")
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname=host) as connection:
        cluster.run("admin", "add-ca")
        cluster.run("admin", "issue-certificate", "--all")
        cluster.run("admin", "remove-old-cas")
        assert connection.recv(1) == b""
    context = create_context(instance, "reports")
    wait_until(lambda: is_served(instance, context))
