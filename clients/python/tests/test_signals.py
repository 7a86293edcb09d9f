"""Signal handlers that interrupt a call."""

import contextlib
import signal
import sys
import threading

import pytest
from scripted_node import make_config, parse_request, serve_node
from test_retries import OK, ScriptedLeader

from flatlog import Client, Subscription
from flatlog.protocol import RequestType


@contextlib.contextmanager
def open_interrupted_client(handle_signal):
    """Yields a client whose commands are interrupted by `handle_signal(client)`, and the request types sent."""
    leader, request_types, is_handled = ScriptedLeader(OK), [], threading.Event()

    def answer_frame(frame):
        request_types.append(parse_request(frame).type)
        if request_types[-1] == RequestType.COMMAND:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
            is_handled.wait(60)
        return leader(frame)

    def run_handler(*_):
        is_handled.set()
        handle_signal(client)

    previous_handler = signal.signal(signal.SIGTERM, run_handler)
    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=60) as client:
        try:
            yield client, request_types
        finally:
            signal.signal(signal.SIGTERM, previous_handler)


def test_close_in_handler_lets_the_call_finish_and_then_closes_the_session():
    with open_interrupted_client(Client.close) as (client, request_types):
        assert client.execute_command(b"a").result == b"a"
        assert request_types == [RequestType.WATCH_LEADER, RequestType.REGISTER_SESSION, RequestType.COMMAND,
                                 RequestType.CLOSE_SESSION]
        with pytest.raises(ValueError, match="closed"):
            client.execute_command(b"b")
    assert len(request_types) == 4


def test_close_and_exit_in_handler_closes_the_session():
    with open_interrupted_client(lambda client: sys.exit(client.close())) as (client, request_types):
        with pytest.raises(SystemExit):
            client.execute_command(b"a")
        assert request_types[-1] == RequestType.CLOSE_SESSION


def test_request_in_handler_raises():
    with open_interrupted_client(lambda client: client.execute_query(b"b")) as (client, _):
        with pytest.raises(RuntimeError, match="signal handler"):
            client.execute_command(b"a")


def test_close_in_handler_ends_a_subscription(start_cluster):
    subscription = Subscription(start_cluster().config_path)
    previous_handler = signal.signal(signal.SIGALRM, lambda *_: subscription.close())
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    try:
        assert list(subscription) == []
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
