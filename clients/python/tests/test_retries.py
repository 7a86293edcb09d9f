"""The retry and reporting rules, against scripted nodes."""

import contextlib
import dataclasses
import itertools
import queue
import select
import socket
import struct
import threading
import time

import pytest
from scripted_node import build_notice, build_reply, make_config, parse_request, serve_node

from flatlog import Client, HandshakeError, Node, OutcomeUnknownError, RefusedError, Status
from flatlog.connection import Connector
from flatlog.errors import TransportTimeoutError
from flatlog.leader_link import LeaderLink
from flatlog.protocol import Channel, RequestType

DISCONNECT = "disconnect"
SILENCE = "silence"
OK, BUSY, NOT_LEADER, UNKNOWN, EXPIRED, DISCARDED, INVALID = Status


class ScriptedLeader:
    """Answers successive commands and queries with `events`, repeating the last. Grants sessions 1, 2, ..."""

    def __init__(self, *events):
        self.attempts = []
        self._events = itertools.chain(events, itertools.repeat(events[-1]))
        self._session_ids = itertools.count(1)

    def __call__(self, frame):
        request = parse_request(frame)
        if request.type == RequestType.REGISTER_SESSION:
            return build_reply(request, payload=struct.pack("<QQq", next(self._session_ids), 64, 10**12))
        if request.type == RequestType.WATCH_LEADER:
            return build_notice(request)
        if request.type == RequestType.CLOSE_SESSION:
            return build_reply(request)
        self.attempts.append(request)
        event = next(self._events)
        if event == DISCONNECT:
            raise ConnectionError
        return b"" if event == SILENCE else build_reply(request, event, request.payload if event is OK else b"")


@pytest.mark.parametrize("events, expected_status", [
    ([OK], OK),
    ([NOT_LEADER, OK], OK),
    ([BUSY], BUSY),
    ([NOT_LEADER, BUSY], BUSY),
    ([EXPIRED], EXPIRED),
    ([DISCARDED], DISCARDED),
    ([INVALID], INVALID),
    ([UNKNOWN, OK], OK),
    ([DISCONNECT, OK], OK),
    ([UNKNOWN, BUSY, BUSY, OK], OK),
    ([DISCONNECT, BUSY, OK], OK),
    ([UNKNOWN, EXPIRED], UNKNOWN),
    ([UNKNOWN, DISCARDED], UNKNOWN),
    ([DISCONNECT, NOT_LEADER, INVALID], UNKNOWN),
])
def test_status_depends_on_all_attempts(events, expected_status):
    leader = ScriptedLeader(*events)
    with serve_node(leader) as node, Client(make_config(node)) as client:
        assert client.execute_commands([b"a"])[0].status is expected_status
    assert leader.attempts == [(RequestType.COMMAND, 1, 1, 1, b"a")] * len(events)


@pytest.mark.parametrize("events", [[OK, SILENCE], [OK, UNKNOWN, NOT_LEADER], [OK, DISCONNECT, BUSY]])
def test_timeout_after_a_possible_append_is_an_unknown_outcome(events):
    with serve_node(ScriptedLeader(*events)) as node, Client(make_config(node)) as client:
        client.execute_command(b"a")
        with pytest.raises(OutcomeUnknownError, match="timeout_s=0.3"):
            client.execute_command(b"b", timeout_s=0.3)


def test_round_trip_above_three_election_timeouts_causes_no_retry():
    round_trip_s, leader = 0.4, ScriptedLeader(OK)

    def answer_after_round_trip(frame):
        time.sleep(round_trip_s)
        return leader(frame)

    with (serve_node(answer_after_round_trip, handshake_delay_s=2 * round_trip_s) as node,
          Client(make_config(node, election_timeout_s=0.05)) as client):
        for payload in (b"a", b"b"):
            client.execute_command(payload, timeout_s=60)
    assert [request.payload for request in leader.attempts] == [b"a", b"b"]


def test_silence_timeout_exceeds_a_tls_handshake_of_four_round_trips():
    round_trip_s, leader = 0.2, ScriptedLeader(OK)

    def answer_after_round_trip(frame):
        time.sleep(round_trip_s)
        return leader(frame)

    with serve_node(answer_after_round_trip, handshake_delay_s=2 * round_trip_s) as node:
        connector = Connector(make_config(node, election_timeout_s=0.05), Channel.CLIENT, "client")
        link = LeaderLink(connector, {node.id: node})
        deadline_s = time.monotonic() + 60
        while link.connect(deadline_s) is None:
            assert time.monotonic() < deadline_s
        link.report_success()
        link.disconnect()
    assert link.get_silence_timeout_s() >= 5 * round_trip_s


