"""After one late reply, flush_requests leaves an accepted command unsent until the application polls again."""
import signal
import subprocess
import tempfile
import time

import harness
from flatlog import Subscription

ROUND_COUNT = 5


def check_case(is_control):
    with tempfile.TemporaryDirectory() as directory, harness.run_cluster(
        state_machine="sequencer", election_timeout_ms=1000
    ) as cluster:
        program_path = harness.build_cpp_program("flush_then_sleep.cc", directory)
        leader = cluster.processes[cluster.wait_for_leader()]
        unsent_count = 0
        for _ in range(ROUND_COUNT):
            program = cluster.start_client(
                program_path, cluster.config_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1
            )
            for _ in range(30):
                print("execute", file=program.stdin)
                program.stdout.readline()
            with Subscription(cluster.config_path, start="latest") as subscription:
                leader.send_signal(signal.SIGSTOP)  # One reply is 40 ms late.
                print("execute", file=program.stdin)
                time.sleep(0.04)
                leader.send_signal(signal.SIGCONT)
                replies = [program.stdout.readline()]
                time.sleep(1)
                print("flush deferred" if is_control else "flush", file=program.stdin)
                if replies + [program.stdout.readline()] != ["ok\n", "flushed\n"]:
                    raise harness.SetupError(f"the program printed {replies}")
                payloads, deadline_s = [], time.monotonic() + 3
                while b"second" not in payloads and time.monotonic() < deadline_s:
                    payloads += [command.payload for command in subscription.read_commands(0.1)]
            if b"first" not in payloads:
                raise harness.SetupError(f"the log has only {payloads}")
            unsent_count += b"second" not in payloads
            program.kill()
    return (unsent_count == 0, "both flushed commands in the log",
            f"the second still unsent after 3 s in {unsent_count} of {ROUND_COUNT} rounds")


harness.run_case(check_case)
