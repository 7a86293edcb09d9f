"""Faults of a cluster that is being upgraded. scripts/test_upgrade.sh sets FLATLOG_PREVIOUS_EXECUTABLE to 0.3.0."""

import ctypes
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import EXECUTABLE, REPOSITORY_ROOT, LocalCluster, create_cluster
from small_cluster import SETTINGS

sys.path.insert(0, str(REPOSITORY_ROOT / "clients/python"))
from flatlog import Client, Status  # noqa: E402

PREVIOUS_EXECUTABLE = os.environ.get("FLATLOG_PREVIOUS_EXECUTABLE", "")
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000

pytestmark = pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="FLATLOG_PREVIOUS_EXECUTABLE is not set")


@pytest.fixture
def cluster(request: pytest.FixtureRequest) -> Iterator[LocalCluster]:
    """Three replicas of the previous release, whose result records are 500 ms apart. The parameter has settings."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        settings = SETTINGS | {"marker_directory": directory, "state_machine": "sequencer", "election_timeout_ms": 2000}
        settings |= request.param
        executable = Path(PREVIOUS_EXECUTABLE)
        config_path = create_cluster(executable, Path(directory), ["--replicas=3"], settings)
        with LocalCluster(executable, config_path) as cluster:
            yield cluster
            cluster.print_logs()


@contextmanager
def pause_thread(process_id: int, name: str) -> Iterator[None]:
    (thread_id,) = (int(path.parent.name) for path in Path(f"/proc/{process_id}/task").glob("*/comm")
                    if path.read_text().strip() == name)
    libc = ctypes.CDLL(None, use_errno=True)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        if libc.ptrace(request, thread_id, None, None) != 0:
            pytest.skip(f"ptrace failed: {os.strerror(ctypes.get_errno())}")
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)


def fetch_log_free_bytes(cluster: LocalCluster, node_id: int) -> int:
    nodes = json.loads(cluster.run("status", "--json", "--timeout-ms=60000"))["replicas"]
    return next(int(node["log_free_bytes"]) for node in nodes if node["id"] == node_id)


def upgrade_replica(cluster: LocalCluster, node_id: int) -> None:
    cluster.stop_nodes([node_id])
    cluster.executable = EXECUTABLE
    cluster.start_nodes([node_id])


@pytest.mark.parametrize("cluster", [{"segment_size_mib": 8, "heartbeat_interval_ms": 200}], indirect=True)
def test_upgraded_leader_refuses_nothing_if_its_ring_wraps_between_reports(cluster: LocalCluster) -> None:
    cluster.wait_until_recovered()
    upgrade_replica(cluster, 1)
    cluster.wait_until_recovered()
    cluster.retry_admin_command("transfer-leadership", "--replica=1")
    cluster.wait_for_leader(lambda leader: leader.node_id == 1)
    with Client(cluster.config_path, window_size=16) as client:
        assert {each.status for each in client.execute_commands([bytes(4000)] * 4000)} == {Status.OK}


@pytest.mark.parametrize("cluster", [{"ring_size_mib": 16, "disk_stall_timeout_ms": 1000}], indirect=True)
def test_upgraded_follower_with_a_full_log_recovers_if_the_majority_needs_it(cluster: LocalCluster) -> None:
    leader_id = cluster.wait_until_recovered()
    upgraded_id, failed_id = (node_id for node_id in cluster.voter_ids if node_id != leader_id)
    upgrade_replica(cluster, upgraded_id)
    assert cluster.wait_until_recovered() == leader_id

    with Client(cluster.config_path) as client:

        def try_commit(count: int = 1) -> bool:
            return all(each.status == Status.OK for each in client.execute_commands([bytes(1000)] * count))

        with pause_thread(cluster.processes[upgraded_id].pid, "snapshotter"):
            cluster.wait_until(lambda: try_commit(200) and fetch_log_free_bytes(cluster, upgraded_id) == 0,
                               "the upgraded follower's log is full")
            cluster.wait_until(lambda: try_commit(200), "commands commit that it cannot store")
            cluster.stop_nodes([failed_id])
        cluster.wait_until(try_commit, "a command commits")