def test_first_connection_to_distant_replicas_needs_only_one_round():
    with contextlib.ExitStack() as cleanup:
        nodes = {node_id: cleanup.enter_context(serve_node(ScriptedLeader(OK), node_id, handshake_delay_s=4 * 0.32))
                 for node_id in range(1, 6)}
        config = make_config(*nodes.values(), election_timeout_s=0.1)
        link = LeaderLink(Connector(config, Channel.CLIENT, "client"), nodes)
        cleanup.callback(link.disconnect)
        assert any(link.connect(time.monotonic() + 60) for _ in range(len(nodes)))


@pytest.mark.parametrize("handshake_delay_s", [0, 0.5])
def test_silent_replicas_do_not_delay_the_end_of_a_long_outage(handshake_delay_s):
    with contextlib.ExitStack() as cleanup:
        follower = cleanup.enter_context(serve_node(lambda frame: build_notice(parse_request(frame), is_serving=False)))
        silent_address = cleanup.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
        leader = cleanup.enter_context(serve_node(ScriptedLeader(OK), 4, handshake_delay_s))
        nodes = [follower, Node(2, *silent_address), Node(3, *silent_address), leader]
        connector = Connector(make_config(*nodes, election_timeout_s=0.05), Channel.CLIENT, "client")
        link = LeaderLink(connector, {node.id: node for node in nodes})
        cleanup.callback(link.disconnect)
        for _ in range(10 * len(nodes)):
            link.report_failure(TransportTimeoutError("no reply"))
        deadline_s = time.monotonic() + 15
        while link.connect(deadline_s) is None:
            assert time.monotonic() < deadline_s


def test_unanswered_connect_is_repeated_within_one_dial():
    """The dial times out before the kernel's first SYN retransmission. Under load, it may miss even the repeats."""
    for _ in range(5):
        with socket.create_server(("127.0.0.1", 0), backlog=0) as server:
            node = Node(1, *server.getsockname())
            connector = Connector(make_config(node), Channel.CLIENT, "client")
            with socket.create_connection(server.getsockname()):  # Fills the backlog, so that SYNs are dropped.
                accept_timer = threading.Timer(0.1, lambda: server.accept()[0].close())
                accept_timer.start()
                with pytest.raises(TransportTimeoutError):
                    connector.connect(node, time.monotonic() + 0.9)
                accept_timer.join()
            if select.select([server], [], [], 0)[0]:
                return
    pytest.fail("no connect was repeated in 5 dials")


def test_repeat_of_a_rejected_dial_is_not_awaited(monkeypatch):
    with serve_node(ScriptedLeader(OK)) as node:
        connector = Connector(make_config(node, election_timeout_s=0.05), Channel.CLIENT, "client")
        link = LeaderLink(connector, {node.id: node})
        for _ in range(10):
            link.report_failure(TransportTimeoutError("no reply"))
        answers, dial_threads = threading.Semaphore(0), queue.SimpleQueue()

        def reject_on_release(*_):
            dial_threads.put(threading.current_thread())
            answers.acquire(timeout=20)
            raise HandshakeError("the previous certificate is rejected")

        monkeypatch.setattr(connector, "connect", reject_on_release)
        for _ in range(2):
            assert link.connect(time.monotonic() + 60) is None
            dial_thread = dial_threads.get(timeout=60)
            dial_thread.join(0.1)
            assert dial_thread.is_alive()
            answers.release()
            dial_thread.join()


def test_rejection_of_a_background_dial_is_not_reported_later(monkeypatch):
    with serve_node(ScriptedLeader(OK)) as node:
        connector = Connector(make_config(node, election_timeout_s=0.05), Channel.CLIENT, "client")
        link = LeaderLink(connector, {node.id: node})
        for _ in range(10):
            link.report_failure(TransportTimeoutError("no reply"))
        partition_end, dial_threads = threading.Event(), queue.SimpleQueue()

        def reject_after_partition(*_):
            dial_threads.put(threading.current_thread())
            partition_end.wait(60)
            raise HandshakeError("the previous certificate is rejected")

        with monkeypatch.context() as patch:
            patch.setattr(connector, "connect", reject_after_partition)
            assert link.connect(time.monotonic() + 60) is None
        partition_end.set()
        dial_threads.get(timeout=60).join()
        assert any(link.connect(time.monotonic() + 60) for _ in range(3))
        link.disconnect()


