"""A command above 1,328 bytes that follows a small one stays unsent after flush_requests, until the
application polls.
"""
import subprocess
import tempfile
import time

import harness
from flatlog import Subscription

ROUND_COUNT = 3


def check_case(is_control):
    with tempfile.TemporaryDirectory() as directory, harness.run_cluster(
        state_machine="sequencer", election_timeout_ms=1000
    ) as cluster:
        program_path = harness.build_cpp_program("flush_then_sleep.cc", directory)
        unsent_count = 0
        for _ in range(ROUND_COUNT):
            program = cluster.start_client(
                program_path, cluster.config_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1
            )
            for _ in range(30):
                print("execute", file=program.stdin)
                program.stdout.readline()
            with Subscription(cluster.config_path, start="latest") as subscription:
                print(f"sizes {2000 if is_control else 64} 2000", file=program.stdin)
                payloads, deadline_s = [], time.monotonic() + 3
                while b"second" not in payloads and time.monotonic() < deadline_s:
                    payloads += [command.payload.rstrip(b"\0") for command in subscription.read_commands(0.1)]
            if b"first" not in payloads:
                raise harness.SetupError(f"the log has only {payloads}")
            unsent_count += b"second" not in payloads
            program.kill()
    return (unsent_count == 0, "both flushed commands in the log",
            f"the second still unsent after 3 s in {unsent_count} of {ROUND_COUNT} rounds")


harness.run_case(check_case)
