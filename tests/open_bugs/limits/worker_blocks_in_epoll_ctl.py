"""While clients reconnect, a dedicated worker sleeps on the mutex of an epoll instance that other workers poll."""
# Extended: it pins 15 CPUs.

import multiprocessing
import os
import time

from harness import (KEEP_ALIVE, SMALL_SETTINGS, Cluster, Connection, create_dedicated_settings, encode_request,
                     parse_arguments, report_result)

CLIENT_COUNT = 4
DURATION_S = 60


def run_client():
    os.sched_setaffinity(0, spare_cpus)
    connections = [Connection(cluster, leader_id) for _ in range(200)]
    requests = encode_request(KEEP_ALIVE) * 200
    for number in range(10**9):
        for connection in (group := connections[number * 20 % 200:][:20]):
            connection.socket.sendall(requests)
        for connection in group:
            connection.input.read(64 * 200)
        for position in range(0 if arguments.control else 20):
            connections[number * 20 % 200 + position].close()
            connections[number * 20 % 200 + position] = Connection(cluster, leader_id)


def preempt_workers():
    """Stands for the kernel threads and other programs of a host without isolated CPUs."""
    while True:
        for cpu in settings["leader_cpus"]:
            os.sched_setaffinity(0, [cpu])
            end_s = time.monotonic() + 0.00005
            while time.monotonic() < end_s:
                pass
            time.sleep(0.00005)


arguments = parse_arguments(__doc__)
settings = create_dedicated_settings(leader_cpu_count=6)
spare_cpus = [cpu for cpu in os.sched_getaffinity(0) if cpu > max(settings["leader_cpus"])]
with Cluster(SMALL_SETTINGS | settings | {"election_timeout_ms": 1000}) as cluster:
    leader_id = cluster.start_all()
    processes = [multiprocessing.Process(target=target, daemon=True)
                 for target in [preempt_workers] * 4 + [run_client] * CLIENT_COUNT]
    for process in processes:
        process.start()
        cluster.callback(process.kill)
    time.sleep(3)
    blocked_count = 0
    start_s = time.monotonic()
    while blocked_count == 0 and time.monotonic() < start_s + DURATION_S:
        previous_switch_count, previous_fault_count = cluster.read_thread_counters("hot-client", leader_id)
        time.sleep(0.2)
        switch_count, fault_count = cluster.read_thread_counters("hot-client", leader_id)
        # A page fault during a page migration also blocks, which is another bug.
        blocked_count += switch_count - previous_switch_count if fault_count == previous_fault_count else 0
    elapsed_s = time.monotonic() - start_s
    assert cluster.wait_for_leader() == leader_id and all(process.is_alive() for process in processes)
report_result(blocked_count == 0, "0 voluntary context switches of the leader's hot-client threads",
              f"{blocked_count} in {elapsed_s:.0f} s")
