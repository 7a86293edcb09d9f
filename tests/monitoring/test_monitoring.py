"""Runs the dashboard's queries and the alert rules in a real Prometheus, which scrapes a cluster with real faults."""

import json
import os
import re
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest
from flatlog import Client
from local_cluster import EXECUTABLE, REPOSITORY_ROOT, wait_until
from small_cluster import create_small_cluster

PROMETHEUS = os.environ.get("PROMETHEUS_EXECUTABLE", REPOSITORY_ROOT / "build/prometheus/usr/bin/prometheus")
ALERTS_PATH = REPOSITORY_ROOT / "packaging/prometheus/alerts.yml"
DASHBOARD = json.loads((REPOSITORY_ROOT / "packaging/grafana/dashboard.json").read_text())
QUERIES = {f"{panel['title']} {target['refId']}": target["expr"]
           for panel in DASHBOARD["panels"] for target in panel.get("targets", [])}
SITES = {f"replica.{replica_id}.site": f"zone-{replica_id}" for replica_id in (1, 2, 3)}
OBSERVER_PORT_OFFSET = 97
PROMETHEUS_PORT_OFFSET = 99  # The last port of the cluster's range.


class Deployment:
    """Three replicas in three sites with TLS, an observer, an archiver and a Prometheus server."""

    def __init__(self, directory, cleanup):
        self.directory = directory
        self.cleanup = cleanup
        self.cluster = create_small_cluster(directory, {"tls": "true", "max_accounts": 1, **SITES})
        cleanup.enter_context(self.cluster).wait_until_recovered()
        self.archiver = self.start_process([EXECUTABLE, "archive", "--config", self.cluster.config_path,
                                            "--directory", directory / "archive"])
        replicas = tomllib.loads(self.cluster.config_path.read_text())["replica"]
        self.address = f"127.0.0.1:{replicas[0]['port'] + PROMETHEUS_PORT_OFFSET}"
        targets = [f"127.0.0.1:{replica['metrics_port']}" for replica in replicas]
        port = replicas[0]["port"] + OBSERVER_PORT_OFFSET
        with self.cluster.config_path.open("a") as file:
            file.write(f'\n[[observer]]\nid = 4\nhost = "127.0.0.1"\nport = {port}\nmetrics_port = {port + 1}\n')
        self.cluster.run("admin", "issue-certificate", "--replica", 4)
        self.cluster.reload_config()
        self.cluster.start_nodes([4])
        targets.append(f"127.0.0.1:{port + 1}")
        (directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": [str(ALERTS_PATH)],
            "scrape_configs": [{"job_name": "flatlog", "static_configs": [{"targets": targets}]}],
        }))
        self.start_process([PROMETHEUS, f"--config.file={directory}/prometheus.yml", "--log.level=warn",
                            f"--storage.tsdb.path={directory}/prometheus", f"--web.listen-address={self.address}"])
        wait_until(self.has_scraped_all_replicas)

    def start_process(self, command):
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def call_api(self, path, **parameters):
        url = f"http://{self.address}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return json.load(response)["data"]

    def run_query(self, expression):
        return self.call_api("query", query=expression)["result"]

    def has_scraped_all_replicas(self):
        try:
            return len(self.run_query("flatlog_archive_index")) == len(self.cluster.voter_ids)
        except OSError:
            return False

    def get_active_alerts(self):
        """Returns the labels of the pending and firing alerts, by name."""
        return {alert["labels"]["alertname"]: alert["labels"] for alert in self.call_api("alerts")["alerts"]}

    def wait_for_alert(self, name):
        return wait_until(lambda: self.get_active_alerts().get(name))

    def wait_for_warning(self, text):
        wait_until(lambda: re.search(f"^WARNING: .*{text}", self.cluster.run("status"), re.MULTILINE))

    def deposit(self, account_id):
        self.cluster.run("ledger", "deposit", "--account", account_id, "--amount", 1, check=False)


@pytest.fixture(scope="module")
def deployment():
    with ExitStack() as cleanup:
        directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="flatlog-monitoring-", dir="/dev/shm"))
        yield Deployment(Path(directory), cleanup)


def test_full_table_is_reported(deployment):
    deployment.deposit(1)
    assert "FlatlogCommandsDeclinedForSpace" not in deployment.get_active_alerts()
    deployment.deposit(2)
    assert deployment.wait_for_alert("FlatlogCommandsDeclinedForSpace")["result"] == "accounts_full"
    deployment.wait_for_warning("declined with accounts_full")


