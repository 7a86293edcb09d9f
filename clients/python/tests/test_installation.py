import os
import shutil
import subprocess
import sys

import pytest
from local_cluster import REPOSITORY_ROOT

from flatlog.native import get_library_path


@pytest.mark.parametrize("uses_git_url", [False, True])
def test_pip_installs_a_typed_package_with_its_library(start_cluster, tmp_path, uses_git_url):
    """scripts/test_packages.sh checks the build of the library."""
    requirement = shutil.copytree(REPOSITORY_ROOT / "clients/python", tmp_path / "source/clients/python")
    if uses_git_url:
        git = ["git", "-C", tmp_path / "source", "-c", "user.name=test", "-c", "user.email=test@flatlog.test"]
        for arguments in (["init"], ["add", "."], ["commit", "--message=Add the client"]):
            subprocess.run(git + arguments, check=True)
        requirement = f"git+file://{tmp_path}/source#subdirectory=clients/python"
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv"],
                   check=True)
    python = [tmp_path / "venv/bin/python", "-I"]
    subprocess.run([*python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps",
                    requirement], env=os.environ | {"FLATLOG_LIBRARY": str(get_library_path())}, check=True)
    directory = subprocess.check_output([*python, "-c", "import flatlog; print(*flatlog.__path__)"], text=True).strip()
    assert [str(path.parent) for path in (tmp_path / "venv").rglob("flatlog/py.typed")] == [directory]
    program = "import flatlog, sys; print(flatlog.Ledger(flatlog.Client(sys.argv[1])).deposit(1, 5).available)"
    assert subprocess.check_output([*python, "-c", program, start_cluster().config_path], env={}, text=True) == "5\n"


def test_missing_library_is_named(tmp_path):
    process = subprocess.run([sys.executable, "-c", "import flatlog; flatlog.Client('cluster.toml')"], text=True,
                             env=os.environ | {"FLATLOG_LIBRARY": str(tmp_path / "missing.so")}, stderr=subprocess.PIPE)
    assert f"FlatlogError: cannot load {tmp_path}/missing.so" in process.stderr
