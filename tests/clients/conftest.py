"""Installs the build outside the checkout, and compiles programs against the installation."""

import faulthandler
import os
import subprocess
import sys
from pathlib import Path

import pytest
from event_instance import EventInstance
from installation import Installation
from local_cluster import EXECUTABLE, REPOSITORY_ROOT
from small_cluster import start_cluster  # noqa: F401

sys.path.append(str(REPOSITORY_ROOT / "clients/python/tests"))  # For scripted_node.


@pytest.fixture(scope="session")
def installation(tmp_path_factory):
    """The installation under FLATLOG_PREFIX, or else a new one from the build directory of the executable."""
    prefix = os.environ.get("FLATLOG_PREFIX")
    if prefix is None:
        prefix = tmp_path_factory.mktemp("prefix")
        subprocess.run(["cmake", "--install", EXECUTABLE.parent, "--prefix", prefix, "--strip"], check=True,
                       stdout=subprocess.DEVNULL)
    return Installation(Path(prefix))


@pytest.fixture
def create_instance(start_cluster):  # noqa: F811
    """Returns a function that makes an EventInstance of a cluster. The instances are killed before the clusters."""
    instances = []
    faulthandler.dump_traceback_later(300, exit=True, file=sys.__stderr__)  # Some calls of librdkafka have no timeout.

    def create(cluster):
        instances.append(EventInstance(cluster, f"events-{len(instances)}"))
        return instances[-1]

    yield create
    for instance in instances:
        instance.kill()
    faulthandler.cancel_dump_traceback_later()
