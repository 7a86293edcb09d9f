"""Resumes a follower 2 s after the leader abandoned a transfer to it. The control requests no transfer."""
import signal
import struct
import time

from harness import (ADMIN_CHANNEL, COMMAND, GET_STATUS, SMALL_SETTINGS, Cluster, Connection, parse_arguments,
                     report_result, wait_until)

TRANSFER_LEADERSHIP = 32
MEMBER_REQUEST_BYTES = 132
# Ten times the defaults, so that a loaded host causes no election.
SETTINGS = {"thread_mode": "compact", "heartbeat_interval_ms": 50, "election_timeout_ms": 1000}


def read_term(connection):
    return struct.unpack_from("<16xQ", connection.execute_request(GET_STATUS)[3])[0]


arguments = parse_arguments(__doc__)
with Cluster(SMALL_SETTINGS | SETTINGS) as cluster:
    leader_id = cluster.start_all()
    target_id = leader_id % 3 + 1
    client = Connection(cluster, leader_id)
    admin = Connection(cluster, leader_id, channel=ADMIN_CHANNEL)
    session_id = client.register_session()
    time.sleep(2)
    term = read_term(client)
    cluster.processes[target_id].send_signal(signal.SIGSTOP)
    if not arguments.control:
        request = struct.pack("<I", target_id).ljust(MEMBER_REQUEST_BYTES, b"\0")
        if (status := admin.execute_request(TRANSFER_LEADERSHIP, payload=request)[0]) != "ok":
            raise RuntimeError(f"the transfer got status={status}")
        wait_until(lambda: "abandons the transfer" in cluster.read_log(leader_id), 10)
    time.sleep(2)
    for sequence in range(1, 11):
        if (status := client.execute_request(COMMAND, session_id, sequence, sequence, bytes(64))[0]) != "ok":
            raise RuntimeError(f"a command before the resumption got status={status}")
    cluster.processes[target_id].send_signal(signal.SIGCONT)
    refusal_times_s = []
    for sequence in range(11, 61):
        if client.execute_request(COMMAND, session_id, sequence, sequence, bytes(64))[0] != "ok":
            refusal_times_s.append(time.monotonic())
        time.sleep(0.01)
    cluster.wait_for_leader()
    final_term = read_term(client)
    print(cluster.read_log(leader_id))
report_result(
    final_term == term and not refusal_times_s,
    f"term {term} and 0 of 50 commands refused after the resumption",
    f"term {final_term} and {len(refusal_times_s)} refused",
)
