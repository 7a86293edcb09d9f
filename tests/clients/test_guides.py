"""Builds and runs the first program of each language's page in docs/guide."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from installation import GO_MODULE
from local_cluster import REPOSITORY_ROOT

EXPECTED_OUTPUT = "available=8000 held=0\n"


def extract_program(language, source_path):
    page = (REPOSITORY_ROOT / f"docs/guide/{language}.md").read_text()
    source_path.write_text(re.search(rf"```{language}\n(.*?)```", page, re.DOTALL)[1])
    return source_path


@pytest.mark.parametrize("language, file_name", [("c", "main.c"), ("java", "Main.java"), ("go", "main.go")])
def test_first_program(installation, start_cluster, tmp_path, language, file_name):
    command = getattr(installation, f"build_{language}")(extract_program(language, tmp_path / file_name), tmp_path)
    assert subprocess.check_output([*command, start_cluster().config_path], text=True) == EXPECTED_OUTPUT


def test_first_python_program(start_cluster, tmp_path):
    (tmp_path / "demo").symlink_to(start_cluster().config_path.parent)
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "clients/python")}
    assert subprocess.check_output([sys.executable, extract_program("python", tmp_path / "main.py")], cwd=tmp_path,
                                   env=environment, text=True) == EXPECTED_OUTPUT


def test_go_gets_the_module_from_a_git_url(installation, start_cluster, tmp_path):
    repository, module_directory = tmp_path / "repository", tmp_path / "module"
    shutil.copytree(REPOSITORY_ROOT / "clients/go", repository / "clients/go")
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@flatlog.test"]
    for arguments in (["init", "--initial-branch=main"], ["add", "."], ["commit", "--message=Add the client"]):
        installation.run_tool(*git, *arguments)
    module_directory.mkdir()
    extract_program("go", module_directory / "main.go")
    variables = {
        "GIT_CONFIG_GLOBAL": os.devnull,
        "GIT_CONFIG_COUNT": "1",
        "GIT_CONFIG_KEY_0": f"url.file://{repository}.insteadOf",
        "GIT_CONFIG_VALUE_0": "https://flatlog.internal/flatlog",
        "GIT_ALLOW_PROTOCOL": "file:https",  # Go checks the scheme before git rewrites it.
        "GOPRIVATE": "flatlog.internal",
        "GOMODCACHE": str(tmp_path / "cache"),
        "GOFLAGS": "-modcacherw",
    }
    # Unlike `go get`, these commands do not ask the module's host whether it has a module with a shorter path.
    for arguments in (["mod", "init", "program"], ["mod", "edit", f"-require={GO_MODULE}@main"],
                      ["mod", "download", GO_MODULE], ["build"]):
        installation.run_tool("go", *arguments, directory=module_directory, **variables)
    assert subprocess.check_output([module_directory / "program", start_cluster().config_path],
                                   text=True) == EXPECTED_OUTPUT
