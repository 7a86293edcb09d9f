"""Installs the build outside the checkout, and compiles programs against the installation."""

import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/tests"))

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
