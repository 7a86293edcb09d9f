"""The package against real replicas."""

import dataclasses
import shutil
import itertools
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_S, run_flatlog, wait_until

from flatlog import (
    Client,
    HandshakeError,
    Ledger,
    NotRetainedError,
    Reason,
    RefusedError,
    Status,
    Subscription,
    load_config,
)
from flatlog.ledger import Code, HoldState, Operation, Request, decode_request, decode_result, encode_request


def open_client(cluster, **options):
    return Client(cluster.config_path, timeout_s=TIMEOUT_S, **options)


def make_deposits(count, user_data=b""):
    """They have no id, so only the session deduplicates them. The ignored timeout_ms makes each distinct."""
    return [encode_request(Request(Operation.DEPOSIT, 1, 0, 1, number, user_data)) for number in range(count)]


def test_ledger_operations_agree_with_the_command_line(start_cluster):
    cluster = start_cluster()
    hold_id = 2**100 + 5
    with open_client(cluster) as client:
        ledger = Ledger(client)
        assert ledger.get_balance(1).code is Code.UNKNOWN_ACCOUNT
        assert ledger.deposit(1, 1000)[:3] == (Code.OK, 1000, 0)
        held = ledger.hold(1, hold_id, 300, timeout_ms=10**6, user_data=b"order")
        assert held[:3] == (Code.OK, 700, 300)
        assert ledger.hold(1, 6, 701).code is Code.INSUFFICIENT_FUNDS
        hold = ledger.get_hold(hold_id).hold
        assert ledger.settle(hold_id, 100)[:3] == (Code.OK, 900, 0)
        assert not ledger.release(hold_id)
        assert ledger.release(hold_id).code is Code.HOLD_SETTLED
        assert ledger.get_balance(1)[:3] == (Code.OK, 900, 0)
        with pytest.raises(ValueError, match="amount=-1"):
            ledger.deposit(1, -1)

    [command] = Subscription(cluster.config_path, held.log_index, held.log_index)
    assert decode_request(command.payload) == Request(Operation.HOLD, 1, hold_id, 300, 10**6, b"order")
    assert hold == (HoldState.OPEN, 1, 300, command.timestamp_ns + 10**12)
    line = json.loads(cluster.run("tail", "--from", held.log_index, "--to", held.log_index))
    assert (int(line["session_id"]), line["sequence"]) == (command.session_id, command.sequence)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_pipelined_commands_are_applied_once_across_a_leader_failure(start_cluster, signal_number):
    cluster = start_cluster()
    leader = cluster.processes[cluster.wait_until_recovered()]
    commands = make_deposits(20000)
    with open_client(cluster, window_size=32) as client, Subscription(cluster.config_path) as subscription:
        with ThreadPoolExecutor() as executor:
            future = executor.submit(client.execute_commands, commands)
            logged = [next(subscription)]
            leader.send_signal(signal_number)
        results = [decode_result(completion) for completion in future.result()]
        assert Ledger(client).get_balance(1).available == len(commands)
        logged += itertools.islice(subscription, len(commands) - 1)
    assert sorted(result.available for result in results) == list(range(1, len(commands) + 1))
    expected_log = sorted(zip((result.log_index for result in results), commands))
    assert [(command.log_index, command.payload) for command in logged] == expected_log
    assert logged[0].term < logged[-1].term


def test_subscription_survives_the_restart_of_every_node(start_cluster):
    cluster = start_cluster()
    with open_client(cluster) as client, Subscription(cluster.config_path) as subscription:
        for replica_id in (*cluster.voter_ids, 1):
            expected_indexes = [completion.log_index for completion in client.execute_commands(make_deposits(100))]
            assert [command.log_index for command in itertools.islice(subscription, 100)] == expected_indexes
            cluster.stop_nodes([replica_id])
            cluster.start_nodes([replica_id])
            cluster.wait_until_recovered()
        assert subscription.last_error


def test_command_for_a_stopped_cluster_is_refused(start_cluster):
    cluster = start_cluster()
    with open_client(cluster) as client:
        Ledger(client).deposit(1, 1)
        cluster.kill_nodes()
        with pytest.raises(RefusedError, match="status=not_leader"):
            client.execute_command(b"a", timeout_s=0.2)


