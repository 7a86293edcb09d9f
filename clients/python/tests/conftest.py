import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from local_cluster import LocalCluster


@pytest.fixture
def start_cluster():
    """Returns a function that starts a cluster on tmpfs, with keys of cluster.toml as its keyword arguments."""
    with ExitStack() as cleanup:
        def start(**settings):
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="flatlog-python-", dir="/dev/shm"))
            cluster = LocalCluster(Path(directory), settings)
            cleanup.callback(cluster.stop)
            cluster.start()
            return cluster

        yield start
