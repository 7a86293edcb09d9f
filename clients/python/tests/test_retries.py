"""The retry and reporting rules, against scripted nodes."""

import contextlib
import itertools
import os
import signal
import socket
import struct
import threading
import time

import pytest
from local_cluster import TIMEOUT_S, wait_until
from scripted_node import RequestType, build_notice, build_reply, make_config, parse_request, serve_node

from flatlog import Client, Node, OutcomeUnknownError, Reason, RefusedError, Status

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
        if request.type in (RequestType.CLOSE_SESSION, RequestType.KEEP_ALIVE):
            return build_reply(request)
        self.attempts.append(request)
        event = next(self._events)
        if event == DISCONNECT:
            raise ConnectionError
        return b"" if event == SILENCE else build_reply(request, event, request.payload if event is OK else b"")


def run_in_child(function):
    """Calls `function` after a fork, and asserts that it returns."""
    if (process_id := os.fork()) == 0:
        exit_status = 1
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(TIMEOUT_S)
            function()
            exit_status = 0
        finally:
            os._exit(exit_status)
    assert os.waitpid(process_id, 0)[1] == 0


def answer_as_follower(frame):
    return build_notice(parse_request(frame), is_serving=False)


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


def test_first_connection_to_distant_replicas_needs_only_one_round():
    handshake_ids = []
    with contextlib.ExitStack() as cleanup:
        def start_node(node_id):
            answer_frame = ScriptedLeader(OK) if node_id == 5 else answer_as_follower
            return cleanup.enter_context(
                serve_node(answer_frame, node_id, 4 * 0.32, lambda: handshake_ids.append(node_id) or b""))

        with Client(make_config(*map(start_node, range(1, 6)), election_timeout_s=0.1), timeout_s=TIMEOUT_S) as client:
            assert client.execute_command(b"a").result == b"a"
    assert sorted(handshake_ids) == [1, 2, 3, 4, 5, 5]  # The leader also has the session's connection.


@pytest.mark.parametrize("handshake_delay_s", [0, 0.5])
def test_silent_replicas_do_not_delay_the_end_of_a_long_outage(handshake_delay_s):
    with contextlib.ExitStack() as cleanup:
        leader, outage_end = ScriptedLeader(OK), threading.Event()
        follower = cleanup.enter_context(serve_node(answer_as_follower))
        silent_nodes = [Node(node_id, *cleanup.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname())
                        for node_id in (2, 3)]
        node = cleanup.enter_context(
            serve_node(lambda frame: leader(frame) if outage_end.is_set() else b"", 4, handshake_delay_s))
        with Client(make_config(follower, *silent_nodes, node, election_timeout_s=0.05)) as client:
            assert client.execute_commands([b"a"], timeout_s=2)[0].status is NOT_LEADER
            outage_end.set()
            assert client.execute_command(b"b", timeout_s=15).result == b"b"


def test_corrected_rejection_is_not_reported_after_an_idle_time():
    refusal, is_accepted = b"the previous certificate is rejected", threading.Event()
    leader = ScriptedLeader(OK)

    def answer_frame(frame):
        is_accepted.set()
        return leader(frame)

    with serve_node(answer_frame, get_refusal=lambda: refusal) as node, Client(make_config(node)) as client:
        [completion] = client.execute_commands([b"a"], timeout_s=TIMEOUT_S)
        assert completion.reason is Reason.PERMISSION_DENIED and refusal.decode() in completion.detail
        refusal = b""
        assert is_accepted.wait(TIMEOUT_S)
        assert client.execute_command(b"b", timeout_s=TIMEOUT_S).result == b"b"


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
    first_leader, second_leader = ScriptedLeader(SILENCE), ScriptedLeader(OK)

    def answer_as_successor(frame):
        request = parse_request(frame)
        if request.type != RequestType.WATCH_LEADER:
            return second_leader(frame)
        wait_until(lambda: first_leader.attempts)
        return build_notice(request, term=2)

    with serve_node(first_leader) as first, serve_node(answer_as_successor, 2) as second:
        with Client(make_config(first, second, election_timeout_s=0.05)) as client:
            assert client.execute_command(b"a").result == b"a"
    assert second_leader.attempts == first_leader.attempts[:1]


def test_timeout_restarts_whenever_a_request_finishes():
    leader = ScriptedLeader(OK)

    def answer_slowly(frame):
        time.sleep(0.1)
        return leader(frame)

    with serve_node(answer_slowly) as node, Client(make_config(node)) as client:
        client.execute_command(b"a")
        assert {completion.status for completion in client.execute_commands([b"b"] * 30, timeout_s=2)} == {OK}


def test_batch_waits_for_an_overloaded_leader():
    leader = ScriptedLeader(OK)

    def answer_as_overloaded(frame):
        request = parse_request(frame)
        if request.type != RequestType.COMMAND:
            return leader(frame)
        leader(frame)
        return build_reply(request, payload=request.payload, request_interval=2**16 - 1)

    commands = [bytes([number]) for number in range(200)]
    with serve_node(answer_as_overloaded) as node, Client(make_config(node), window_size=16) as client:
        completions = client.execute_commands(commands)
    assert [completion.result for completion in completions] == commands
    assert [request.payload for request in leader.attempts] == commands


def test_batch_waits_when_the_library_refuses_a_submit_with_queue_full():
    leader = ScriptedLeader(OK)  # It gets only the headers, since it echoes each payload as the result.
    commands = [bytes(4096)] * 512  # Twice the library's payload pool.
    with serve_node(lambda frame: leader(frame[:32])) as node, Client(make_config(node), window_size=512) as client:
        assert {completion.status for completion in client.execute_commands(commands, timeout_s=TIMEOUT_S)} == {OK}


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


def test_client_refuses_calls_from_a_child_process():
    leader = ScriptedLeader(OK)
    with serve_node(leader) as node, Client(make_config(node)) as client:
        client.execute_command(b"a")

        def use_inherited_client():
            with pytest.raises(ValueError, match="fork"):
                client.execute_command(b"b")
            client.close()
            with Client(make_config(node)) as new_client:
                new_client.execute_command(b"c")

        run_in_child(use_inherited_client)
        client.execute_command(b"d")
    assert [(attempt.session_id, attempt.payload) for attempt in leader.attempts] == [(1, b"a"), (2, b"c"), (1, b"d")]
