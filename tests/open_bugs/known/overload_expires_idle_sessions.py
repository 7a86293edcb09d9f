"""Keep-alives are refused during an overload, so the sessions of connected, idle clients expire.

400 connections send queries without pauses. --control leaves them idle.
"""

import contextlib
import json
import multiprocessing
import selectors
import socket
import struct
import time

from harness import BASE_PORT, HOST, Cluster, card, create_post, parse_arguments, report_result

CLIENT_CHANNEL, QUERY_TYPE, IDLE_CLIENT_COUNT = 2, 2, 10


def add_arguments(parser):
    parser.add_argument("--session-timeout-ms", type=int, default=4000)
    parser.add_argument("--queue-size-kib", type=int, default=256)
    parser.add_argument("--duration-s", type=int, default=25)


def send_queries(cluster_id, node_id):
    query = card.encode_request(card.Request(card.Operation.GET_ACCOUNT, account_id=1))
    frames = (struct.pack("<IHHQQQ", 32 + len(query), QUERY_TYPE, 0, 0, 1, 0) + query) * 600
    selector, offsets = selectors.DefaultSelector(), {}
    for _ in range(100):
        connection = socket.create_connection((HOST, BASE_PORT + node_id - 1))
        connection.sendall(struct.pack("<4sHBBQII", b"FLOG", 1, CLIENT_CHANNEL, 0, cluster_id, 0, node_id))
        connection.recv(24)
        connection.setblocking(False)
        selector.register(connection, selectors.EVENT_READ | (0 if arguments.control else selectors.EVENT_WRITE))
        offsets[connection] = 0
    deadline_s = time.monotonic() + arguments.duration_s
    while time.monotonic() < deadline_s:
        for key, events in selector.select(1):
            connection = key.fileobj
            with contextlib.suppress(OSError):
                if events & selectors.EVENT_READ:
                    connection.recv(2**20)
                if events & selectors.EVENT_WRITE:
                    offsets[connection] = (offsets[connection] + connection.send(frames[offsets[connection] :])) % len(
                        frames
                    )


def get_session_id(cluster, client):
    """Commits a command, and returns the session id of its entry."""
    while (completion := client.execute_commands([card.encode_request(create_post(1, 2))])[0]).status.name != "OK":
        print(completion.status.name)
    index = completion.log_index
    return json.loads(cluster.run_checked("tail", f"--from={index}", f"--to={index}", "--json"))["session_id"]


arguments = parse_arguments(__doc__, add_arguments)
with Cluster({"session_timeout_ms": arguments.session_timeout_ms, "queue_size_kib": arguments.queue_size_kib,
              "max_connections": 1024}) as cluster:
    leader_id = cluster.start_all()
    cluster.create_accounts([1, 2])
    clients = [cluster.open_client() for _ in range(IDLE_CLIENT_COUNT)]
    session_ids = {client: get_session_id(cluster, client) for client in clients}
    processes = [multiprocessing.Process(target=send_queries, args=(cluster.cluster_id, leader_id)) for _ in range(4)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    expired_count = sum(get_session_id(cluster, client) != session_id for client, session_id in session_ids.items())
report_result(expired_count == 0, "no expired session", f"{expired_count} of {IDLE_CLIENT_COUNT}")
