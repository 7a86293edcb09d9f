import json
import os
import signal
import sys

import pytest
from flatlog import BeyondLogError, Client, ConfigError, FlatlogError, Ledger, NotRetainedError
from flatlog.audit import Account, AuditSubscription, CommandEvent, ExpiryEvent, ListingTotal, OpenHold, list_ledger
from flatlog.ledger import Code, Operation, Request, encode_request
from local_cluster import EXECUTABLE, TIMEOUT_S, wait_until


def read_all_events(*arguments, **options):
    with AuditSubscription(*arguments, executable=EXECUTABLE, **options) as subscription:
        return list(subscription)


def test_results_expiries_and_listing_from_a_cluster_and_its_archive(start_cluster, tmp_path):
    cluster = start_cluster()
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = Ledger(client)
        results = [ledger.deposit(1, 100), ledger.hold(1, 2**100, 60, user_data=b"\xff"), ledger.hold(1, 8, 60),
                   ledger.hold(1, 9, 5, timeout_ms=1)]
        wait_until(lambda: ledger.get_balance(1).held == 60)
        last_index = client.execute_command(b"malformed").log_index

    events = read_all_events(cluster.config_path, 1, last_index)
    assert [type(event) for event in events] == [CommandEvent] * 4 + [ExpiryEvent, CommandEvent]
    assert [event.result for event in events[:4]] == results
    assert results[2].code is Code.INSUFFICIENT_FUNDS
    assert events[1].request == Request(Operation.HOLD, 1, 2**100, 60, user_data=b"\xff")
    assert (events[4].hold[:3], events[4].account) == ((9, 1, 5), Account(1, 40, 60))
    assert (events[5].request, events[5].result.code) == (None, Code.MALFORMED_REQUEST)

    account, hold, total = list_ledger(cluster.config_path, last_index, executable=EXECUTABLE)
    assert account == Account(1, 40, 60)
    assert isinstance(hold, OpenHold) and hold[:3] == (2**100, 1, 60)
    assert total == ListingTotal(last_index, events[5].timestamp_ns, 1, 1, 40, 60, total.checksum)

    cluster.run("archive", "--directory", tmp_path / "archive", "--to", last_index)
    assert read_all_events(None, archives=[tmp_path / "archive"]) == events
    with pytest.raises(BeyondLogError):
        read_all_events(cluster.config_path, last_index + 10**6)


def test_reader_resumes_through_a_wrapped_log_and_a_leader_kill(start_cluster):
    cluster = start_cluster()
    deposit = encode_request(Request(Operation.DEPOSIT, 1, amount=1, user_data=bytes(472)))
    balances = []
    next_index = 1
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        for round_number in range(20):
            with AuditSubscription(cluster.config_path, next_index, executable=EXECUTABLE) as subscription:
                if round_number == 10:
                    cluster.stop_nodes([cluster.wait_until_recovered()])
                client.execute_commands([deposit] * 1000)
                expected_count = Ledger(client).get_balance(1).available
                while len(balances) < expected_count:
                    events = subscription.read_events(TIMEOUT_S)
                    assert events
                    balances += [event.result.available for event in events]
                assert subscription.read_events(0) == []
                next_index = subscription.next_index
    assert balances == list(range(1, expected_count + 1))

    with pytest.raises(NotRetainedError) as error:
        read_all_events(cluster.config_path, 1, next_index - 1)
    assert 1 < error.value.first_available_index < next_index


def test_events_of_one_entry_are_returned_together(tmp_path):
    expiry = {"index": 5, "timestamp_ns": 1, "operation": "expiry", "account": 1, "hold_id": 7, "amount": 1,
              "deadline_ns": 1, "available": 1, "held": 0}
    lines = [expiry | {"last_of_index": True}, expiry | {"index": 6, "last_of_index": False}]
    executable = tmp_path / "flatlog"
    executable.write_text(f"#!{sys.executable}\nprint({chr(10).join(map(json.dumps, lines))!r})\n")
    executable.chmod(0o700)
    with AuditSubscription("cluster.toml", executable=executable) as subscription:
        assert [event.log_index for event in subscription.read_events()] == [5]
        with pytest.raises(FlatlogError, match="first_index=6"):
            subscription.read_events()


def test_failures_name_their_cause(tmp_path):
    with pytest.raises(ConfigError, match="executable"):
        AuditSubscription("cluster.toml", executable=tmp_path / "missing")
    with pytest.raises(FlatlogError, match="missing.toml"):
        read_all_events(tmp_path / "missing.toml")


def test_outcome_is_known_without_an_exit_status(start_cluster, tmp_path):
    cluster = start_cluster()
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        index = Ledger(client).deposit(1, 100).log_index
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert len(read_all_events(cluster.config_path, 1, index)) == 1
        assert len(list(list_ledger(cluster.config_path, index, executable=EXECUTABLE))) == 2
        with pytest.raises(BeyondLogError):
            read_all_events(cluster.config_path, 10**6, 10**6)
        with pytest.raises(FlatlogError, match="missing.toml"):
            list(list_ledger(tmp_path / "missing.toml", executable=EXECUTABLE))
        with pytest.raises(FlatlogError, match="did not complete"):
            list(AuditSubscription(cluster.config_path, 1, index, executable="false"))
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)


def test_dropped_subscription_ends_its_process(tmp_path):
    executable = tmp_path / "flatlog"
    executable.write_text(f"#!/bin/sh\nmkdir {tmp_path}/$$.pid\nexec sleep {TIMEOUT_S}\n")
    executable.chmod(0o700)
    subscription = AuditSubscription("cluster.toml", executable=executable)
    [path] = wait_until(lambda: list(tmp_path.glob("*.pid")))
    del subscription
    with pytest.raises(ProcessLookupError):
        os.kill(int(path.stem), 0)


def test_parent_and_forked_child_each_read_every_event(start_cluster):
    cluster = start_cluster()

    def read_until_deposit(subscription, index):
        indexes = []
        while index not in indexes:
            events = subscription.read_events(TIMEOUT_S)
            assert events
            indexes += [event.log_index for event in events]
        return indexes

    with (Client(cluster.config_path, timeout_s=TIMEOUT_S) as client,
          AuditSubscription(cluster.config_path, executable=EXECUTABLE) as subscription):
        read_until_deposit(subscription, Ledger(client).deposit(1, 1).log_index)
        indexes = [Ledger(client).deposit(1, 1).log_index for _ in range(5)]
        if (child_id := os.fork()) == 0:
            exit_status = 1
            try:
                with subscription:
                    exit_status = int(read_until_deposit(subscription, indexes[-1]) != indexes)
            finally:
                os._exit(exit_status)
        assert os.waitpid(child_id, 0)[1] == 0
        indexes.append(Ledger(client).deposit(1, 1).log_index)
        assert read_until_deposit(subscription, indexes[-1]) == indexes
