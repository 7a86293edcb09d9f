"""Signal handlers that interrupt a call."""

import contextlib
import signal
import subprocess
import sys
import threading

import pytest
from local_cluster import TIMEOUT_S
from scripted_node import RequestType, make_config, parse_request, serve_node
from test_retries import OK, ScriptedLeader, answer_as_follower

from flatlog import Client, Subscription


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


@pytest.mark.parametrize("is_sent_to_another_thread", [False, True])
def test_keyboard_interrupt_ends_a_call_and_its_retries(is_sent_to_another_thread):
    leader, is_serving = ScriptedLeader(OK), False

    def send_signal():
        thread = threading.current_thread() if is_sent_to_another_thread else threading.main_thread()
        signal.pthread_kill(thread.ident, signal.SIGALRM)

    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with serve_node(lambda frame: (leader if is_serving else answer_as_follower)(frame)) as node:
        with Client(make_config(node), timeout_s=TIMEOUT_S) as client:
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(0.1, send_signal).start()
                client.execute_commands([b"a"] * 1000)
            signal.signal(signal.SIGALRM, previous_handler)
            is_serving = True
            assert client.execute_command(b"b").result == b"b"
    assert [request.payload for request in leader.attempts] == [b"b"]


EXITING_PROGRAM = """
import atexit, sys, threading
atexit.register(lambda: print(Ledger(Client(sys.argv[1], timeout_s=60)).get_balance(1).available))
from flatlog import Client, Ledger, Subscription

def execute_commands():
    while True:
        client.execute_commands([b"a"] * 100)

client = Client(sys.argv[1], timeout_s=60)
threading.Thread(target=execute_commands, daemon=True).start()
threading.Thread(target=lambda: list(Subscription(sys.argv[1])), daemon=True).start()
idle_client = Client(sys.argv[1], timeout_s=60)
Ledger(idle_client).deposit(1, 5)
"""


def test_process_exits_while_daemon_threads_are_in_calls(start_cluster):
    command = [sys.executable, "-c", EXITING_PROGRAM, start_cluster(tls="true").config_path]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (process.returncode, process.stdout, process.stderr) == (0, "5\n", "")