def test_overwritten_index_raises_with_the_first_available_one(start_cluster):
    cluster = start_cluster(segment_count=4)
    command_indexes = []

    def write_until_overwritten():
        command_indexes.extend(reply.log_index for reply in client.execute_commands(make_deposits(2000, bytes(472))))
        try:
            next(Subscription(cluster.config_path))
        except NotRetainedError as error:
            return error

    with open_client(cluster) as client:
        error = wait_until(write_until_overwritten)
    assert error.index == 1 < error.first_available_index
    index = error.first_available_index
    while True:
        try:
            with Subscription(cluster.config_path, index) as subscription:
                # A segment can start with an entry that is not a command.
                assert next(subscription).log_index == min(each for each in command_indexes if each >= index)
                return
        except NotRetainedError as later_error:  # An idle cluster also appends entries, which may recycle a segment.
            assert later_error.first_available_index > index
            index = later_error.first_available_index


def test_idle_session_outlives_the_session_timeout(start_cluster):
    cluster = start_cluster(session_timeout_ms=2000)
    with open_client(cluster) as client:
        Ledger(client).deposit(1, 1)
        time.sleep(3)
        last_index = Ledger(client).deposit(1, 1).log_index
    first, second = Subscription(cluster.config_path, 1, last_index)
    assert first.session_id == second.session_id


def test_close_frees_the_session(start_cluster):
    cluster = start_cluster(max_sessions=1)
    with open_client(cluster) as first, open_client(cluster) as second:
        first.execute_command(b"a")
        [refusal] = second.execute_commands([b"b"])
        assert (refusal.status, refusal.reason) == (Status.BUSY, Reason.SESSIONS_FULL)
        first.close()
        assert second.execute_command(b"b").status is Status.OK


def test_tls_carries_large_pipelines_and_enforces_roles(start_cluster):
    cluster = start_cluster(tls="true")
    commands = [bytes([number]) * 4096 for number in range(200)]
    with open_client(cluster) as client:
        completions = client.execute_commands(commands)
    accepted = [(completion.log_index, command) for completion, command in zip(completions, commands)
                if completion.status is not Status.BUSY]
    logged = Subscription(cluster.config_path, 1, accepted[-1][0])
    assert [(command.log_index, command.payload) for command in logged] == accepted

    with open_client(cluster, identity="subscriber") as client, pytest.raises(RefusedError, match="role"):
        client.execute_command(b"a")
    with pytest.raises(HandshakeError, match="role"):
        next(Subscription(cluster.config_path, identity="client"))


@pytest.mark.parametrize("killed_replica_ids, timeout_s", [((), TIMEOUT_S), ((1,), TIMEOUT_S), ((1, 3), 2)])
def test_rejected_certificate_is_permission_denied(start_cluster, tmp_path, killed_replica_ids, timeout_s):
    cluster = start_cluster(tls="true")
    run_flatlog("init", "--directory", tmp_path, "--replicas=1", "--base-port=0", "--set=tls=true")
    for suffix in ("pem", "key"):
        shutil.copy(tmp_path / f"tls/client.{suffix}", cluster.config_path.parent / "tls")
    for replica_id in killed_replica_ids:
        cluster.stop_nodes([replica_id])
    with open_client(cluster) as client:
        [refusal] = client.execute_commands([b"a"], timeout_s=timeout_s)
    assert (refusal.status, refusal.reason) == (Status.INVALID_REQUEST, Reason.PERMISSION_DENIED)
    assert "alert" in refusal.detail


def test_certificate_of_another_node_is_refused(start_cluster):
    config = load_config(start_cluster(tls="true").config_path)
    config = dataclasses.replace(config, replicas=(dataclasses.replace(config.replicas[0], id=2),))
    with pytest.raises(HandshakeError, match="CN=node-2, not .CN=node-1"):
        next(Subscription(config))


def test_wrong_cluster_id_is_reported(start_cluster):
    config = dataclasses.replace(load_config(start_cluster().config_path), cluster_id=1)
    with Client(config, timeout_s=TIMEOUT_S) as client, pytest.raises(RefusedError, match="reject.*cluster_id 1 "):
        client.execute_query(b"a")