def test_timeout_of_a_query_is_a_refusal():
    with serve_node(ScriptedLeader(SILENCE)) as node, Client(make_config(node)) as client:
        with pytest.raises(RefusedError, match="status=not_leader"):
            client.execute_query(b"a", timeout_s=0.1)


def test_timeout_refuses_the_commands_beyond_the_window_and_later_commands_get_new_numbers():
    leader = ScriptedLeader(OK, OK, SILENCE, SILENCE, OK)
    with serve_node(leader) as node, Client(make_config(node), window_size=2) as client:
        client.execute_commands([b"a", b"b"])
        completions = client.execute_commands([b"c", b"d", b"e"], timeout_s=0.5)
        assert [completion.status for completion in completions] == [UNKNOWN, UNKNOWN, NOT_LEADER]
        client.execute_command(b"f")
    assert leader.attempts[-1][2:] == (5, 5, b"f")


def test_silent_leader_is_replaced():
    with serve_node(ScriptedLeader(SILENCE)) as first, serve_node(ScriptedLeader(OK), 2) as second:
        with Client(make_config(first, second, election_timeout_s=0.05)) as client:
            assert client.execute_command(b"a").result == b"a"


def test_redirect_leaves_no_outcome_unknown():
    with serve_node(ScriptedLeader(*[NOT_LEADER] * 50, BUSY)) as node, Client(make_config(node)) as client:
        assert {completion.status for completion in client.execute_commands([b"a"] * 50)} == {BUSY}


def test_mark_stays_at_the_lowest_unfinished_number():
    leader = ScriptedLeader(OK, UNKNOWN, OK, UNKNOWN, OK)
    commands = [bytes([number]) for number in range(1, 21)]
    with serve_node(leader) as node, Client(make_config(node), window_size=4) as client:
        assert [completion.result for completion in client.execute_commands(commands)] == commands
    assert all(attempt.mark <= attempt.sequence < attempt.mark + 4 for attempt in leader.attempts)
    assert all(attempt.payload[0] == attempt.sequence for attempt in leader.attempts)
    assert [attempt.sequence for attempt in leader.attempts if attempt.sequence in (2, 4)] == [2, 4, 2, 4]


def test_only_unsent_commands_move_to_a_new_session():
    leader = ScriptedLeader(DISCONNECT, EXPIRED, OK)
    with serve_node(leader) as node, Client(make_config(node), window_size=1) as client:
        assert [completion.status for completion in client.execute_commands([b"a", b"b"])] == [UNKNOWN, OK]
    assert [(attempt.session_id, attempt.payload) for attempt in leader.attempts] == [(1, b"a"), (1, b"a"), (2, b"b")]


def test_leader_missing_from_the_config_is_found_in_the_membership():
    with serve_node(ScriptedLeader(OK), 4) as leader:
        def redirect(frame):
            request = parse_request(frame)
            if request.type != RequestType.WATCH_LEADER:
                return build_reply(request, NOT_LEADER, leader_id=4)
            return build_notice(request, is_serving=False, leader_id=4, members=[leader])

        with serve_node(redirect) as follower, Client(make_config(follower)) as client:
            assert client.execute_command(b"a").result == b"a"


@pytest.mark.parametrize("command, expected_error", [("text", TypeError), (b"a" * 4097, ValueError)],
                         ids=["str", "size"])
def test_invalid_command_raises_before_any_send(command, expected_error):
    leader = ScriptedLeader(OK)
    with serve_node(leader) as node, Client(make_config(node)) as client, pytest.raises(expected_error):
        client.execute_commands([b"a", command])
    assert not leader.attempts


def test_client_refuses_calls_from_a_child_process(monkeypatch):
    with serve_node(ScriptedLeader(OK)) as node, Client(make_config(node)) as client:
        monkeypatch.setattr("os.getpid", lambda: -1)
        with pytest.raises(ValueError, match="fork"):
            client.execute_command(b"a")


def test_silent_address_does_not_hide_the_next_one(monkeypatch):
    resolve = socket.getaddrinfo
    with serve_node(ScriptedLeader(OK)) as node, socket.create_server(("127.0.0.2", node.port)):
        def resolve_test_name(host, *arguments, **options):
            hosts = ["127.0.0.2", "127.0.0.1"] if host == "node.test" else [host]
            return [address for numeric_host in hosts for address in resolve(numeric_host, *arguments, **options)]

        monkeypatch.setattr(socket, "getaddrinfo", resolve_test_name)
        config = make_config(dataclasses.replace(node, host="node.test"), election_timeout_s=0.1)
        with Client(dataclasses.replace(config, insecure=True), timeout_s=60) as client:
            assert client.execute_command(b"a").result == b"a"
