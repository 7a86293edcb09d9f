"""Ledger ids and results."""

import copy
import ctypes
import os
import time
from unittest.mock import Mock

import pytest

from flatlog import Client, Completion, Ledger, OutcomeUnknownError, Status, ledger
from flatlog.ledger import (
    Code, Operation, Request, Result, decode_request, encode_request, generate_id, is_time_ordered, was_applied,
)


def test_only_an_ok_result_is_true():
    assert [code for code in Code if Result(code, 1, 1, 1)] == [Code.OK]


def test_ids_increase_although_the_clock_steps_back(monkeypatch):
    first_id = generate_id()
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    assert first_id < generate_id() < generate_id()
    assert is_time_ordered(generate_id()) and not is_time_ordered(7) and not is_time_ordered(first_id % 2**64)


def test_deposit_with_unknown_outcome_reports_its_generated_id():
    client = Mock()
    client.execute_command.side_effect = OutcomeUnknownError(Completion(Status.OUTCOME_UNKNOWN))
    with pytest.raises(OutcomeUnknownError) as error:
        Ledger(client).deposit(1, 5)
    assert is_time_ordered(error.value.deposit_id)
    assert decode_request(client.execute_command.call_args.args[0]).hold_id == error.value.deposit_id


def test_declined_deposit_is_not_sent_again_without_its_id():
    client = Mock()
    client.execute_command.return_value = Completion(Status.OK, result=bytes([Code.MALFORMED_REQUEST]) + bytes(16))
    assert Ledger(client).deposit(1, 5).code is Code.MALFORMED_REQUEST
    assert client.execute_command.call_count == 1


@pytest.mark.parametrize("keeps_process_id", [False, True])
@pytest.mark.parametrize("fork", [os.fork, ctypes.PyDLL(None).fork, ctypes.PyDLL(None)._Fork])
def test_forked_child_has_another_source(fork, keeps_process_id, monkeypatch):
    if keeps_process_id:  # As in a new PID namespace.
        monkeypatch.setattr(os, "getpid", lambda: 1)
    parent_id = generate_id()
    if (child_pid := fork()) == 0:
        os._exit(generate_id() % 2**64 == parent_id % 2**64)
    assert os.waitpid(child_pid, 0)[1] == 0


def test_copies_of_a_resumed_process_image_generate_different_ids(monkeypatch):
    generate_id()
    saved_generator, resumption_ns = ledger._ID_GENERATOR, time.time_ns() + 60 * 10**9
    monkeypatch.setattr(time, "time_ns", lambda: resumption_ns)
    generated_ids = set()
    for _ in range(2):
        monkeypatch.setattr(ledger, "_ID_GENERATOR", copy.copy(saved_generator))
        generated_ids.add(generate_id())
    assert len(generated_ids) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="copies of a process image whose clocks do not step share the source of their ids")
def test_copies_of_a_process_image_generate_different_ids(monkeypatch):
    generate_id()
    saved_generator, now_ns = ledger._ID_GENERATOR, time.time_ns()
    monkeypatch.setattr(time, "time_ns", lambda: now_ns)  # A virtual machine's snapshot includes its clocks.
    monkeypatch.setattr(time, "monotonic_ns", lambda: now_ns - saved_generator._clock_offset_ns)
    generated_ids = set()
    for _ in range(2):
        monkeypatch.setattr(ledger, "_ID_GENERATOR", copy.copy(saved_generator))
        generated_ids.add(generate_id())
    assert len(generated_ids) == 2


@pytest.mark.parametrize("second_amount", [5, 7])
def test_copies_of_a_process_image_with_equal_clocks_both_deposit(start_cluster, monkeypatch, second_amount):
    with Client(start_cluster().config_path) as client:
        generate_id()
        saved_generator, now_ns = ledger._ID_GENERATOR, time.time_ns()
        monkeypatch.setattr(time, "time_ns", lambda: now_ns)  # A virtual machine's snapshot includes its clock.
        monkeypatch.setattr(ledger._IdGenerator, "may_be_copied", lambda self: False)
        for amount in (5, second_amount):
            monkeypatch.setattr(ledger, "_ID_GENERATOR", copy.copy(saved_generator))
            assert Ledger(client).deposit(1, amount)
        assert Ledger(client).get_balance(1).available == 5 + second_amount


def test_first_attempt_is_never_a_repeat():
    assert was_applied(Operation.HOLD, Code.DUPLICATE_HOLD)
    assert was_applied(Operation.HOLD, Code.OK, is_first_attempt=True)
    assert not was_applied(Operation.HOLD, Code.DUPLICATE_HOLD, is_first_attempt=True)


@pytest.mark.parametrize("operation", [Operation.HOLD, Operation.RELEASE, Operation.SETTLE])
def test_hold_id_must_not_be_zero(operation):
    with pytest.raises(ValueError, match="hold_id=0"):
        encode_request(Request(operation, account_id=1, amount=100))


def test_only_commands_that_version_1_could_repeat_have_the_flag():
    ordered_id = generate_id()
    cases = [
        (Operation.DEPOSIT, 0, 0), (Operation.DEPOSIT, 7, 1), (Operation.HOLD, 7, 0), (Operation.HOLD, ordered_id, 1),
        (Operation.SETTLE, ordered_id, 1), (Operation.GET_HOLD, ordered_id, 0),
    ]
    for operation, hold_id, expected_flags in cases:
        request = Request(operation, hold_id=hold_id)
        assert encode_request(request)[1] == expected_flags
        assert decode_request(encode_request(request)) == request


def test_restarted_gateway_credits_each_refund_once(start_cluster):
    cluster = start_cluster()
    refund_ids = [generate_id() for _ in range(20)] + [7]
    for expected_code in (Code.OK, Code.DUPLICATE_DEPOSIT):
        with Client(cluster.config_path) as client:
            ledger = Ledger(client)
            assert {ledger.deposit(1, 10, deposit_id=refund_id).code for refund_id in refund_ids} == {expected_code}
            assert was_applied(Operation.DEPOSIT, expected_code)
            assert ledger.get_balance(1).available == 210
    with Client(cluster.config_path) as client:
        ledger, hold_id = Ledger(client), generate_id()
        assert ledger.hold(1, hold_id, 100)
        assert ledger.release(hold_id, amount=30).code is Code.HOLD_MISMATCH
        assert ledger.settle(hold_id, 30, account_id=2).code is Code.HOLD_MISMATCH