def test_client_certificate_that_expires_is_reported_until_it_is_renewed(deployment):
    def connect_with_new_certificate(days):
        deployment.cluster.run("admin", "issue-certificate", "--name", "gateway", "--days", days)
        deployment.cluster.run("status", "--certificate", "gateway")

    assert "FlatlogCertificateExpiresSoon" not in deployment.get_active_alerts()
    connect_with_new_certificate(1)
    assert deployment.wait_for_alert("FlatlogCertificateExpires")["name"] == "gateway"
    deployment.wait_for_warning("certificate gateway expires")
    connect_with_new_certificate(100)
    wait_until(lambda: "FlatlogCertificateExpiresSoon" not in deployment.get_active_alerts())


def test_node_certificate_that_expires_is_reported_after_its_reload(deployment):
    deployment.cluster.run("admin", "issue-certificate", "--replica", 2, "--days", 10)
    assert deployment.wait_for_alert("FlatlogCertificateExpiresSoon")["name"] == "node-2"
    deployment.wait_for_warning("certificate node-2 expires")


@pytest.mark.parametrize("name", QUERIES)
def test_dashboard_query_has_data(deployment, name):
    expression = QUERIES[name].replace("$job", "flatlog").replace("$__rate_interval", "5m")

    def has_data():
        deployment.deposit(1)
        deployment.deposit(2)
        return any(series["value"][1] != "NaN" for series in deployment.run_query(expression))

    wait_until(has_data)


def test_rules_evaluate_and_name_only_metrics_that_exist(deployment):
    names = set(deployment.call_api("label/__name__/values"))
    rules = [rule for group in deployment.call_api("rules")["groups"] for rule in group["rules"]]
    assert {rule["health"] for rule in rules} == {"ok"}
    assert {name for rule in rules for name in re.findall(r"flatlog_\w+", rule["query"])} <= names


def test_setting_on_which_the_members_disagree_is_reported(deployment):
    assert "FlatlogSettingsDiffer" not in deployment.get_active_alerts()
    cluster = deployment.cluster
    cluster.config_path.write_text(re.sub(r"(?m)^default_hold_timeout_ms = .*", "default_hold_timeout_ms = 5",
                                          cluster.config_path.read_text()))
    cluster.stop_nodes([3])
    cluster.start_nodes([3])
    assert deployment.wait_for_alert("FlatlogSettingsDiffer")["key"] == "default_hold_timeout_ms"
    deployment.wait_for_warning("default_hold_timeout_ms=604800000 is in force, but the files have 5 on node 3;")


def test_restart_loop_is_reported(deployment):
    assert "FlatlogNodeRestarting" not in deployment.get_active_alerts()
    wait_until(lambda: len(deployment.run_query("flatlog_start_timestamp_seconds")) == 4)
    for _ in range(3):
        restart_time_s = time.time()
        deployment.cluster.stop_nodes([4])
        deployment.cluster.start_nodes([4])
        wait_until(lambda: deployment.run_query(f"flatlog_start_timestamp_seconds > {restart_time_s}"))
    deployment.wait_for_alert("FlatlogNodeRestarting")


def test_stopped_archiver_is_reported_once_the_log_wraps(deployment):
    assert "FlatlogArchiveFallingBehind" not in deployment.get_active_alerts()
    deployment.archiver.send_signal(signal.SIGSTOP)
    with Client(deployment.cluster.config_path) as client:
        def has_wrapped():
            client.execute_commands([bytes(512)] * 1000)
            return "WARNING: no replica retains the entry after the archive's last" in deployment.cluster.run("status")

        wait_until(has_wrapped)
    deployment.wait_for_alert("FlatlogArchiveFallingBehind")


def test_leader_reports_no_lag_of_a_replica_that_it_has_never_heard(deployment):
    cluster = deployment.cluster
    cluster.stop_nodes([3])
    wait_until(lambda: cluster.run_command("admin", "transfer-leadership").returncode == 0)
    # All samples of one scrape have the same time, so this compares what one leader reported at once.
    silent = '(flatlog_follower_answering{follower="3"} == 0)'
    wait_until(lambda: deployment.run_query(f"{silent} unless flatlog_follower_lag_entries"))
