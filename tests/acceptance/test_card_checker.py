"""The checker detects wrong results of card commands, and wrong output of the audit."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from audit_checker import JsonObject, parse_lines
from campaign import RunOptions, record_run
from card_model import CARD_RESULT, CardOperation, CardRequest, Flag, encode_card_request
from checker import Checker
from history import Attempt, History, load_history
from ledger_model import Code
from local_cluster import EXECUTABLE
from wire import EntryType, RequestType, Status


@pytest.fixture(scope="module")
def history_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    options = RunOptions(EXECUTABLE, fault_count=1, rate_per_s=1000, fault_names=["outlast_retention"])
    return record_run(options, tmp_path_factory.mktemp("history"), seed=5)


def find_card_commands(history: History) -> list[Attempt]:
    """Returns the acknowledged attempts, one for each index, in log order."""
    attempts = {
        each.reply.log_index: each for each in history.attempts
        if each.request_type == RequestType.COMMAND and each.reply and each.reply.status == Status.OK
        and len(each.reply.payload) == CARD_RESULT.size
    }
    return [attempts[index] for index in sorted(attempts)]


def encode_lines(lines: list[JsonObject]) -> bytes:
    return "\n".join(map(json.dumps, lines)).encode()


def change_hold_remaining(history: History) -> None:
    attempt = find_card_commands(history)[-1]
    assert attempt.reply
    *fields, hold_remaining, original_index = CARD_RESULT.unpack(attempt.reply.payload)
    attempt.reply = attempt.reply._replace(payload=CARD_RESULT.pack(*fields, hold_remaining + 1, original_index))


def apply_posts(history: History, *flags_in_order: int) -> None:
    for attempt, flags in zip(find_card_commands(history), flags_in_order):
        assert attempt.reply
        attempt.payload = encode_card_request(CardRequest(CardOperation.POST, flags, message_id=1))
        attempt.reply = attempt.reply._replace(payload=bytes(CARD_RESULT.size))
        # A repeated datagram's reply would still have the original result.
        for each in history.attempts:
            each.ignored_replies = tuple(
                copy for copy in each.ignored_replies if copy[0].log_index != attempt.reply.log_index)


def apply_post_twice(history: History) -> None:
    apply_posts(history, 0, Flag.FORCE)


def apply_post_after_reversal(history: History) -> None:
    apply_posts(history, Flag.REVERSE, 0)


def apply_forced_post_twice_around_reversal(history: History) -> None:
    apply_posts(history, Flag.FORCE, Flag.REVERSE, Flag.FORCE)


def credit_no_counterparty(history: History) -> None:
    account, *lines = parse_lines(history.listings[-1])
    history.listings[-1] = encode_lines([account | {"available": int(account["available"]) - 1}, *lines])


def omit_listed_hold(history: History) -> None:
    lines = parse_lines(history.listings[-1])
    lines.remove(next(each for each in lines if each["type"] == "hold"))
    history.listings[-1] = encode_lines(lines)


def fail_final_listing(history: History) -> None:
    history.is_final_listing_missing = True


def omit_audited_command(history: History) -> None:
    indexes, output = history.result_tails[-1]
    history.result_tails[-1] = indexes, encode_lines([each for each in parse_lines(output) if "result" not in each])


def change_audited_amount(history: History) -> None:
    indexes, output = history.result_tails[-1]
    history.result_tails[-1] = indexes, encode_lines([each | {"applied_amount": 1} for each in parse_lines(output)])


@pytest.mark.parametrize(
    ("plant_violation", "expected_rule"),
    [
        (change_hold_remaining, "wrong_result"),
        (apply_post_twice, "id_applied_twice"),
        (apply_post_after_reversal, "id_applied_twice"),
        (apply_forced_post_twice_around_reversal, "id_applied_twice"),
        (credit_no_counterparty, "nonzero_sum"),
        (omit_listed_hold, "wrong_listing"),
        (fail_final_listing, "no_recovery"),
        (omit_audited_command, "wrong_audit_event"),
        (change_audited_amount, "wrong_audit_event"),
    ],
)
def test_checker_rejects_mutated_history(
    history_path: Path, plant_violation: Callable[[History], None], expected_rule: str
) -> None:
    history = load_history(history_path)
    plant_violation(history)
    assert expected_rule in {rule for rule, _ in Checker(history).find_violations()}


@pytest.mark.parametrize("trigger", ["none", "lost_reversal_reply", "declined_forced_post"])
def test_first_forced_post_may_follow_a_reversal(history_path: Path, trigger: str) -> None:
    history = load_history(history_path)
    apply_posts(history, 0, Flag.REVERSE, Flag.FORCE, Flag.FORCE | Flag.REVERSE)
    _, reversal, forced_post, *_ = find_card_commands(history)
    assert reversal.reply and forced_post.reply
    reversal_index = reversal.reply.log_index
    if trigger == "declined_forced_post":
        result = CARD_RESULT.pack(Code.UNKNOWN_ACCOUNT, *[0] * 6, forced_post.reply.log_index)
        forced_post.reply = forced_post.reply._replace(payload=result)
    checker = Checker(history)
    assert list(checker.merge_streams()) == []
    if trigger == "lost_reversal_reply":
        checker.acknowledged = [each for each in checker.acknowledged if each[1].log_index != reversal_index]
        checker.log[reversal_index - 1] = checker.log[reversal_index - 1]._replace(payload=reversal.payload)
    assert list(checker.check_message_ids()) == []


@pytest.mark.parametrize("last_flags", [0, Flag.FORCE, Flag.REVERSE])
@pytest.mark.parametrize("code", [Code.OK, Code.UNKNOWN_ACCOUNT, Code.ID_CONFLICT])
def test_only_its_reversal_may_follow_the_first_forced_post(history_path: Path, code: Code, last_flags: int) -> None:
    history = load_history(history_path)
    apply_posts(history, 0, Flag.REVERSE, Flag.FORCE, last_flags)
    forced_post = find_card_commands(history)[2]
    assert forced_post.reply
    original_index = 0 if code == Code.ID_CONFLICT else forced_post.reply.log_index
    forced_post.reply = forced_post.reply._replace(payload=CARD_RESULT.pack(code, *[0] * 6, original_index))
    checker = Checker(history)
    assert list(checker.merge_streams()) == []
    assert {rule for rule, _ in checker.check_message_ids()} == {"id_applied_twice"}


def test_unchanged_history_is_valid_and_fills_the_card_table(history_path: Path) -> None:
    checker = Checker(load_history(history_path))
    assert list(checker.find_violations()) == []
    assert {"OK", "REVERSED", "ROW_PROCESSED", "IDS_FULL"} <= set(checker.card_result_counts)
    version_entry = next(entry for entry in checker.log if entry.entry_type == EntryType.SETTINGS)
    assert version_entry.sequence != 0, "it has the fingerprint's secret"
