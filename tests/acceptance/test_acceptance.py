"""A short fault campaign on real processes, and proof that the checker detects each kind of violation."""

import struct
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import pytest
import xxhash

from campaign import RunOptions, record_run
from checker import ARCHIVE_HEADER, Checker
from history import Attempt, History, Subscription, load_history
from ledger_model import Operation, encode_operation
from local_cluster import EXECUTABLE
from wire import ENTRY_HEADER, Entry, EntryType, RequestType, Status

RATE_PER_S = 1000
# A change to this list changes which faults each seed draws. Give a new kind its own case.
SAMPLED_FAULT_NAMES = [
    "kill_minority", "kill_all", "terminate", "outlast_retention", "pause", "partition", "isolate_paused_leader",
    "lossy_network", "slow_disk", "disk_error", "wipe", "corrupt_segments", "corrupt_snapshots", "corrupt_metadata",
    "roll_back", "roll_back_and_reboot", "reboot", "reboot_all_with_old_and_empty_disk", "forget_in_stale_majority",
    "transfer", "replace_member",
]


def find_rules(history: History) -> set[str]:
    return {rule for rule, _ in Checker(history).find_violations()}


@pytest.mark.parametrize(
    ("seed", "fault_names", "fault_count"),
    [(1, SAMPLED_FAULT_NAMES, 10), (2, SAMPLED_FAULT_NAMES, 10), (3, ["fail_new_leader", "kill_during_catch_up"], 4),
     (4, ["drain", "revoke", "switch_site"], 3), (6, ["drain", "replace", "revoke"], 3)],
    ids=["plaintext", "tls", "new_leader_and_catch_up", "switch_site", "replace"],
)
def test_promises_hold_under_faults(tmp_path: Path, seed: int, fault_names: list[str], fault_count: int) -> None:
    options = RunOptions(EXECUTABLE, fault_count=fault_count, rate_per_s=RATE_PER_S, fault_names=fault_names)
    checker = Checker(load_history(record_run(options, tmp_path, seed)))
    assert list(checker.find_violations()) == []
    assert len(checker.acknowledged) > 500
    assert {attempt.request_number > 0 for attempt, _ in checker.acknowledged} == {False, True}
    assert checker.log[-1].term > checker.log[0].term
    if "switch_site" in fault_names:
        assert all("is verified" in (tmp_path / f"node-{node_id}.log").read_text() for node_id in (6, 7, 8))


def test_promises_hold_with_sites_and_fast_handovers(tmp_path: Path) -> None:
    options = RunOptions(EXECUTABLE, fault_count=4, rate_per_s=RATE_PER_S, has_sites=True,
                         settings={"handover_timeout_us": 20_000}, fault_names=["lose_site", "force_handovers"])
    checker = Checker(load_history(record_run(options, tmp_path, seed=4)))
    assert list(checker.find_violations()) == []
    assert len(checker.acknowledged) > 500
    assert any("takes over from replica" in path.read_text() for path in tmp_path.glob("node-*.log"))


@pytest.fixture(scope="module")
def history_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    options = RunOptions(EXECUTABLE, fault_count=0, rate_per_s=RATE_PER_S)
    return record_run(options, tmp_path_factory.mktemp("history"), seed=1)


