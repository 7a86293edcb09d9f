"""A client that keeps running while all disks roll back."""

import os
import shutil
import signal
import subprocess
import sys

from local_cluster import TIMEOUT_S

from flatlog import Client, Subscription

# Prints the index of a command. Once it has stopped and continued, it prints that of a second one, or 0 for an error.
OLD_CLIENT_PROGRAM = f"""
import signal, sys
from flatlog import Client, RequestError
with Client(sys.argv[1], timeout_s={TIMEOUT_S}) as client:
    print(client.execute_command(b"a").log_index, flush=True)
    signal.raise_signal(signal.SIGSTOP)
    try:
        print(client.execute_command(b"b").log_index)
    except RequestError:
        print(0)
"""


def read_session_id(cluster, index):
    with Subscription(cluster.config_path, first_index=index, last_index=index) as subscription:
        return next(iter(subscription)).session_id


def test_client_gets_no_result_of_another_after_a_rollback_of_all_disks(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.config_path.parent
    cluster.kill_nodes()
    shutil.copytree(directory, tmp_path / "copy")
    cluster.reboot_nodes()
    # The old client is stopped, because it would otherwise reconnect early, and learn that its session is unknown.
    command = [sys.executable, "-c", OLD_CLIENT_PROGRAM, cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as old:
        try:
            old_session_id = read_session_id(cluster, int(old.stdout.readline()))
            os.waitid(os.P_PID, old.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            cluster.kill_nodes()
            shutil.rmtree(directory)
            shutil.copytree(tmp_path / "copy", directory)
            cluster.reboot_nodes()
            with Client(cluster.config_path, timeout_s=TIMEOUT_S) as new_client:
                indexes = [new_client.execute_command(b"b").log_index for _ in range(2)]
                assert read_session_id(cluster, indexes[0]) != old_session_id
                old.send_signal(signal.SIGCONT)
                assert int(old.communicate(timeout=2 * TIMEOUT_S)[0]) not in indexes
        finally:
            old.kill()
