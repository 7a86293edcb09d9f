"""State checks during an upgrade from 0.4.0. scripts/test_upgrade.sh sets FLATLOG_PREVIOUS_EXECUTABLE to it."""

import os
import signal
import struct
import tempfile
from pathlib import Path

import pytest

from ledger_model import Operation, encode_operation
from local_cluster import EXECUTABLE, LocalCluster, create_cluster
from release_fixture import execute_request
from small_cluster import LEDGER_SETTINGS, SETTINGS
from wire import RequestType

PREVIOUS_EXECUTABLE = os.environ.get("FLATLOG_PREVIOUS_EXECUTABLE", "")

pytestmark = pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="FLATLOG_PREVIOUS_EXECUTABLE is not set")


def create_previous_cluster(directory, marker_directory):
    settings = SETTINGS | LEDGER_SETTINGS
    settings |= {"marker_directory": marker_directory, "election_timeout_ms": 1000, "session_timeout_ms": 600_000}
    executable = Path(PREVIOUS_EXECUTABLE)
    return LocalCluster(executable, create_cluster(executable, directory, ["--replicas=3"], settings))


@pytest.fixture
def cluster():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        with create_previous_cluster(Path(directory), marker_directory=directory) as cluster:
            cluster.wait_until_recovered()
            yield cluster
            cluster.print_logs()


def assert_equal_states(cluster):
    result = cluster.run_command("admin", "checksum")
    assert result.returncode == 0, result.stdout + result.stderr


def start_replicas(cluster, node_ids, executable):
    cluster.executable = executable
    cluster.start_nodes(node_ids)
    cluster.wait_until_recovered()


@pytest.mark.parametrize("retry_mark", [1, 3])
def test_voter_that_was_stopped_during_a_retry_has_the_same_state_after_its_upgrade(cluster, retry_mark):
    cluster.stop_nodes([1, 2, 3], signal.SIGTERM)
    start_replicas(cluster, [1, 2], EXECUTABLE)
    registration = execute_request(cluster, RequestType.REGISTER_SESSION, struct.pack("<Q", 64))
    (session_id,) = struct.unpack_from("<Q", registration.payload)
    deposit = encode_operation(Operation.DEPOSIT, account_id=1, amount=1)
    for mark in (1, retry_mark):
        execute_request(cluster, RequestType.COMMAND, deposit, session_id, sequence=3, mark=mark)

    start_replicas(cluster, [3], Path(PREVIOUS_EXECUTABLE))
    cluster.retry_admin_command("snapshot")
    cluster.stop_nodes([3], signal.SIGTERM)
    start_replicas(cluster, [3], EXECUTABLE)
    assert_equal_states(cluster)


@pytest.mark.parametrize("other_executable", [PREVIOUS_EXECUTABLE, EXECUTABLE], ids=["one_version", "two_versions"])
@pytest.mark.parametrize("leader_id", [1, 2])
def test_replicas_that_were_restored_separately_grant_the_same_session_id(cluster, other_executable, leader_id):
    directory = cluster.config_path.parent
    last_index = cluster.wait_for_leader().commit_index
    cluster.run("backup", f"--directory={directory / 'backup'}")
    cluster.kill_nodes()
    restored = create_previous_cluster(directory / "restored", marker_directory=directory)
    try:
        for node_id, executable in enumerate([PREVIOUS_EXECUTABLE, other_executable, other_executable], start=1):
            restored.executable = executable
            restored.run("restore", f"--from={directory / 'backup'}", f"--replica={node_id}", f"--to={last_index}")
        start_replicas(restored, [1, 2, 3], EXECUTABLE)
        restored.retry_admin_command("transfer-leadership", f"--replica={leader_id}")
        execute_request(restored, RequestType.REGISTER_SESSION, struct.pack("<Q", 64))
        assert_equal_states(restored)
    finally:
        restored.kill_nodes_and_remove_markers()
