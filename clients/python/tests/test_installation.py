import shutil
import subprocess
import sys

import pytest
from local_cluster import REPOSITORY_ROOT


@pytest.mark.parametrize("uses_git_url", [False, True])
def test_pip_installs_a_typed_package(tmp_path, uses_git_url):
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
                    requirement], check=True)
    directory = subprocess.check_output([*python, "-c", "import flatlog; print(*flatlog.__path__)"], text=True).strip()
    assert [str(path.parent) for path in (tmp_path / "venv").rglob("flatlog/py.typed")] == [directory]
