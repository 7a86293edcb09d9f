"""Runs each script GROUP/NAME.py, which shows one open bug on real processes, as an expected failure.

A script ends its output with "expected ..., got ...". It exits with 1 while its bug is present, 0 once it is fixed, and
2 if its set-up fails. Its option `--control` leaves the trigger out. A script with a comment line "# Extended: REASON"
runs only with `--extended`. The scripts depend on timing, so no outcome fails the suite: a pass is reported as XPASS.
To add or remove a case, add or delete its script.
"""

import concurrent.futures
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

SUPPORT_MODULES = {"harness", "memory_fault", "queueing"}
SCRIPTS = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.stem not in SUPPORT_MODULES)
CASE_TIMEOUT_S = 420
TOTAL_TIMEOUT_S = 200
KILL_DELAY_S = 10
TIMEOUT_EXIT_STATUSES = (124, 137)
# The first process of a case's namespaces. Its exit ends the case's processes, mounts and loop devices, except for
# those of a frozen file system.
INIT_SCRIPT = """
ip link set lo up || exit 2
for directory in $PRIVATE_DIRECTORIES; do mount -t tmpfs tmpfs "$directory" || exit 2; done
"$@"
exit_status=$?
findmnt --list --noheadings --output TARGET --types ext4 | grep -F -e "$TMPDIR/" -e /dev/shm/flatlog- |
  xargs -r -n 1 fsfreeze --unfreeze 2> /dev/null
exit $exit_status
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces needs root")


def get_skip_reason(script, config):
    match = re.search(r"(?m)^# Extended: (.*)", script.read_text())
    return f"needs --extended: {match[1]}" if match and not config.getoption("extended") else None


def run_case(script, root, deadline_s):
    """Returns the exit status and the output of `script`. The exit status is None if it timed out or did not run."""
    timeout_s = int(min(CASE_TIMEOUT_S, deadline_s - time.monotonic()))
    if timeout_s <= 0:
        return None, f"not started within total_timeout_s={TOTAL_TIMEOUT_S}"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile() as log_file:
        # Nodes keep markers and rebuild records there.
        private_directories = [name for name in ("/dev/shm", "/var/tmp")
                               if not root.is_relative_to(name) and not Path(directory).is_relative_to(name)]
        process = subprocess.Popen(
            ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", INIT_SCRIPT,
             "sh", "timeout", "--foreground", f"--kill-after={KILL_DELAY_S}", str(timeout_s), sys.executable, script],
            cwd=root, stdin=subprocess.DEVNULL, stdout=log_file, stderr=subprocess.STDOUT,
            env=os.environ | {"TMPDIR": directory, "PRIVATE_DIRECTORIES": " ".join(private_directories),
                              "FLATLOG_TEST_NAMESPACE": "1", "PYTHONDONTWRITEBYTECODE": "1", "PYTHONUNBUFFERED": "1"})
        try:
            process.wait(timeout_s + 2 * KILL_DELAY_S)
        except subprocess.TimeoutExpired:
            process.kill()
        if process.returncode in (None, *TIMEOUT_EXIT_STATUSES):
            return None, f"did not end within timeout_s={timeout_s}"
        log_file.seek(0)
        return process.returncode, log_file.read().decode(errors="replace")


@pytest.fixture(scope="session")
def case_futures(request):
    """Starts all selected cases, and maps each script to the future of its `run_case`."""
    config = request.config
    is_extended = config.getoption("extended")
    job_count = config.getoption("jobs") or (1 if is_extended else max(1, len(os.sched_getaffinity(0)) // 3))
    deadline_s = math.inf if is_extended else time.monotonic() + TOTAL_TIMEOUT_S
    scripts = [item.callspec.params["script"] for item in request.session.items if "case_futures" in item.fixturenames]
    executor = concurrent.futures.ThreadPoolExecutor(job_count)
    yield {script: executor.submit(run_case, script, config.rootpath, deadline_s)
           for script in scripts if not get_skip_reason(script, config)}
    executor.shutdown(cancel_futures=True)


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: f"{script.parent.name}/{script.stem}")
def test_bug_is_fixed(script, case_futures, request):
    name = request.node.callspec.id
    if reason := get_skip_reason(script, request.config):
        pytest.skip(f"{name} {reason}")
    exit_status, output = case_futures[script].result()
    if exit_status is None:
        pytest.skip(f"{name} {output}")
    # Python also exits with 1 after an uncaught exception, but then the script has printed no result.
    results = re.findall(r"(?m)^expected .*, got .*", output)
    if exit_status not in (0, 1) or not results:
        pytest.skip(f"{name} failed in its set-up with exit_status={exit_status}: {output.strip()[-600:]}")
    request.applymarker(pytest.mark.xfail(reason=results[-1][:300], raises=AssertionError, strict=False))
    assert exit_status == 0
