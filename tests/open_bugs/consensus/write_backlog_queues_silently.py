"""Commands get no reply while a needed follower writes a backlog to its slow disk."""
import threading
import time

from harness import (
    COMMAND,
    SMALL_SETTINGS,
    STATUS_NAMES,
    Cluster,
    PipelinedClient,
    SetupError,
    encode_deposit,
    run_case,
    wait_until,
)

# With 300 ms per write, below disk_stall_timeout_ms, max_write_kib limits the slow disk to 200 kB/s.
SETTINGS = dict(SMALL_SETTINGS, ring_size_mib=16, segment_size_mib=16, max_write_kib=64, election_timeout_ms=1000,
                fault_injection="true")
BACKLOG_COUNT = 5000  # Commands of 512 bytes.
MAX_WAIT_S = 7  # The promise is 5 s.


def check(is_control):
    with Cluster(3, settings=SETTINGS, is_volatile=True, poll_interval_s=0.05) as cluster:
        leader = cluster.get_leader()
        slow_follower, fast_follower = cluster.get_followers()
        # The control's disk counts as stalled.
        delay_us = 20_000_000 if is_control else 300_000
        if (
            cluster.run_command(
                "admin", "inject-fault", "--replica", slow_follower, "--disk-delay-us", delay_us
            ).returncode
            != 0
        ):
            raise SetupError("inject-fault failed")
        client = PipelinedClient(cluster, leader, window_size=128)
        statuses = cluster.statuses
        if not wait_until(
            lambda: statuses[leader].commit_index - statuses[slow_follower].durable_index > BACKLOG_COUNT, 50
        ):
            raise SetupError(f"the slow follower has no backlog: {cluster.describe_nodes()}")
        client.stop_requests()
        connection = cluster.connect_node(leader, timeout_s=60)
        session_id, send_times_s, replies = connection.register_session(), {}, []
        cluster.stop_nodes([fast_follower])

        def send_commands():
            for sequence in range(1, 21):
                send_times_s[sequence] = time.monotonic()
                connection.send_request(COMMAND, session_id, sequence, 1, encode_deposit(2, 1))
                time.sleep(0.25)

        threading.Thread(target=send_commands, daemon=True).start()
        for _ in range(20):
            reply = connection.read_reply()
            replies.append(
                (reply.sequence, STATUS_NAMES[reply.status], round(time.monotonic() - send_times_s[reply.sequence], 1))
            )
    print("(sequence, status, wait_s):", sorted(replies))
    max_wait_s, busy_count = max(reply[2] for reply in replies), sum(reply[1] == "busy" for reply in replies)
    return (
        max_wait_s < MAX_WAIT_S,
        (
            f"expected busy or a reply within 5 s for each of 20 commands, got {busy_count} busy "
            f"and a wait of up to {max_wait_s} s"
        ),
    )


run_case(check)