class HistoryMutator:
    """Each public method plants one violation in a valid history."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.checker = Checker(history)
        assert list(self.checker.find_violations()) == []
        self.log = self.checker.log
        self.entry, (self.command,) = list(self._find_commands())[-2]
        # Not from checker.acknowledged, which has a copy of the attempt for each ignored reply.
        self.queries = [
            (each, each.reply) for each in history.attempts
            if each.request_type == RequestType.QUERY and each.reply and each.reply.status == Status.OK
        ]
        self.query, _ = self.queries[-1]

    def _find_commands(self) -> Iterator[tuple[Entry, list[Attempt]]]:
        """Yields the commands that were acknowledged at their only attempt."""
        for entry, attempts in self.checker.get_commands():
            if len(attempts) == 1 and attempts[0].reply and attempts[0].reply.status == Status.OK:
                yield entry, attempts

    def _change_reply(self, attempt: Attempt, **fields: object) -> None:
        assert attempt.reply
        attempt.reply = attempt.reply._replace(**fields)  # type: ignore[arg-type]

    def _encode_log(self, log: list[Entry]) -> list[bytes]:
        frames, checksum = [], 0
        for index, entry in enumerate(log, 1):
            header = ENTRY_HEADER.pack(0, index, *entry[2:-1])[8:]
            checksum = xxhash.xxh3_64_intdigest(header, checksum)
            frames.append(struct.pack("<Q", checksum) + header + entry.payload + bytes(-len(entry.payload) % 8))
        return frames

    def _replace_log(self, log: list[Entry]) -> list[bytes]:
        """Makes all nodes agree on `log`, with valid checksums. Returns its frames."""
        frames = self._encode_log(log)
        self.history.subscriptions = []
        self.history.final_subscriptions = [Subscription(each, 1, frames) for each in self.history.final_node_ids]
        return frames

    def _change_entry(self, **fields: object) -> list[Entry]:
        changed = self.entry._replace(**fields)  # type: ignore[arg-type]
        return [changed if entry is self.entry else entry for entry in self.log]

    def replace_acknowledged_entry(self) -> None:
        self._replace_log(self._change_entry(entry_type=EntryType.NO_OP, session_id=0))

    def truncate_log(self) -> None:
        self._replace_log(self.log[: self.entry.log_index - 1])

    def fork_one_replica(self) -> None:
        self.history.subscriptions.append(Subscription(1, 1, self._encode_log(self._change_entry(sequence=0))))

    def skip_entry(self) -> None:
        del self._replace_log(self.log)[10]

    def repeat_frame(self) -> None:
        frames = self._replace_log(self.log)
        frames.insert(10, frames[10])

    def omit_first_entry(self) -> None:
        frames = self._replace_log(self.log)
        self.history.final_subscriptions = [Subscription(1, 2, frames[1:])]

    def corrupt_payload(self) -> None:
        self._replace_log(self._change_entry(payload=self.entry.payload[:-1] + bytes([self.entry.payload[-1] ^ 1])))

    def reverse_time(self) -> None:
        self._replace_log(self._change_entry(timestamp_ns=1))

    def leave_node_behind(self) -> None:
        self.history.final_subscriptions = [each for each in self.history.final_subscriptions if each.node_id != 2]

    def apply_twice(self) -> None:
        self._replace_log([*self.log, self.entry._replace(timestamp_ns=self.log[-1].timestamp_ns)])

    def exceed_window(self) -> None:
        self._replace_log(self._change_entry(sequence=self.entry.sequence + 1000, mark_distance=64))

    def grant_session_twice(self) -> None:
        registrations = [each for each in self.history.attempts if each.request_type == RequestType.REGISTER_SESSION]
        self.history.attempts += registrations

    def remove_request(self) -> None:
        self.history.attempts.remove(self.command)

    def refuse_applied_command(self) -> None:
        self._change_reply(self.command, status=Status.BUSY, reason=1)

    def refuse_copy_of_applied_command(self) -> None:
        assert self.command.reply
        self.command.request_number = 1
        self.command.ignored_replies = ((self.command.reply._replace(status=Status.NOT_LEADER), 0),)

    def discard_unfinished_result(self) -> None:
        self.command.request_number, self.command.reply_time_ns = 1, self.command.send_time_ns
        self._change_reply(self.command, status=Status.RESULT_DISCARDED)

    def change_result_of_copy(self) -> None:
        assert self.command.reply
        self.command.ignored_replies = ((self.command.reply._replace(payload=b"\x01" * 17), 2**63),)

    def apply_id_twice(self) -> None:
        for _, (attempt,) in list(self._find_commands())[:2]:
            attempt.payload = encode_operation(Operation.DEPOSIT, hold_id=1, flags=1)
            self._change_reply(attempt, payload=bytes(17))

    def step_log_time(self) -> None:
        later_entries = self.log[self.entry.log_index - 1 :]
        stepped_entries = [entry._replace(timestamp_ns=entry.timestamp_ns + 600 * 10**9) for entry in later_entries]
        self._replace_log(self.log[: self.entry.log_index - 1] + stepped_entries)

    def repeat_packet_number(self) -> None:
        self.history.invalid_packets.append("channel_id=1 packet_number=1 names two different packets")

    def change_result(self) -> None:
        self._change_reply(self.command, payload=b"\x01" * 17)

    def answer_duplicate_at_other_index(self) -> None:
        self.history.attempts.append(replace(self.command))
        self._change_reply(self.history.attempts[-1], log_index=self.entry.log_index - 1)

    def change_read_result(self) -> None:
        self._change_reply(self.query, payload=b"\x01" * 17)

    def delay_old_read(self) -> None:
        """The result is right for its index, but the query was sent after later commands were answered."""
        acknowledged = self.checker.acknowledged
        old_query, _ = min(self.queries, key=lambda query: query[1].log_index)
        old_query.send_time_ns = old_query.reply_time_ns = max(each.reply_time_ns for each, _ in acknowledged) + 1

    def delay_command(self) -> None:
        self.command.send_time_ns = self.command.reply_time_ns = self.history.attempts[-1].send_time_ns + 10**12

    def reverse_send_order(self) -> None:
        self.history.attempts.reverse()

    def reverse_datagram_order(self) -> None:
        attempts = self.history.attempts
        datagram_attempts = [each for each in attempts if each.request_number]
        self.history.attempts = [each for each in attempts if not each.request_number] + datagram_attempts[::-1]

    def drop_reply(self) -> None:
        self.command.reply = None

    def repeat_reply(self) -> None:
        self.history.unsolicited_replies.append(self.checker.acknowledged[0][1])

    def omit_busy_reason(self) -> None:
        self._change_reply(self.query, status=Status.BUSY)

    def omit_stream_reason(self) -> None:
        self.history.subscriptions[0].error_reason = 99

    def elect_two_leaders(self) -> None:
        self.history.statuses += [self.history.statuses[-1]._replace(node_id=each, is_leader=True) for each in (1, 2)]

    def change_state(self) -> None:
        self.history.statuses.append(self.history.statuses[-1]._replace(result_checksum=1))

    def count_allocation(self) -> None:
        self.history.statuses.append(self.history.statuses[-1]._replace(hot_path_allocations=1))


@pytest.mark.parametrize(
    ("plant_violation", "expected_rule"),
    [
        (HistoryMutator.replace_acknowledged_entry, "lost_command"),
        (HistoryMutator.truncate_log, "lost_command"),
        (HistoryMutator.fork_one_replica, "divergence"),
        (HistoryMutator.skip_entry, "stream_order"),
        (HistoryMutator.repeat_frame, "stream_order"),
        (HistoryMutator.omit_first_entry, "log_gap"),
        (HistoryMutator.corrupt_payload, "broken_chain"),
        (HistoryMutator.reverse_time, "log_regression"),
        (HistoryMutator.leave_node_behind, "no_recovery"),
        (HistoryMutator.apply_twice, "applied_twice"),
        (HistoryMutator.exceed_window, "outside_window"),
        (HistoryMutator.grant_session_twice, "session_reused"),
        (HistoryMutator.remove_request, "phantom_command"),
        (HistoryMutator.refuse_applied_command, "refused_but_applied"),
        (HistoryMutator.refuse_copy_of_applied_command, "refused_but_applied"),
        (HistoryMutator.discard_unfinished_result, "early_discard"),
        (HistoryMutator.change_result_of_copy, "wrong_result"),
        (HistoryMutator.apply_id_twice, "id_applied_twice"),
        (HistoryMutator.step_log_time, "log_time_drift"),
        (HistoryMutator.repeat_packet_number, "invalid_packet"),
        (HistoryMutator.change_result, "wrong_result"),
        (HistoryMutator.answer_duplicate_at_other_index, "lost_command"),
        (HistoryMutator.change_read_result, "wrong_read"),
        (HistoryMutator.delay_old_read, "stale_read"),
        (HistoryMutator.delay_command, "real_time_order"),
        (HistoryMutator.reverse_send_order, "send_order"),
        (HistoryMutator.reverse_datagram_order, "send_order"),
        (HistoryMutator.drop_reply, "unanswered_request"),
        (HistoryMutator.repeat_reply, "unsolicited_reply"),
        (HistoryMutator.omit_busy_reason, "untyped_refusal"),
        (HistoryMutator.omit_stream_reason, "untyped_refusal"),
        (HistoryMutator.elect_two_leaders, "two_leaders"),
        (HistoryMutator.change_state, "state_divergence"),
        (HistoryMutator.count_allocation, "hot_path_allocation"),
    ],
)
def test_checker_rejects_mutated_history(
    history_path: Path, plant_violation: Callable[[HistoryMutator], None], expected_rule: str
) -> None:
    mutator = HistoryMutator(load_history(history_path))
    plant_violation(mutator)
    assert expected_rule in find_rules(mutator.history)


@pytest.fixture(scope="module")
def product_history_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    fault_names = ["kill_minority", "slow_disk", "roll_back_and_reboot"]
    options = RunOptions(EXECUTABLE, 3, RATE_PER_S, fault_names=fault_names, has_product_clients=True)
    return record_run(options, tmp_path_factory.mktemp("product_history"), seed=1)


class ProductHistoryMutator(HistoryMutator):
    """Plants violations in the records of the product's library and archiver."""

    def __init__(self, history: History) -> None:
        super().__init__(history)
        self.entry, (copy,) = next(each for each in self._find_commands() if each[1][0].connection_id < 0)
        self.command = next(call for call in history.library_calls if call.payload == copy.payload)

    def _replace_archive(self, frames: list[bytes], gap_indexes: tuple[int, ...] = ()) -> None:
        content = b"".join(frames)
        self.history.archive_files = {"1.entries": ARCHIVE_HEADER.pack(len(content)) + content}
        self.history.archive_files |= {f"{index}.gap": ARCHIVE_HEADER.pack(0) for index in gap_indexes}

    def resend_under_new_number(self) -> None:
        repeat = self.entry._replace(sequence=2**32, term=self.log[-1].term, timestamp_ns=self.log[-1].timestamp_ns)
        self._replace_log([*self.log, repeat])

    def refuse_while_idle(self) -> None:
        self.history.library_calls.append(replace(self.command, payload=b"", send_time_ns=2**63, reply_time_ns=2**63))
        self._change_reply(self.history.library_calls[-1], status=Status.BUSY, reason=5)

    def stop_archiver(self) -> None:
        self.history.archiver_failures.append("exit status 1")

    def truncate_archive(self) -> None:
        self._replace_archive(self._encode_log(self.log)[:10])

    def fork_archive(self) -> None:
        self._replace_archive(self._encode_log(self._change_entry(sequence=0)))

    def omit_gap_file(self) -> None:
        self._replace_archive(self._encode_log(self.log)[10:], gap_indexes=(1,))
        assert find_rules(self.history) == set()
        self._replace_archive(self._encode_log(self.log)[10:])

    def add_gap_file(self) -> None:
        self._replace_archive(self._encode_log(self.log), gap_indexes=(10,))


@pytest.mark.parametrize(
    ("plant_violation", "expected_rule"),
    [
        (ProductHistoryMutator.refuse_applied_command, "refused_but_applied"),
        (ProductHistoryMutator.replace_acknowledged_entry, "lost_command"),
        (ProductHistoryMutator.change_result, "wrong_result"),
        (ProductHistoryMutator.drop_reply, "unanswered_request"),
        (ProductHistoryMutator.resend_under_new_number, "applied_twice"),
        (ProductHistoryMutator.refuse_while_idle, "refused_while_idle"),
        (ProductHistoryMutator.stop_archiver, "archiver_failure"),
        (ProductHistoryMutator.truncate_archive, "archiver_failure"),
        (ProductHistoryMutator.fork_archive, "archive_divergence"),
        (ProductHistoryMutator.omit_gap_file, "wrong_archive_gap"),
        (ProductHistoryMutator.add_gap_file, "wrong_archive_gap"),
    ],
)
def test_checker_rejects_mutated_product_history(
    product_history_path: Path, plant_violation: Callable[[ProductHistoryMutator], None], expected_rule: str
) -> None:
    mutator = ProductHistoryMutator(load_history(product_history_path))
    plant_violation(mutator)
    assert expected_rule in find_rules(mutator.history)
