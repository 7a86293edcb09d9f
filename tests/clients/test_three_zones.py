"""Runs the shell blocks of docs/guide/three-zones.md, with free ports and small files."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from event_instance import reserve_port
from local_cluster import EXECUTABLE, REPOSITORY_ROOT
from small_cluster import LEDGER_SETTINGS, SETTINGS


def test_guide_prints_what_its_comments_state(tmp_path):
    page = (REPOSITORY_ROOT / "docs/guide/three-zones.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    options = " ".join(f"--set {key}={value}" for key, value in (SETTINGS | LEDGER_SETTINGS).items())
    script = script.replace("--set thread_mode=compact", f"--base-port 0 {options}")
    search_path = f"{Path(EXECUTABLE).parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = os.environ | {"PATH": search_path, "PYTHONPATH": str(REPOSITORY_ROOT / "clients/python")}
    with reserve_port() as reservation, (tmp_path / "output").open("w") as output:
        script = script.replace(":9092", f":{reservation.getsockname()[1]}")
        shell = subprocess.Popen(["bash", "-eux", "-c", script], cwd=tmp_path, env=environment, stdout=output,
                                 start_new_session=True)
        try:
            assert shell.wait(timeout=300) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)

    lines = (tmp_path / "output").read_text().splitlines()
    expected_lines = re.findall(r"pay\.py .* # (.*)", script)
    assert len(expected_lines) == 4
    assert [line for line in lines if line.startswith(("dinner", "car ", "taxi"))] == expected_lines
    effects = [json.loads(line)["effect"] for line in lines if line.startswith("{")]
    assert len(effects) == 9
    assert [sum(effect["posted_change"] for effect in effects if effect["account"] == account_id)
            for account_id in (1, 2)] == [-12_000, 12_000]
    assert any("the loss of site east-b would stop the cluster" in line for line in lines)
    assert lines[-1] == "Healthy: 1, 2, 3, 4, 5."
