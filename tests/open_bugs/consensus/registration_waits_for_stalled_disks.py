"""register_session and close_session get no reply while a majority's disks are stalled."""
import struct
import time

from harness import (
    CLOSE_SESSION,
    COMMAND,
    REGISTER_SESSION,
    SMALL_SETTINGS,
    STATUS_NAMES,
    Cluster,
    SetupError,
    encode_deposit,
    run_case,
)

STALL_S = 20
MAX_WAIT_S = 8  # Accepted commands get a reply within 5 s.
TYPE_NAMES = {COMMAND: "command", REGISTER_SESSION: "register_session", CLOSE_SESSION: "close_session"}


def check(is_control):
    with Cluster(
        3, settings=dict(SMALL_SETTINGS, election_timeout_ms=500, fault_injection="true"), is_volatile=True
    ) as cluster:
        connection = cluster.connect_node(cluster.get_leader(), timeout_s=120)
        command_session_id, closed_session_id = connection.register_session(), connection.register_session()
        time.sleep(1)  # The cluster is idle, so no write is in flight when the disks stall.
        for node in cluster.get_followers()[:1 if is_control else 2]:  # In the control, a majority has working disks.
            if (
                cluster.run_command(
                    "admin", "inject-fault", "--replica", node, "--disk-delay-us", STALL_S * 10**6
                ).returncode
                != 0
            ):
                raise SetupError("inject-fault failed")
        start_s, replies = time.monotonic(), []
        connection.send_request(COMMAND, command_session_id, 1, 1, encode_deposit(1, 1))
        connection.send_request(REGISTER_SESSION, payload=struct.pack("<Q", 64))
        connection.send_request(CLOSE_SESSION, closed_session_id)
        for _ in TYPE_NAMES:
            reply = connection.read_reply()
            replies.append((TYPE_NAMES[reply.type], STATUS_NAMES[reply.status], round(time.monotonic() - start_s, 1)))
    print("(type, status, wait_s):", replies)
    max_wait_s = max(reply[2] for reply in replies)
    return max_wait_s < MAX_WAIT_S, f"expected a reply within 5 s for each request, got a wait of up to {max_wait_s} s"


run_case(check)
