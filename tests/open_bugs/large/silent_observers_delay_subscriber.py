"""A subscriber waits for each silent observer in turn, so with the manual's 212 it gets nothing for over a minute."""
import re
import select
import subprocess
import time

from harness import EXECUTABLE, SMALL_SETTINGS, Cluster, parse_arguments, report_result

OBSERVER_BASE_PORT = 28000
MAX_WAIT_S = 25  # The promised 10 s, and a margin for a loaded host.

arguments = parse_arguments(__doc__)
observer_count = 4 if arguments.control else 212
with Cluster(SMALL_SETTINGS | {"thread_mode": "compact"}) as cluster:
    cluster.start_all()
    cluster.run_checked("ledger", "deposit", "--account=1", "--amount=100", "--id=1")
    # The observers' site is unreachable, so whether they run makes no difference to the subscriber.
    with cluster.config_path.open("a") as config_file:
        for number in range(observer_count):
            config_file.write(f'\n[[observer]]\nid = {100 + number}\nhost = "127.0.0.1"\n'
                              f"port = {OBSERVER_BASE_PORT + number}\n")
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip sites {{
        chain partition {{ type filter hook input priority 0;
            tcp dport {OBSERVER_BASE_PORT}-{OBSERVER_BASE_PORT + observer_count - 1} drop; }}
    }}\n""")
    start_s = time.monotonic()
    tail = cluster.start_program("tail", [EXECUTABLE, "tail", f"--config={cluster.config_path}", "--from=1"],
                                 stdout=subprocess.PIPE)
    has_output = bool(select.select([tail.stdout], [], [], 100)[0])
    wait_s = time.monotonic() - start_s
    line = tail.stdout.readline().decode() if has_output else ""
    print(line, re.sub(r"(?s)^.*(.{500})$", r"\1", cluster.read_log("tail")))
report_result(wait_s < MAX_WAIT_S, "a command from the healthy replicas, or ClusterUnavailable, after about 10 s",
              f"{'the first command' if line else 'no command'} after {wait_s:.0f} s")
