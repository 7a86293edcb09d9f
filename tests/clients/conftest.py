"""Installs the build outside the checkout, and compiles programs against the installation."""

import faulthandler
import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/tests"))

from event_instance import EventInstance  # noqa: E402
from installation import Installation  # noqa: E402
from local_cluster import EXECUTABLE, REPOSITORY_ROOT  # noqa: E402

start_cluster = runpy.run_path(str(REPOSITORY_ROOT / "clients/python/tests/conftest.py"))["start_cluster"]


@pytest.fixture(scope="session")
def installation(tmp_path_factory):
    """The installation under FLATLOG_PREFIX, or else a new one from the build directory of the executable."""
    prefix = os.environ.get("FLATLOG_PREFIX")
    if prefix is None:
        prefix = tmp_path_factory.mktemp("prefix")
        subprocess.run(["cmake", "--install", Path(EXECUTABLE).parent, "--prefix", prefix, "--strip"], check=True,
                       stdout=subprocess.DEVNULL)
    return Installation(Path(prefix))


@pytest.fixture
def create_instance(start_cluster):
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
