"""An event server checks and reports its certificate as a node does."""

import datetime
import http.client
import subprocess
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from local_cluster import TIMEOUT_S, wait_until
from test_event_revocation import create_context, is_served
from test_history import read_history, run_history


def issue_certificate(instance, name, *options):
    instance.cluster.run("admin", "issue-certificate", "--name", name, *options)


def get_remaining_days(instance, kind, name):
    expiry_s = instance.get_metrics()[f'certificate_expiry_timestamp_seconds{{kind="{kind}",name="{name}"}}']
    return round((expiry_s - time.time()) / 86400)


def set_expiry(instance, expiry_s):
    directory = instance.cluster.config_path.parent / "tls"
    certificate = x509.load_pem_x509_certificate((directory / "events.pem").read_bytes())
    builder = x509.CertificateBuilder(
        certificate.issuer, certificate.subject, certificate.public_key(), certificate.serial_number,
        datetime.datetime(2020, 1, 1), datetime.datetime.fromtimestamp(expiry_s, datetime.UTC).replace(tzinfo=None),
        list(certificate.extensions))
    ca_key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
    path = directory / "events.new"
    path.write_bytes(builder.sign(ca_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    path.replace(directory / "events.pem")


def fetch_readiness(instance):
    connection = http.client.HTTPConnection("127.0.0.1", instance.metrics_port, TIMEOUT_S)
    connection.request("GET", "/readyz")
    with connection.getresponse() as response:
        return response.status, response.read().decode()


@pytest.fixture
def instance(start_cluster, create_instance, tmp_path):
    instance = create_instance(start_cluster(tls="true"))
    issue_certificate(instance, "events", "--role", "subscriber", "--host", "127.0.0.1")
    issue_certificate(instance, "reports", "--role", "subscriber")
    with (tmp_path / "events.log").open("w") as log:
        instance.process = subprocess.Popen(instance.get_command("--http-address", instance.http_address), stderr=log)
    wait_until(lambda: is_served(instance, create_context(instance, "reports")))
    return instance.wait_for_index(1)


@pytest.mark.parametrize(("options", "cause"), [
    (["--role", "subscriber"], "does not name the host 127.0.0.1"),
    (["--role", "subscriber", "--host", "other"], "does not name the host 127.0.0.1"),
    (["--role", "admin"], "role subscriber needs a certificate"),
])
def test_unusable_certificate_is_neither_reloaded_nor_started_with(instance, tmp_path, options, cause):
    issue_certificate(instance, "events", *options)
    wait_until(lambda: cause in (tmp_path / "events.log").read_text())
    assert is_served(instance, create_context(instance, "reports"))
    instance.stop()
    assert cause in instance.run_until_failure().stderr


def test_expiries_are_reported_and_follow_a_renewal(instance):
    assert get_remaining_days(instance, "ca", "ca") > 365
    issue_certificate(instance, "events", "--days", 2)
    wait_until(lambda: get_remaining_days(instance, "node", "events") == 2)
    issue_certificate(instance, "reports", "--days", 5)
    read_history(instance, "account", 1, "--certificate", "reports")
    assert get_remaining_days(instance, "client", "reports") == 5


def test_expiry_ends_the_readiness_and_refuses_a_start(instance):
    def is_loaded():
        return get_remaining_days(instance, "node", "events") == 0

    wait_until(lambda: fetch_readiness(instance)[0] == 200)
    # An instance does not load a certificate that has already expired.
    lifetime_s = 2
    while not is_loaded():
        set_expiry(instance, expiry_s := int(time.time()) + lifetime_s)
        wait_until(lambda: is_loaded() or time.time() > expiry_s)  # noqa: B023
        lifetime_s *= 2
    wait_until(lambda: time.time() > expiry_s + 2)
    status, text = fetch_readiness(instance)
    assert status == 503 and "has expired" in text
    instance.stop()
    failure = instance.run_until_failure()
    assert failure.returncode == 1 and "expired" in failure.stderr
    issue_certificate(instance, "events")
    instance.start().wait_for_index(1)
    wait_until(lambda: fetch_readiness(instance)[0] == 200)


def test_refusal_names_its_cause(instance):
    assert "role subscriber" in run_history(instance, "account", 1, "--certificate", "client").stderr
    instance.cluster.run("admin", "revoke", "--name", "reports")
    wait_until(lambda: "certificate revoked" in run_history(instance, "account", 1, "--certificate", "reports").stderr)
