"""An event server checks and reports its certificate as a node does."""

import subprocess
import time

import pytest
from local_cluster import wait_until
from test_event_revocation import create_context, is_served
from test_history import read_history, run_history


def issue_certificate(instance, name, *options):
    instance.cluster.run("admin", "issue-certificate", "--name", name, *options)


def get_remaining_days(instance, kind, name):
    expiry_s = instance.get_metrics()[f'certificate_expiry_timestamp_seconds{{kind="{kind}",name="{name}"}}']
    return round((expiry_s - time.time()) / 86400)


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


def test_refusal_names_its_cause(instance):
    assert "role subscriber" in run_history(instance, "account", 1, "--certificate", "client").stderr
    instance.cluster.run("admin", "revoke", "--name", "reports")
    wait_until(lambda: "certificate revoked" in run_history(instance, "account", 1, "--certificate", "reports").stderr)
