"""Checks a recorded history against the promises of docs/reference/guarantees.md. The exit status is 1 after a
violation.

The committed log is the candidate linearization: each result must equal the model's at the reply's index, and the
order of the indexes must agree with real time.
"""

import argparse
import bisect
import itertools
import json
import struct
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import xxhash

from audit_checker import AuditChecker
from card_model import CARD_RESULT, IS_REPEAT, CardModel, CardOperation, Flag, decode_card_request, is_forced_post
from history import Attempt, History, load_history
from ledger_model import REQUEST, Code, Operation
from wire import (
    ENTRY_HEADER, MAX_WINDOW_SIZE, Entry, EntryType, Reply, RequestType, Status, decode_entry, split_entries,
)

CLEARING_ROLE_BIT = 2
LAG_RECORD_KIND = 18  # The mark_distance of the no-op whose sequence is the lag in nanoseconds.

Violations = Iterator[tuple[str, str]]  # The name of a rule, and a description.

VALID_REASONS = {Status.BUSY: range(1, 7), Status.INVALID_REQUEST: range(16, 28)}
VALID_STREAM_REASONS = range(8)
REFUSALS = set(Status) - {Status.OK, Status.OUTCOME_UNKNOWN}
# The difference between log time and a wall clock at which a replica warns, and the largest rate correction.
MAX_LOG_TIME_DRIFT_NS = 5_000_000_000
MAX_LOG_TIME_SLEW = 0.0005
ARCHIVE_HEADER = struct.Struct("<112xQ16x")  # synced_size_bytes.


def describe_attempt(attempt: Attempt) -> str:
    return (
        f"{RequestType(attempt.request_type).name} session_id={attempt.session_id} sequence={attempt.sequence} "
        f"node_id={attempt.node_id} request_number={attempt.request_number} send_time_ns={attempt.send_time_ns} "
        f"reply={attempt.reply} ignored_replies={attempt.ignored_replies}"
    )


def iterate_replies(attempt: Attempt) -> Iterator[tuple[Attempt, Reply]]:
    """Yields each reply, with the attempt as a client that took this reply would have recorded it."""
    if attempt.reply:
        yield attempt, attempt.reply
    for reply, time_ns in attempt.ignored_replies:
        yield replace(attempt, reply=reply, reply_time_ns=time_ns), reply


def is_refused(attempt: Attempt) -> bool:
    """A late datagram gets result_discarded even if its first copy was applied. check_discards covers that reply."""
    refusals = REFUSALS - {Status.RESULT_DISCARDED} if attempt.request_number else REFUSALS
    return any(reply.status in refusals for _, reply in iterate_replies(attempt))


def is_refused_by_library(call: Attempt) -> bool:
    return call.reply_time_ns == call.send_time_ns


