"""Registrations during a save make its time quadratic in the session count, so the log fills and
commands are refused.
"""
# Extended: its load of 100 MB/s disturbs concurrent cases.

import collections
import random
import struct
import time

from harness import (CLOSE, COMMAND, EXECUTABLE, REGISTER, Cluster, Connection, encode_request, parse_arguments,
                     report_result)

COMMANDS_PER_S = 25_000  # With 4,096 bytes each, the log grows as at the peak of 300,000 commands per second.
STEP_S = 0.01
DURATION_S = 25
SNAPSHOT_STEP = 300
MAX_SNAPSHOT_S = 3


def add_arguments(parser):
    parser.add_argument("--sessions", type=int, default=40_000)
    parser.add_argument("--registrations-per-s", type=int, default=25_000)


def execute_requests(requests):
    """Returns the replies, and moves to another leader after not_leader."""
    global connection
    connection.socket.sendall(b"".join(requests))
    replies = [connection.read_reply() for _ in requests]
    if any(status == "not_leader" for status, *_ in replies):
        connection = Connection(cluster, cluster.wait_for_leader())
    return replies


def replace_sessions(closed_count):
    """Closes random sessions, and opens as many as are missing. Each new one sends one command."""
    closed_ids = []
    for _ in range(closed_count):
        position = random.randrange(len(session_ids))
        session_ids[position], session_ids[-1] = session_ids[-1], session_ids[position]
        closed_ids.append(session_ids.pop())
    replies = execute_requests([encode_request(CLOSE, closed_id, closed_id) for closed_id in closed_ids])
    session_ids.extend(closed_id for status, closed_id, _, _ in replies if status.startswith(("busy", "not_leader")))
    count = min(arguments.sessions - len(session_ids), 1000)
    replies = execute_requests([encode_request(REGISTER, payload=struct.pack("<Q", 64))] * count)
    new_ids = [struct.unpack_from("<Q", payload)[0] for status, _, _, payload in replies if status == "ok"]
    execute_requests([encode_request(COMMAND, new_id, 1, 1, bytes(64)) for new_id in new_ids])
    session_ids.extend(new_ids)


arguments = parse_arguments(__doc__, add_arguments)
settings = {"thread_mode": "compact", "state_machine": "sequencer", "max_sessions": arguments.sessions + 2000,
            "max_window_slots": 64 * (arguments.sessions + 2000), "election_timeout_ms": 500}
with Cluster(settings) as cluster:
    connection = Connection(cluster, cluster.start_all())
    session_id = connection.register_session(1024)
    session_ids = []
    while len(session_ids) < arguments.sessions:
        replace_sessions(0)
    status_counts = collections.Counter()
    start_s = last_commit_s = time.monotonic()
    max_gap_s = snapshot_s = step = 0
    step_size = int(COMMANDS_PER_S * STEP_S)
    while time.monotonic() < start_s + DURATION_S:
        time.sleep(max(start_s + step * STEP_S - time.monotonic(), 0))
        if step == SNAPSHOT_STEP:
            snapshot_start_s = time.monotonic()
            cluster.start_program("snapshot", [EXECUTABLE, "admin", "snapshot", f"--config={cluster.config_path}"])
        if step > SNAPSHOT_STEP and cluster.processes["snapshot"].poll() is None:
            snapshot_s = time.monotonic() - snapshot_start_s
        mark = 1 + step * step_size
        step += 1
        replies = execute_requests([encode_request(COMMAND, session_id, sequence, mark, bytes(4096))
                                    for sequence in range(mark, mark + step_size)])
        status_counts.update(status for status, *_ in replies)
        max_gap_s = max(max_gap_s, time.monotonic() - last_commit_s)
        if replies[-1][0] == "ok":
            last_commit_s = time.monotonic()
        if not arguments.control:
            replace_sessions(int(arguments.registrations_per_s * STEP_S))
    print(*(line for line in cluster.read_log(1).splitlines() if "snapshot" in line), sep="\n")
report_result(status_counts["busy/log_full"] == 0 and snapshot_s < MAX_SNAPSHOT_S,
              f"no log_full, and a snapshot within {MAX_SNAPSHOT_S} s",
              f"{status_counts['busy/log_full']} log_full, {max_gap_s:.1f} s without a commit, and {snapshot_s:.1f} s")
