"""Queries get no reply while needed voters catch up after a reboot."""
import struct
import threading
import time

from harness import (COMMAND, QUERY, SMALL_SETTINGS, STATUS_NAMES, Cluster, PipelinedClient, SetupError, encode_deposit,
                     run_case, wait_until)

SETTINGS = dict(SMALL_SETTINGS, segment_size_mib=32, election_timeout_ms=500)
BACKLOG_COUNT = 12000  # Commands of 512 bytes, which take about 20 s at LINK_RATE_KB_PER_S.
LINK_RATE_KB_PER_S = 300
MAX_WAIT_S = 7  # Accepted commands get a reply within 5 s.
PROBE_COUNT = 8


def measure_replies(connection, send_request):
    """Sends PROBE_COUNT requests, two per second, and returns (status, wait_s) for each."""
    send_times_s, replies = {}, {}

    def send_requests():
        for sequence in range(1, PROBE_COUNT + 1):
            send_times_s[sequence] = time.monotonic()
            send_request(sequence)
            time.sleep(0.5)

    threading.Thread(target=send_requests, daemon=True).start()
    for _ in range(PROBE_COUNT):
        reply = connection.read_reply()
        replies[reply.sequence] = STATUS_NAMES[reply.status], round(time.monotonic() - send_times_s[reply.sequence], 1)
    return [replies[sequence] for sequence in sorted(replies)]


def check(is_control):
    with Cluster(5, settings=SETTINGS, is_volatile=True, poll_interval_s=0.05) as cluster:
        leader = cluster.get_leader()
        *rebooted_nodes, current_node, failing_node = cluster.get_followers()
        cluster.stop_nodes(rebooted_nodes)
        client = PipelinedClient(cluster, leader, window_size=128)
        if not wait_until(lambda: cluster.statuses[leader].commit_index > BACKLOG_COUNT, 60):
            raise SetupError(f"no backlog: {cluster.describe_nodes()}")
        client.stop_requests()
        cluster.set_links(
            [leader, current_node, failing_node], rebooted_nodes, is_two_way=False, rate_kb_per_s=LINK_RATE_KB_PER_S
        )
        for node in rebooted_nodes:
            if not is_control:  # The control restarts only the processes, which stay verified.
                cluster.delete_marker(node)
            cluster.start_node(node)
        if not wait_until(
            lambda: all((s := cluster.get_status(node)) and s.leader_id == leader for node in rebooted_nodes), 20
        ):
            raise SetupError(f"the restarted replicas follow no leader: {cluster.describe_nodes()}")
        command_connection, query_connection = (cluster.connect_node(leader, timeout_s=120) for _ in range(2))
        session_id, command_replies = command_connection.register_session(), []
        cluster.stop_nodes([failing_node])
        time.sleep(1)
        print(cluster.describe_nodes(), f"is_serving={cluster.statuses[leader].is_serving}")
        if min(map(cluster.get_lag, rebooted_nodes)) < BACKLOG_COUNT // 2:
            raise SetupError("the catch-up is too fast")
        thread = threading.Thread(
            target=lambda: command_replies.extend(
                measure_replies(
                    command_connection,
                    lambda sequence: command_connection.send_request(
                        COMMAND, session_id, sequence, 1, encode_deposit(2, 1)
                    ),
                )
            )
        )
        thread.start()
        query_replies = measure_replies(
            query_connection,
            lambda sequence: query_connection.send_request(QUERY, 0, sequence, 0, struct.pack("<B7x4Q", 5, 1, 0, 0, 0)),
        )
        thread.join()
    print("commands (status, wait_s):", command_replies)
    print("queries (status, wait_s):", query_replies)
    max_wait_s = max(wait_s for _, wait_s in query_replies)
    return (
        max_wait_s < MAX_WAIT_S,
        f"expected a result or a typed refusal within 5 s for each query, got a wait of up to {max_wait_s} s",
    )


run_case(check)
