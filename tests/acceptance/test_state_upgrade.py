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


@pytest.fixture
def cluster():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        settings = SETTINGS | LEDGER_SETTINGS
        settings |= {"marker_directory": directory, "election_timeout_ms": 1000, "session_timeout_ms": 600_000}
        executable = Path(PREVIOUS_EXECUTABLE)
        config_path = create_cluster(executable, Path(directory), ["--replicas=3"], settings)
        with LocalCluster(executable, config_path) as cluster:
            cluster.wait_until_recovered()
            yield cluster
            cluster.print_logs()


def start_replicas(cluster, node_ids, executable):
    cluster.executable = executable
    cluster.start_nodes(node_ids)
    cluster.wait_until_recovered()


@pytest.mark.parametrize("retry_mark", [1, pytest.param(3, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a voter that returns as 0.4.0 ignores the mark record"))])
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

    result = cluster.run_command("admin", "checksum")
    assert result.returncode == 0, result.stdout + result.stderr
