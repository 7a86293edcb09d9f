"""The command line, waits and result reporting that the groups' harnesses share."""

import argparse
import os
import signal
import subprocess
import sys
import time
import traceback


def exit_after_setup_error(*exception):
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)


def parse_arguments(description, add_arguments=lambda parser: None):
    """Parses the command line. Restarts the script in new network and mount namespaces unless it has them already."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    add_arguments(parser)
    arguments = parser.parse_args()
    if os.environ.get("FLATLOG_TEST_NAMESPACE") != "1":
        os.environ["FLATLOG_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = exit_after_setup_error
    subprocess.run("ip link set lo up && mount -t tmpfs -o size=24g tmpfs /dev/shm", shell=True, check=True)
    return arguments


def poll_until(get_value, timeout_s):
    """Returns the first true value, or the last one after timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline_s:
        time.sleep(0.05)
    return value


def wait_until(get_value, timeout_s=60):
    if value := poll_until(get_value, timeout_s):
        return value
    raise TimeoutError(f"the condition was not met in timeout_s={timeout_s}")


def report_result(has_passed, expected, actual):
    print(f"expected {expected}, got {actual}")
    sys.exit(0 if has_passed else 1)