class Checker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.encoded_entries: dict[int, bytes] = {}
        self.log: list[Entry] = []  # The union of the streams, from index 1 to the first gap.
        self.attempts_by_command: dict[tuple[int, int], list[Attempt]] = defaultdict(list)
        self.acknowledged: list[tuple[Attempt, Reply]] = []
        for attempt in history.attempts:
            if attempt.request_type == RequestType.COMMAND:
                self.attempts_by_command[attempt.session_id, attempt.sequence].append(attempt)
            if attempt.request_type in (RequestType.COMMAND, RequestType.QUERY):
                self.acknowledged += [each for each in iterate_replies(attempt) if each[1].status == Status.OK]
        self.audit = AuditChecker(history)
        self.card_result_counts: Counter[str] = Counter()
        self.max_log_time_drift_ns = 0
        self.library_session_ids: set[int] = set()

    def find_violations(self) -> Violations:
        yield from self.merge_streams()
        yield from self.merge_library_calls()
        yield from self.check_library_refusals()
        yield from self.check_archive()
        yield from self.check_log_chain()
        yield from self.check_final_state()
        yield from self.check_sessions()
        yield from self.check_command_origins()
        yield from self.check_discards()
        yield from self.check_results()
        yield from self.check_ledger_ids()
        yield from self.check_message_ids()
        yield from self.audit.check_sums()
        yield from self.check_log_time()
        yield from self.check_real_time_order()
        yield from self.check_send_order()
        yield from self.check_replies()
        yield from self.check_statuses()

    def get_commands(self) -> Iterator[tuple[Entry, list[Attempt]]]:
        for entry in self.log:
            if entry.entry_type == EntryType.COMMAND:
                yield entry, self.attempts_by_command.get((entry.session_id, entry.sequence), [])

    def merge_streams(self) -> Violations:
        for subscription in self.history.subscriptions + self.history.final_subscriptions:
            source = f"node_id={subscription.node_id}"
            if subscription.error_reason not in VALID_STREAM_REASONS:
                yield "untyped_refusal", f"{source} ended a stream with reason={subscription.error_reason}"
            entries = itertools.chain.from_iterable(map(split_entries, subscription.frames))
            for expected_index, data in enumerate(entries, subscription.first_index):
                index = int.from_bytes(data[8:16], "little")
                if index != expected_index:
                    yield "stream_order", f"{source} sent index={index}, expected {expected_index}"
                    break
                if self.encoded_entries.setdefault(index, data) != data:
                    yield "divergence", f"{source} sent another entry at index={index}: {decode_entry(data)}"
        while data := self.encoded_entries.get(len(self.log) + 1, b""):
            self.log.append(decode_entry(data))
        if len(self.log) < len(self.encoded_entries):
            yield "log_gap", f"no node delivered index={len(self.log) + 1}"

    def merge_library_calls(self) -> Violations:
        """Finds each command's entry by its random user data, so that the other rules cover the library's calls."""
        entries_by_payload = defaultdict(list)
        for entry, _ in self.get_commands():
            entries_by_payload[entry.payload].append(entry)
        for call in self.history.library_calls:
            entries = entries_by_payload[call.payload]
            if len(entries) > 1:
                yield "applied_twice", f"{describe_attempt(call)} has indexes {[each.log_index for each in entries]}"
            for entry in entries:
                call = replace(call, session_id=entry.session_id, sequence=entry.sequence)
                self.attempts_by_command[entry.session_id, entry.sequence].append(call)
                self.library_session_ids.add(entry.session_id)
            if call.reply and call.reply.status == Status.OK:
                self.acknowledged.append((call, call.reply))

    def check_library_refusals(self) -> Violations:
        """The library's limits end when all of the session's requests are finished."""
        last_completion_time_ns = 0
        for call in self.history.library_calls:
            if not is_refused_by_library(call):
                last_completion_time_ns = max(last_completion_time_ns, call.reply_time_ns)
            elif call.send_time_ns > last_completion_time_ns:
                yield "refused_while_idle", f"{describe_attempt(call)} was refused with no unfinished request"

    def check_archive(self) -> Violations:
        """The archive equals the log, except for ranges whose first index names a .gap file."""
        for description in self.history.archiver_failures:
            yield "archiver_failure", description
        if self.history.archive_files is None:
            return
        files = sorted((int(Path(name).stem), name, data) for name, data in self.history.archive_files.items())
        reported_indexes = {index for index, name, _ in files if name.endswith(".gap")}
        gaps, next_index = [], 1
        for _, name, content in files:
            for data in split_entries(content[ARCHIVE_HEADER.size :][: ARCHIVE_HEADER.unpack_from(content)[0]]):
                index = decode_entry(data).log_index
                if index < next_index or data != self.encoded_entries.get(index):
                    yield "archive_divergence", f"{name} repeats index={index}, or differs from the log there"
                if index > next_index:
                    gaps.append(range(next_index, index))
                next_index = index + 1
        # Two adjacent gaps leave two files for one range.
        if not {gap.start for gap in gaps} <= reported_indexes <= set(itertools.chain(*gaps)):
            yield "wrong_archive_gap", f"the archive lacks {gaps}, and has .gap files for {sorted(reported_indexes)}"
        if next_index <= self.history.final_index:
            yield "archiver_failure", f"the archive ends before index={next_index}"

    def check_log_chain(self) -> Violations:
        for previous, entry in itertools.pairwise([decode_entry(bytes(ENTRY_HEADER.size)), *self.log]):
            header = self.encoded_entries[entry.log_index][8 : ENTRY_HEADER.size]
            checksum = xxhash.xxh3_64_intdigest(header, previous.checksum)
            payload_checksum = xxhash.xxh3_64_intdigest(entry.payload) & 0xFFFFFFFF
            if (checksum, payload_checksum) != (entry.checksum, entry.payload_checksum):
                yield "broken_chain", f"a checksum at index={entry.log_index} is wrong"
            if entry.term < previous.term or entry.timestamp_ns < previous.timestamp_ns:
                yield "log_regression", f"term or timestamp_ns decreases at index={entry.log_index}"

    def check_final_state(self) -> Violations:
        """The final entry's checksum covers the whole log, so a node that serves it has lost nothing."""
        if not self.history.final_index:
            yield "no_recovery", "the cluster acknowledged no command after the last fault"
        if self.history.is_final_listing_missing:
            yield "no_recovery", "`ledger list` did not succeed after the last fault"
        complete_node_ids = {
            subscription.node_id
            for subscription in self.history.final_subscriptions
            if subscription.frames
            and decode_entry(list(split_entries(subscription.frames[-1]))[-1]).log_index >= self.history.final_index
        }
        for node_id in set(self.history.final_node_ids) - complete_node_ids:
            yield "no_recovery", f"node_id={node_id} did not serve final_index={self.history.final_index}"

    def check_sessions(self) -> Violations:
        window_sizes = dict.fromkeys(self.library_session_ids, MAX_WINDOW_SIZE)
        for attempt in self.history.attempts:
            if attempt.request_type == RequestType.REGISTER_SESSION and attempt.reply and attempt.reply.payload:
                session_id, window_size = struct.unpack_from("<QQ", attempt.reply.payload)
                if session_id in window_sizes:
                    yield "session_reused", f"session_id={session_id} was granted twice"
                window_sizes[session_id] = window_size
        applied: set[tuple[int, int]] = set()
        marks: dict[int, int] = defaultdict(int)
        for entry in self.log:
            if entry.entry_type == EntryType.CLOSE_SESSION:
                window_sizes.pop(entry.session_id, None)
            if entry.entry_type != EntryType.COMMAND:
                continue
            key = (entry.session_id, entry.sequence)
            if key in applied:
                yield "applied_twice", f"(session_id, sequence)={key} is repeated at index={entry.log_index}"
            applied.add(key)
            mark = marks[entry.session_id] = max(marks[entry.session_id], entry.sequence - entry.mark_distance)
            if not mark <= entry.sequence < mark + window_sizes.get(entry.session_id, 0):
                yield "outside_window", f"(session_id, sequence)={key} at index={entry.log_index}, with mark={mark}"

    def check_command_origins(self) -> Violations:
        for entry, attempts in self.get_commands():
            matching_attempts = [attempt for attempt in attempts if attempt.payload == entry.payload]
            if not matching_attempts:
                yield "phantom_command", f"no client sent the command at index={entry.log_index}"
            elif all(map(is_refused, matching_attempts)):
                yield "refused_but_applied", f"index={entry.log_index}: {describe_attempt(matching_attempts[0])}"

    def check_discards(self) -> Violations:
        marks: dict[int, list[tuple[int, int]]] = defaultdict(list)  # By session: each new highest mark, and its time.
        for attempt in self.history.attempts:
            if not marks[attempt.session_id] or attempt.mark > marks[attempt.session_id][-1][0]:
                marks[attempt.session_id].append((attempt.mark, attempt.send_time_ns))
        for attempt, reply in itertools.chain.from_iterable(map(iterate_replies, self.history.attempts)):
            if reply.status == Status.RESULT_DISCARDED:
                send_times_ns = (time_ns for mark, time_ns in marks[attempt.session_id] if mark > attempt.sequence)
                if next(send_times_ns, 2**64) > attempt.reply_time_ns:
                    yield "early_discard", f"{describe_attempt(attempt)} arrived before a higher mark was sent"

    def check_results(self) -> Violations:
        replies_by_index = defaultdict(list)
        for attempt, reply in self.acknowledged:
            replies_by_index[reply.log_index].append((attempt, reply))
        model = CardModel()
        for entry in self.log:
            model.advance_time(entry.timestamp_ns)
            if entry.entry_type == EntryType.SETTINGS:
                model.apply_settings(entry.payload)
            if entry.entry_type == EntryType.NO_OP and entry.mark_distance == LAG_RECORD_KIND:
                model.apply_lag(entry.sequence)
            is_command = entry.entry_type == EntryType.COMMAND
            model.is_restricted = bool(entry.withheld_roles & CLEARING_ROLE_BIT)
            result = model.apply_command(entry.payload, entry.log_index) if is_command else None
            if result and len(result) == CARD_RESULT.size:
                self.card_result_counts[Code(result[0]).name] += 1
            yield from self.audit.check_entry(entry.log_index, model, result)
            for attempt, reply in replies_by_index.pop(entry.log_index, []):
                command = (attempt.session_id, attempt.sequence, attempt.payload)
                if attempt.request_type == RequestType.QUERY:
                    if reply.payload != (expected := model.execute_query(attempt.payload)):
                        yield "wrong_read", f"{describe_attempt(attempt)}, expected {expected!r}"
                elif command != (entry.session_id, entry.sequence, entry.payload):
                    yield "lost_command", f"{describe_attempt(attempt)}, but the log has {entry}"
                elif reply.payload != result:
                    yield "wrong_result", f"{describe_attempt(attempt)}, expected {result!r}"
        for attempt, _ in itertools.chain.from_iterable(replies_by_index.values()):
            yield "lost_command", f"{describe_attempt(attempt)}, but the log ends at index={len(self.log)}"

    def check_ledger_ids(self) -> Violations:
        """Uses no model: of the deposits, holds or settles with one id, at most one entry has the result `ok`."""
        indexes: dict[tuple[int, bytes], int] = {}
        for attempt, reply in self.acknowledged:
            operation, flags, _, _, id_bytes, _ = REQUEST.unpack_from(attempt.payload)
            # Version 1 ignores a deposit's id, and declines the flag.
            has_id = operation in (Operation.HOLD, Operation.SETTLE) or (operation == Operation.DEPOSIT and flags)
            if has_id and any(id_bytes) and reply.payload[0] == Code.OK:
                if (index := indexes.setdefault((operation, id_bytes), reply.log_index)) != reply.log_index:
                    yield "id_applied_twice", f"{describe_attempt(attempt)} repeats the id of index={index}"

    def check_message_ids(self) -> Violations:
        """Uses no model: a card hold or post takes effect at one index at most, and never after its reversal.

        The exceptions are the first forced post of an id after another kind of reversal, even one whose reply was lost,
        and then that post's forced reversal.
        """
        commands = {entry.log_index: (entry.payload, b"") for entry, _ in self.get_commands()}
        commands |= {reply.log_index: (attempt.payload, reply.payload) for attempt, reply in self.acknowledged
                     if attempt.request_type == RequestType.COMMAND}
        forced_keys: set[tuple[int, int, int]] = set()  # A forced post, or its reversal, has had a final result.
        exemptions: dict[tuple[int, int, int], set[int]] = defaultdict(set)  # Values of a forced post's flag `reverse`.
        indexes: dict[tuple[int, int, int], dict[int, int]] = defaultdict(dict)  # By message and flag `reverse`.
        for index, (payload, result) in sorted(commands.items()):
            message = decode_card_request(payload)
            if not message or message.operation not in (CardOperation.HOLD, CardOperation.POST):
                continue
            key = (message.flags & Flag.BATCH, message.origin_time_s, message.message_id)
            is_reversal = message.flags & Flag.REVERSE
            is_lost, original_index = not result, len(result) == CARD_RESULT.size and CARD_RESULT.unpack(result)[-1]
            is_applied = not is_lost and result[0] == Code.OK and not result[1] & IS_REPEAT
            is_forced = is_forced_post(message)
            is_exempt = is_forced and is_reversal in exemptions[key]
            if is_applied:
                earlier = indexes[key]
                if not is_exempt and (Flag.REVERSE in earlier or is_reversal in earlier):
                    yield "id_applied_twice", f"the message at index={index} follows indexes {list(earlier.values())}"
                earlier[is_reversal] = index
                exemptions[key].clear()
            if is_reversal and not is_forced and (is_applied or is_lost) and key not in forced_keys:
                exemptions[key].add(0)
            if is_exempt and not is_reversal and (is_applied or is_lost or original_index == index):
                exemptions[key].add(Flag.REVERSE)
            is_conflict = not is_lost and result[0] == Code.ID_CONFLICT and not is_reversal
            if is_forced and (is_applied or original_index or is_conflict):
                forced_keys.add(key)
                exemptions[key].discard(0)

    def check_log_time(self) -> Violations:
        """A command's timestamp is taken between its first attempt and its reply, which bounds the clocks' offset."""
        first_bounds: tuple[int, int, int] | None = None
        for entry, attempts in self.get_commands():
            if len(attempts) != 1 or not attempts[0].reply or attempts[0].reply.status != Status.OK:
                continue
            time_ns = attempts[0].send_time_ns
            low_ns, high_ns = entry.timestamp_ns - attempts[0].reply_time_ns, entry.timestamp_ns - time_ns
            first_time_ns, first_low_ns, first_high_ns = first_bounds = first_bounds or (time_ns, low_ns, high_ns)
            drift_ns = max(low_ns - first_high_ns, first_low_ns - high_ns)
            self.max_log_time_drift_ns = max(self.max_log_time_drift_ns, drift_ns)
            if drift_ns > MAX_LOG_TIME_DRIFT_NS + MAX_LOG_TIME_SLEW * (time_ns - first_time_ns):
                yield "log_time_drift", f"index={entry.log_index} has drift_ns={drift_ns} from the recorder's clock"

    def check_real_time_order(self) -> Violations:
        completions = sorted((attempt.reply_time_ns, reply.log_index) for attempt, reply in self.acknowledged)
        highest_indexes = list(itertools.accumulate((index for _, index in completions), max, initial=0))

        def get_highest_completed_index(attempt: Attempt) -> int:
            return highest_indexes[bisect.bisect_left(completions, (attempt.send_time_ns, 0))]

        for attempt, reply in self.acknowledged:
            if attempt.request_type == RequestType.QUERY:
                if reply.log_index < (index := get_highest_completed_index(attempt)):
                    yield "stale_read", f"{describe_attempt(attempt)} was sent after a reply with index={index}"
        for entry, attempts in self.get_commands():
            if attempts and entry.log_index <= (index := get_highest_completed_index(attempts[0])):
                yield "real_time_order", f"index={entry.log_index} was first sent after a reply with index={index}"

    def check_send_order(self) -> Violations:
        last_indexes: dict[int, int] = defaultdict(int)
        for attempt, reply in self.acknowledged:
            if len(self.attempts_by_command.get((attempt.session_id, attempt.sequence), [])) == 1:
                if reply.log_index < last_indexes[attempt.connection_id]:
                    yield "send_order", f"{describe_attempt(attempt)} precedes an earlier command of its connection"
                last_indexes[attempt.connection_id] = reply.log_index

    def check_replies(self) -> Violations:
        for attempt in self.history.attempts + self.history.library_calls:
            if attempt.reply is None and not attempt.is_disconnected:
                yield "unanswered_request", describe_attempt(attempt)
            for _, reply in iterate_replies(attempt):
                if reply.status > max(Status) or reply.reason not in VALID_REASONS.get(Status(reply.status), [0]):
                    yield "untyped_refusal", describe_attempt(attempt)
        for description in self.history.invalid_packets:
            yield "invalid_packet", description
        for reply in self.history.unsolicited_replies:
            yield "unsolicited_reply", str(reply)

    def check_statuses(self) -> Violations:
        leader_ids: dict[int, int] = {}
        checksums: dict[int, tuple[int, int]] = {}
        for status in self.history.statuses:
            if status.is_leader and leader_ids.setdefault(status.term, status.node_id) != status.node_id:
                yield "two_leaders", f"term={status.term} has leaders {leader_ids[status.term]} and {status.node_id}"
            checksum_pair = (status.log_checksum, status.result_checksum)
            if checksums.setdefault(status.applied_index, checksum_pair) != checksum_pair:
                yield "state_divergence", f"{status}, expected checksums {checksums[status.applied_index]}"
            if status.hot_path_allocations:
                yield "hot_path_allocation", str(status)

    def summarize_history(self) -> dict[str, object]:
        """Call after find_violations."""
        attempts = self.history.attempts
        replies = Counter((attempt.reply.status, attempt.reply.reason) for attempt in attempts if attempt.reply)
        refused_attempts = [each for each in attempts if each.reply and each.reply.status in REFUSALS]
        delays_ns = sorted(attempt.reply_time_ns - attempt.send_time_ns for attempt in refused_attempts)
        command_indexes = {reply.log_index for attempt, reply in self.acknowledged if attempt.session_id}
        library_outcomes = Counter(
            "REFUSED_AT_SUBMIT" if is_refused_by_library(call) else Status(call.reply.status).name
            for call in self.history.library_calls
            if call.reply
        )
        return {
            "attempts": len(attempts),
            "acknowledged_commands": len(command_indexes),
            "acknowledged_reads": sum(not attempt.session_id for attempt, _ in self.acknowledged),
            "datagram_attempts": sum(attempt.request_number > 0 for attempt in attempts),
            "ignored_replies": sum(len(attempt.ignored_replies) for attempt in attempts),
            "max_log_time_drift_ms": self.max_log_time_drift_ns // 1_000_000,
            "entries": len(self.log),
            "terms": len({entry.term for entry in self.log}),
            "replies_by_status_and_reason": {f"{key[0]}/{key[1]}": count for key, count in sorted(replies.items())},
            "card_results": self.card_result_counts,
            "listings": len(self.history.listings),
            "audited_entries": len(self.audit.events),
            "library_outcomes": library_outcomes,
            "archive_gaps": sum(name.endswith(".gap") for name in self.history.archive_files or ()),
            "median_refusal_ms": round(delays_ns[len(delays_ns) // 2] / 1e6, 2) if delays_ns else None,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a file that recorder.py wrote")
    checker = Checker(load_history(parser.parse_args().history))
    violation_counts: Counter[str] = Counter()
    for rule, description in checker.find_violations():
        violation_counts[rule] += 1
        if violation_counts[rule] <= 3:
            print(f"{rule}: {description}", file=sys.stderr)
    print(json.dumps({"violations": violation_counts, **checker.summarize_history()}))
    sys.exit(1 if violation_counts else 0)


if __name__ == "__main__":
    main()
