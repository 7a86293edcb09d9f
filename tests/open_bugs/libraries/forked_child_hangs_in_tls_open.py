"""A child that is forked while another thread opens a TLS client hangs forever when it opens a client of its own."""
import os
import signal
import threading
import time

import harness
from flatlog import Client

MAX_FORK_COUNT = 150
CHILD_TIMEOUT_S = 15


def check_case(is_control):
    with harness.run_cluster(init_arguments=["--tls"], state_machine="sequencer") as cluster:
        is_stopping = threading.Event()

        def run_requests():
            while not is_stopping.is_set():
                with Client(cluster.config_path) as client:
                    client.execute_query(b"")
                    while is_control and not is_stopping.is_set():  # The control keeps its client.
                        client.execute_query(b"")

        threads = [threading.Thread(target=run_requests) for _ in range(2)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        try:
            deadline_s = time.monotonic() + 60
            for fork_count in range(1, MAX_FORK_COUNT + 1):
                if (child_id := os.fork()) == 0:
                    signal.alarm(CHILD_TIMEOUT_S)
                    with Client(cluster.config_path) as client:
                        os._exit(client.execute_commands([b"child"])[0].status)
                exit_status = os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])
                if exit_status == -signal.SIGALRM or time.monotonic() > deadline_s:
                    break
        finally:
            is_stopping.set()
            for thread in threads:
                thread.join()
    has_hung = exit_status == -signal.SIGALRM
    return (
        not has_hung,
        "every child to open its client",
        (
            f"child {fork_count} still blocked after {CHILD_TIMEOUT_S} s"
            if has_hung
            else f"{fork_count} children that did"
        ),
    )


harness.run_case(check_case)
