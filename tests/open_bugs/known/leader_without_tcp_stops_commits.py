"""Commits stop for 0.7 s when the leader's TCP to its peers fails while UDP works.

--control drops UDP too. Needs 10 CPUs.
"""
# Extended: it pins 10 CPUs.

import os
import threading
import time

from harness import Cluster, Status, create_hosts, load_rules, parse_arguments, report_result

TRIAL_COUNT = 7
MAX_GAP_MS = 400
arguments = parse_arguments(__doc__)
prefixes = create_hosts(3)
cpus = sorted(os.sched_getaffinity(0))
settings = {f"replica.{node_id}.cpus": [cpus.pop(), cpus.pop()] for node_id in (1, 2, 3)}
settings |= {
    "leader_cpus": [cpus.pop(), cpus.pop()],
    "background_cpus": cpus,
    "thread_mode": "dedicated",
    "state_machine": "sequencer",
    "insecure": "true",
    "election_timeout_ms": None,
    "disk_stall_timeout_ms": None,
    "allow_volatile_storage": "true",
    "segment_size_mib": 32,
    "ring_size_mib": 64,
}
os.sched_setaffinity(0, cpus)
with Cluster(settings, ["--hosts=10.27.0.1,10.27.0.2,10.27.0.3"], parent_directory="/dev/shm") as cluster:
    cluster.prefixes = prefixes
    cluster.start_all()
    client = cluster.open_client(window_size=512)
    commit_times_s, stop_event = [], threading.Event()

    def submit_commands():
        while not stop_event.wait(0.005):
            if any(completion.status is Status.OK for completion in client.execute_commands([bytes(512)] * 16)):
                commit_times_s.append(time.monotonic())

    thread = threading.Thread(target=submit_commands)
    thread.start()
    gaps_ms = []
    try:
        for _ in range(TRIAL_COUNT):
            cluster.run_checked("admin", "wait-healthy")
            time.sleep(3)
            leader_id = cluster.wait_for_leader()
            # A loss of over 3% of the datagrams makes the leader send entries on its connections.
            udp_rule = "drop" if arguments.control else "numgen random mod 100 < 15 drop"
            start_s = time.monotonic()
            load_rules("table ip faults { chain output { type filter hook output priority 0\n"
                       "ip daddr 10.27.0.1-10.27.0.3 ip protocol tcp drop\n"
                       f"ip daddr 10.27.0.1-10.27.0.3 ip protocol udp {udp_rule}\n}}\n}}\n", prefixes[leader_id])
            time.sleep(3)
            times_s = [start_s, *(time_s for time_s in commit_times_s if time_s > start_s), time.monotonic()]
            gaps_ms.append(round(1000 * max(later - earlier for earlier, later in zip(times_s, times_s[1:]))))
            load_rules("", prefixes[leader_id])
    finally:
        stop_event.set()
        thread.join()
report_result(sum(gap_ms > MAX_GAP_MS for gap_ms in gaps_ms) <= 1,
              f"no gap between commits above {MAX_GAP_MS} ms in {TRIAL_COUNT - 1} of {TRIAL_COUNT} faults",
              f"gaps_ms={gaps_ms}")
