"""Three replicas with small buffers and tables, for tests that start a cluster each."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from local_cluster import EXECUTABLE, LocalCluster, create_cluster

SETTINGS = {
    "thread_mode": "compact",
    "allow_volatile_storage": "true",
    "ring_size_mib": 2,
    "queue_size_kib": 256,
    "segment_size_mib": 1,
    "segment_count": 8,
    "max_write_kib": 256,
    "max_connections": 128,
    "max_subscribers": 16,
    "max_sessions": 64,
    "max_window_slots": 16384,
    "heartbeat_interval_ms": 20,
    "election_timeout_ms": 300,
    "disk_stall_timeout_ms": 30000,
}
LEDGER_SETTINGS = {"max_accounts": 4096, "max_holds": 4096, "max_early_releases": 64, "max_card_records": 8192}


def create_small_cluster(directory: Path, settings: dict[str, object]) -> LocalCluster:
    """Starts nothing. `directory` is on tmpfs, and `settings` has keys of cluster.toml."""
    defaults = SETTINGS if "state_machine" in settings else SETTINGS | LEDGER_SETTINGS
    all_settings = defaults | {"marker_directory": directory} | settings
    return LocalCluster(EXECUTABLE, create_cluster(EXECUTABLE, directory, ["--replicas=3"], all_settings))


@pytest.fixture
def start_cluster() -> Iterator[Callable[..., LocalCluster]]:
    """Returns a function that starts a cluster on tmpfs, with keys of cluster.toml as its keyword arguments."""
    with ExitStack() as cleanup:

        def start(**settings: object) -> LocalCluster:
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="flatlog-python-", dir="/dev/shm"))
            cluster = create_small_cluster(Path(directory), settings)
            cleanup.callback(cluster.print_logs)  # pytest shows them after a failure.
            cleanup.enter_context(cluster).wait_until_recovered()
            return cluster

        yield start
