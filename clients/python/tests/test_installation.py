import shutil
import subprocess
import sys

from local_cluster import REPOSITORY_ROOT


def test_pip_installs_a_typed_package(tmp_path):
    source_directory = shutil.copytree(REPOSITORY_ROOT / "clients/python", tmp_path / "source")
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv"],
                   check=True)
    python = [tmp_path / "venv/bin/python", "-I"]
    subprocess.run([*python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps",
                    source_directory], check=True)
    directory = subprocess.check_output([*python, "-c", "import flatlog; print(*flatlog.__path__)"], text=True).strip()
    assert [str(path.parent) for path in (tmp_path / "venv").rglob("flatlog/py.typed")] == [directory]
