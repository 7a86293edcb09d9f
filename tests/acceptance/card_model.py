"""The card commands of docs/guide/ledger.md, on the accounts and holds of ledger_model.py."""

import heapq
import struct
from collections import OrderedDict
from dataclasses import dataclass, replace
from enum import IntEnum, IntFlag
from typing import NamedTuple

from ledger_model import (
    MAX_BALANCE, MAX_EXPIRIES_PER_ENTRY, Account, AccountStatus, Code, HoldRecord, HoldState, LedgerModel,
    encode_result,
)
from packed_model import MAX_PACKED_AMOUNT, PACKED_DEADLINE_RANGE_S, Partitions, find_partition, is_near_deadline
from window_model import Window

CARD_REQUEST = struct.Struct("<BBHIQ16sQ16sQ")
CARD_RESULT = struct.Struct("<BB6xQqQqQQ")
NS_PER_S = 10**9
MAX_U32 = 2**32 - 1
MAX_U64 = 2**64 - 1
BATCH_RETENTION_S = 400 * 86_400
MAX_ROW = 1_000_000_000
MAX_DELETED_OUTCOMES_PER_ENTRY = 2
IS_REPEAT, HOLD_WAS_OPEN, HAS_BALANCES = 1, 2, 4

CardOperation = IntEnum(
    "CardOperation", "SET_ACCOUNT HOLD ADJUST POST GET_ACCOUNT GET_HOLD GET_OUTCOME GET_BATCH", start=7
)
Flag = IntFlag("Flag", "FORCE PARTIAL FINAL REVERSE BATCH")
VALID_FLAGS = {
    CardOperation.HOLD: Flag.FORCE | Flag.PARTIAL | Flag.REVERSE | Flag.BATCH,
    CardOperation.ADJUST: Flag.FORCE | Flag.BATCH,
    CardOperation.POST: Flag.FORCE | Flag.PARTIAL | Flag.FINAL | Flag.REVERSE | Flag.BATCH,
}
# The result's size, and the fields that the query uses.
QUERY_LAYOUTS = {
    CardOperation.GET_ACCOUNT: (40, ("account_id",)),
    CardOperation.GET_HOLD: (24, ("account_id", "hold_id")),
    CardOperation.GET_OUTCOME: (24, ("origin_time_s", "message_id")),
    CardOperation.GET_BATCH: (32, ("message_id",)),
}


class CardRequest(NamedTuple):
    operation: int
    flags: int = 0
    currency: int = 0
    origin_time_s: int = 0  # The version in set_account.
    account_id: int = 0
    hold_id: int = 0
    amount: int = 0  # The credit limit in set_account.
    message_id: int = 0  # expected_next_version in set_account.
    argument: int = 0  # The status in set_account, the counterparty in a post, and otherwise timeout_s.


class Decision(NamedTuple):
    code: Code
    applied_amount: int = 0
    original_index: int = 0
    is_repeat: bool = False


@dataclass(slots=True)
class Hold:
    key: tuple[int, int]  # account_id and hold_id.
    remaining: int = 0
    captured: int = 0
    deadline_s: int = 0
    position: int = -1  # In the list of holds and batches; -1 for a version 2 hold, a packed one and a new one.
    address: int = -1  # Of a packed hold.

    def make_record(self) -> HoldRecord:
        return HoldRecord(*self.key, self.remaining, self.deadline_s * NS_PER_S, self.captured)


@dataclass(slots=True)
class Batch:
    key: int
    applied_count: int = 0
    declined_count: int = 0
    applied_sum: int = 0
    declined_sum: int = 0
    deadline_s: int = 0
    position: int = -1

    def get_next_row(self) -> int:
        return 1 + self.applied_count + self.declined_count


@dataclass(slots=True)
class Outcome:
    fingerprint: CardRequest
    decision: Decision
    version: int
    had_forced_post: bool
    restricted_debit_count: int  # Of a post's counterparty, at the time of the post.


class Evaluation(NamedTuple):
    """What a message would do. `hold` is a copy."""

    code: Code
    applied_amount: int = 0
    hold: Hold | None = None


def encode_card_request(request: CardRequest) -> bytes:
    hold_id, message_id = (each.to_bytes(16, "little") for each in (request.hold_id, request.message_id))
    return CARD_REQUEST.pack(*request[:5], hold_id, request.amount, message_id, request.argument)


def decode_card_request(payload: bytes) -> CardRequest | None:
    """Returns None unless the size and the operation are those of a card request."""
    if len(payload) < CARD_REQUEST.size or not min(CardOperation) <= payload[0] <= max(CardOperation):
        return None
    fields = CARD_REQUEST.unpack_from(payload)
    return CardRequest._make(int.from_bytes(each, "little") if isinstance(each, bytes) else each for each in fields)


def is_valid_command(request: CardRequest, version: int) -> bool:
    if request.operation > CardOperation.POST or request.currency > 999 or request.amount > MAX_BALANCE:
        return False
    if request.operation == CardOperation.SET_ACCOUNT:
        has_valid_id = request.message_id <= (MAX_U32 if version >= 4 else 0)
        return has_valid_id and not (request.flags or request.hold_id) and request.argument <= max(AccountStatus)
    if request.flags & ~int(VALID_FLAGS[CardOperation(request.operation)]):
        return False
    if any(request.flags & pair == pair for pair in (Flag.FORCE | Flag.PARTIAL, Flag.REVERSE | Flag.BATCH)):
        return False
    if request.flags & Flag.BATCH and not (request.message_id >> 32 and 1 <= request.message_id & MAX_U32 <= MAX_ROW):
        return False
    if request.operation == CardOperation.POST:
        return request.message_id != 0 and request.argument != request.account_id
    return request.message_id != 0 and request.hold_id != 0 and request.argument <= MAX_U32


def get_fingerprint(message: CardRequest) -> CardRequest:
    return message._replace(flags=0, argument=message.argument if message.operation == CardOperation.POST else 0)


def is_forced_post(message: CardRequest) -> bool:
    return message.operation == CardOperation.POST and bool(message.flags & Flag.FORCE)


def is_in_range(account: Account, posted_change: int, held_change: int = 0) -> bool:
    posted, held = account.posted + posted_change, account.held + held_change
    return max(held, posted + account.credit_limit, held - posted) <= MAX_BALANCE


class CardModel(LedgerModel):
    """All versions of the ledger."""

    def __init__(self) -> None:
        super().__init__()
        self.holds: dict[tuple[int, int], Hold] = {}
        self.batches: dict[int, Batch] = {}
        self.timed_records: list[Hold | Batch] = []
        self.card_deadlines: list[tuple[int, int]] = []  # A heap of deadlines and positions, with outdated pairs.
        self.outcomes: OrderedDict[tuple[int, int], Outcome] = OrderedDict()
        self.deferred_outcomes: OrderedDict[tuple[int, int], Outcome] = OrderedDict()
        self.packed_rows: dict[int, Hold] = {}  # By address.
        self.packed_deadlines: list[tuple[int, int]] = []  # As card_deadlines, with addresses.
        self.partitions = Partitions()
        self.window = Window()
        self.now_s = 0

    def advance_time(self, time_ns: int) -> None:
        super().advance_time(time_ns)
        self.now_s = time_ns // NS_PER_S
        if self.version < 3:
            return
        self.window.advance_time(self.now_s, self.settings.id_retention_s)
        for _ in range(MAX_EXPIRIES_PER_ENTRY):
            candidates = filter(None, (self._find_earliest_record(), self._find_earliest_packed_row()))
            earliest = min(candidates, key=lambda each: each.deadline_s, default=None)
            if earliest is None or earliest.deadline_s > self.now_s:
                break
            self._expire_record(earliest)
        for _ in range(MAX_DELETED_OUTCOMES_PER_ENTRY):
            if (key := next(iter(self.outcomes), None)) and self.window.is_outside(key[0]):
                if not self._try_forget(key[0]):
                    self.deferred_outcomes[key] = self.outcomes[key]
                del self.outcomes[key]
        for _ in range(MAX_DELETED_OUTCOMES_PER_ENTRY):
            if (key := next(iter(self.deferred_outcomes), None)) and self._try_forget(key[0]):
                del self.deferred_outcomes[key]

    def apply_lag(self, lag_ns: int) -> None:
        if self.version >= 3:
            self.window.lag_s = lag_ns // NS_PER_S

    def apply_command(self, command: bytes, log_index: int) -> bytes:
        request = decode_card_request(command)
        if request is None or self.version < 3:
            return super().apply_command(command, log_index)
        if not is_valid_command(request, self.version):
            return encode_result(Code.MALFORMED_REQUEST)
        hold_was_open, hold = False, None
        if request.operation == CardOperation.SET_ACCOUNT:
            decision = self._set_account(request)
        else:
            key = (request.account_id, request.hold_id)
            if key in self.holds and self.holds[key].deadline_s <= self.now_s:
                self._expire_record(self.holds[key])
            finds_version_2 = key not in self.holds and not request.flags & Flag.REVERSE
            hold_was_open = self._find_hold(key, finds_version_2) is not None
            decision = (self._apply_row if request.flags & Flag.BATCH else self._apply_message)(request, log_index)
            hold = self._find_hold(key, finds_version_2)
        account = self.accounts.get(request.account_id)
        flags = IS_REPEAT * decision.is_repeat | HOLD_WAS_OPEN * hold_was_open | HAS_BALANCES * (account is not None)
        balances = (account.posted, account.held, account.get_available()) if account else (0, 0, 0)
        applied_amount, remaining = decision.applied_amount * (decision.code == Code.OK), hold.remaining if hold else 0
        return CARD_RESULT.pack(decision.code, flags, applied_amount, *balances, remaining, decision.original_index)

    def execute_query(self, query: bytes) -> bytes:
        request = decode_card_request(query)
        if request is None or self.version < 3:
            return super().execute_query(query)
        size_bytes, names = QUERY_LAYOUTS.get(CardOperation(request.operation), (0, ()))
        if not names or request != CardRequest(request.operation, **{name: getattr(request, name) for name in names}):
            return encode_result(Code.MALFORMED_REQUEST)
        result = self._answer_query(request)
        return bytes([result]).ljust(size_bytes, b"\0") if isinstance(result, Code) else result

    def _count_records(self) -> int:
        return len(self.timed_records) + len(self.outcomes) + len(self.deferred_outcomes)

    def _try_forget(self, origin_time_s: int) -> bool:
        capacity = self.settings.max_card_records
        reserve = min(len(self.packed_rows) + self.open_hold_count, capacity // 4) + 4 * -(-capacity // 1024)
        has_space = self.version >= 4 and self._count_records() + 2 + reserve <= capacity
        if has_space and not self.window.is_too_old(origin_time_s):
            return False
        self.window.forget_time(origin_time_s)
        return True

    def _is_origin_too_old(self, request: CardRequest) -> bool:
        origin_time_s = request.origin_time_s
        if self.version >= 4 and self._find_outcome(request):
            return origin_time_s < self.window.start_s
        return self.window.is_too_old(origin_time_s) or (self.version == 3 and self.window.is_in_gap(origin_time_s))

    def _find_outcome(self, request: CardRequest) -> Outcome | None:
        key = (request.origin_time_s, request.message_id)
        return self.outcomes.get(key) or self.deferred_outcomes.get(key)

    def _has_space(self, message: CardRequest, evaluation: Evaluation, needs_record: bool) -> bool:
        old = self._find_hold((message.account_id, message.hold_id))
        new = evaluation.hold
        record_change, hold_count = int(needs_record), len(self.packed_rows) + self.open_hold_count
        if new and old:
            record_change -= old.position >= 0
            hold_count -= old.position < 0
        if new and new.remaining:
            record_change += not self._can_pack_hold(new)
            hold_count += self._can_pack_hold(new)
        capacity = self.settings.max_card_records
        step = -(-capacity // 1024)
        is_request = message.operation != CardOperation.ADJUST and not message.flags & Flag.FORCE
        if new and new.remaining and not old:
            reserve = min(hold_count, capacity // 4) + 4 * step
        elif record_change <= 0:
            return True
        elif needs_record and message.flags & Flag.BATCH:
            reserve = 0
        elif new and old and not new.remaining:
            reserve = min(hold_count, step)
        elif (new and old and new.remaining < old.remaining) or message.flags & Flag.REVERSE:
            reserve = min(hold_count, capacity // 8) + step
        else:
            reserve = min(hold_count, capacity // 4) + (4 if is_request else 2) * step
        return self._count_records() + record_change + reserve <= capacity

    def _answer_query(self, query: CardRequest) -> bytes | Code:
        if query.operation == CardOperation.GET_ACCOUNT:
            if not (account := self.accounts.get(query.account_id)):
                return Code.UNKNOWN_ACCOUNT
            balances = (account.posted, account.held, account.get_available(), account.credit_limit)
            return struct.pack("<xBHIqQqQ", account.status, account.currency, account.version, *balances)
        if query.operation == CardOperation.GET_HOLD:
            if not (hold := self._find_hold((query.account_id, query.hold_id))):
                return Code.UNKNOWN_HOLD
            return struct.pack("<4xIQQ", hold.deadline_s, hold.remaining, hold.captured)
        if query.operation == CardOperation.GET_OUTCOME:
            if self._is_origin_too_old(query):
                return Code.ID_TOO_OLD
            if not (outcome := self._find_outcome(query)):
                return Code.UNKNOWN_MESSAGE
            return struct.pack("<xB6xQQ", *outcome.decision[:3])
        if not (batch := self.batches.get(query.message_id >> 32)):
            return Code.UNKNOWN_BATCH
        totals = (batch.applied_count, batch.declined_count, batch.applied_sum, batch.declined_sum)
        return struct.pack("<4xIIIQQ", batch.get_next_row(), *totals)

    def _set_account(self, request: CardRequest) -> Decision:
        account = self.accounts.get(request.account_id, Account())
        values = (request.origin_time_s, request.currency, request.amount, request.argument)
        if account.currency not in (0, request.currency):
            return Decision(Code.CURRENCY_MISMATCH)
        if account.version and values == (account.version, account.currency, account.credit_limit, account.status):
            return Decision(Code.OK, is_repeat=True)
        if request.origin_time_s <= account.version or request.message_id not in (0, account.version + 1):
            return Decision(Code.STALE_VERSION)
        if account.posted + request.amount > MAX_BALANCE:
            return Decision(Code.BALANCE_OVERFLOW)
        if not self._insert_account(request.account_id, account):
            return Decision(Code.ACCOUNTS_FULL)
        self.external_balances[account.currency] += account.posted
        self.external_balances[request.currency] -= account.posted
        account.version, account.currency, account.credit_limit, account.status = values
        return Decision(Code.OK)

    def _apply_message(self, message: CardRequest, log_index: int) -> Decision:
        if self._is_origin_too_old(message):
            return Decision(Code.ID_TOO_OLD)
        is_reversal = message.flags & Flag.REVERSE
        if outcome := self._find_outcome(message):
            is_replaceable = outcome.version >= 4 and not outcome.had_forced_post and outcome.decision.code != Code.OK
            if is_reversal or not (is_replaceable and is_forced_post(message)):
                return self._repeat_message(message, outcome)
        if self.window.is_outside(message.origin_time_s):
            return Decision(Code.ID_TOO_NEW)
        evaluation = Evaluation(Code.REVERSED) if is_reversal else self._evaluate_message(message)
        if not self._has_space(message, evaluation, needs_record=not outcome):
            return Decision(Code.IDS_FULL)
        self._commit_evaluation(message, evaluation)
        decision = Decision(evaluation.code, evaluation.applied_amount, log_index)
        key = (message.origin_time_s, message.message_id)
        outcomes = self.deferred_outcomes if key in self.deferred_outcomes else self.outcomes
        debit_count = self.accounts.get(message.argument, Account()).restricted_debit_count
        outcomes[key] = Outcome(get_fingerprint(message), decision, self.version, is_forced_post(message), debit_count)
        return decision._replace(code=Code.OK) if is_reversal else decision

    def _repeat_message(self, message: CardRequest, outcome: Outcome) -> Decision:
        is_reversal = message.flags & Flag.REVERSE
        outcome.had_forced_post |= is_forced_post(message) and not is_reversal
        needs_force = is_reversal and outcome.version >= 4 and outcome.had_forced_post
        if outcome.fingerprint != get_fingerprint(message) or (needs_force and not message.flags & Flag.FORCE):
            return Decision(Code.ID_CONFLICT)
        was_partial = outcome.decision.code == Code.OK and outcome.decision.applied_amount < message.amount
        if outcome.version >= 4 and was_partial and is_forced_post(message) and not is_reversal:
            return Decision(Code.ID_CONFLICT)
        decision = self._reverse_message(message, outcome) if is_reversal else outcome.decision._replace(is_repeat=True)
        outcome.had_forced_post |= decision.original_index != 0 and is_forced_post(message)
        return decision

    def _reverse_message(self, message: CardRequest, outcome: Outcome) -> Decision:
        code, amount, original_index, _ = outcome.decision
        if code == Code.OK and message.operation == CardOperation.POST:
            account, counterparty = self.accounts[message.account_id], self.accounts[message.argument]
            if not message.flags & Flag.FORCE and len({account.currency, counterparty.currency} - {0}) == 2:
                return Decision(Code.CURRENCY_MISMATCH)
            if outcome.version == 3 and not message.flags & Flag.FORCE and counterparty.status != AccountStatus.ACTIVE:
                is_closed = counterparty.status == AccountStatus.CLOSED
                return Decision(Code.ACCOUNT_CLOSED if is_closed else Code.ACCOUNT_FROZEN)
            is_unspent = outcome.version >= 4 and outcome.restricted_debit_count == counterparty.restricted_debit_count
            needs_funds = not message.flags & Flag.FORCE and not (self.is_restricted and is_unspent)
            if needs_funds and amount > max(counterparty.get_available(), 0):
                return Decision(Code.INSUFFICIENT_FUNDS)
            if not (is_in_range(account, amount) and is_in_range(counterparty, -amount)):
                return Decision(Code.BALANCE_OVERFLOW)
            self._book_external_amount(account, amount)  # The two cancel out if the currencies are still equal.
            self._book_external_amount(counterparty, -amount)
            self._count_debit(counterparty, amount * needs_funds)
        elif code == Code.OK and (hold := self.holds.get((message.account_id, message.hold_id))):
            self._store_hold(replace(hold, remaining=max(hold.remaining - amount, 0)))
        outcome.decision = Decision(Code.REVERSED, amount, original_index)
        return Decision(Code.OK, amount, original_index, is_repeat=code == Code.REVERSED)

    def _apply_row(self, row: CardRequest, log_index: int) -> Decision:
        if row.origin_time_s + BATCH_RETENTION_S < self.now_s:
            return Decision(Code.ID_TOO_OLD)
        batch = self.batches.get(row.message_id >> 32, Batch(row.message_id >> 32))
        if row.message_id & MAX_U32 < batch.get_next_row():
            return Decision(Code.ROW_PROCESSED, is_repeat=True)
        if self.window.is_too_new(row.origin_time_s):
            return Decision(Code.ID_TOO_NEW)
        if row.message_id & MAX_U32 > batch.get_next_row():
            return Decision(Code.ROW_OUT_OF_ORDER)
        evaluation = self._evaluate_message(row)
        if not self._has_space(row, evaluation, needs_record=batch.position < 0):
            return Decision(Code.BATCHES_FULL if batch.position < 0 else Code.HOLDS_FULL)
        self._commit_evaluation(row, evaluation)
        if evaluation.code == Code.OK:
            batch.applied_count += 1
            batch.applied_sum = min(batch.applied_sum + row.amount, MAX_U64)
        else:
            batch.declined_count += 1
            batch.declined_sum = min(batch.declined_sum + row.amount, MAX_U64)
        has_timeout = self.version >= 4 and row.operation != CardOperation.POST
        lifetime_s = max(BATCH_RETENTION_S, row.argument * has_timeout)
        batch.deadline_s = min(max(batch.deadline_s, row.origin_time_s + lifetime_s + 1), MAX_U32)
        self.batches[batch.key] = batch
        self._schedule_record(batch)
        return Decision(evaluation.code, evaluation.applied_amount, log_index)

    def _evaluate_message(self, message: CardRequest) -> Evaluation:
        open_hold = self._find_hold((message.account_id, message.hold_id))
        is_post, is_forced = message.operation == CardOperation.POST, message.flags & Flag.FORCE
        party_ids = (message.account_id, message.argument) if is_post else (message.account_id,)
        if any(each not in self.accounts for each in party_ids):
            return Evaluation(Code.UNKNOWN_ACCOUNT)
        account, *counterparties = parties = [self.accounts[each] for each in party_ids]
        if any(party.currency != message.currency for party in parties):
            return Evaluation(Code.CURRENCY_MISMATCH)
        hold = replace(open_hold) if open_hold else Hold((message.account_id, message.hold_id))
        amount, previous_remaining = message.amount, hold.remaining
        if not is_forced and message.operation != CardOperation.ADJUST:
            funds = max(account.get_available() + hold.remaining * is_post, 0)
            if any(party.status == AccountStatus.CLOSED for party in parties):
                return Evaluation(Code.ACCOUNT_CLOSED)
            if account.status == AccountStatus.FROZEN:
                return Evaluation(Code.ACCOUNT_FROZEN)
            if amount > funds and not (message.flags & Flag.PARTIAL and funds):
                return Evaluation(Code.INSUFFICIENT_FUNDS)
            amount = min(amount, funds)
        if message.operation == CardOperation.HOLD:
            hold.remaining += amount
        elif is_post:
            hold.captured = min(hold.captured + amount, MAX_BALANCE)
            hold.remaining = 0 if message.flags & Flag.FINAL else max(hold.remaining - amount, 0)
        else:
            hold.remaining = min(max(amount - hold.captured, 0), MAX_BALANCE if is_forced else hold.remaining)
            amount = abs(hold.remaining - previous_remaining)
        if not is_in_range(account, -amount * is_post, hold.remaining - previous_remaining):
            return Evaluation(Code.BALANCE_OVERFLOW)
        if not all(is_in_range(counterparty, amount) for counterparty in counterparties):
            return Evaluation(Code.BALANCE_OVERFLOW)
        if not open_hold or (message.operation == CardOperation.HOLD and message.argument):
            timeout_s = message.argument or -(-self.settings.default_hold_timeout_ms // 1000)
            start_s = max(-(-self.time_ns // NS_PER_S), message.origin_time_s if self.version >= 4 else 0)
            hold.deadline_s = max(hold.deadline_s, min(start_s + timeout_s, MAX_U32))
        return Evaluation(Code.OK, amount, hold)

    def _commit_evaluation(self, message: CardRequest, evaluation: Evaluation) -> None:
        if evaluation.hold is None:
            return
        is_converted = evaluation.hold.key not in self.holds and self._find_hold(evaluation.hold.key)
        self._store_hold(evaluation.hold)
        if is_converted:
            self._close_hold(message.hold_id, HoldState.CONVERTED)
        if message.operation != CardOperation.ADJUST:
            self._count_debit(self.accounts[message.account_id], evaluation.applied_amount)
        if message.operation == CardOperation.POST:
            self.accounts[message.account_id].posted -= evaluation.applied_amount
            self.accounts[message.argument].posted += evaluation.applied_amount

    def _find_hold(self, key: tuple[int, int], finds_version_2: bool = True) -> Hold | None:
        if hold := self.holds.get(key):
            return hold if hold.deadline_s > self.now_s else None
        record = self.records.get((False, key[1])) if finds_version_2 and key[1] else None
        if not record or record.state != HoldState.OPEN or record.account_id != key[0] or self._is_overdue(record):
            return None
        return Hold(key, record.amount, 0, min(-(-record.deadline_ns // NS_PER_S), MAX_U32))

    def _find_partition(self, key: tuple[int, int]) -> int | None:
        account = self.accounts.get(key[0])
        return find_partition(account.rank, key[1]) if account and key[1] and self.settings.max_packed_holds else None

    def _find_earliest_record(self) -> Hold | Batch | None:
        while self.card_deadlines:
            deadline_s, position = self.card_deadlines[0]
            if position < len(self.timed_records) and self.timed_records[position].deadline_s == deadline_s:
                return self.timed_records[position]
            heapq.heappop(self.card_deadlines)
        return None

    def _find_earliest_packed_row(self) -> Hold | None:
        while self.packed_deadlines:
            deadline_s, address = self.packed_deadlines[0]
            if (row := self.packed_rows.get(address)) and row.deadline_s == deadline_s:
                return row
            heapq.heappop(self.packed_deadlines)
        return None

    def _get_max_packed_deadline_s(self) -> int:
        earliest = self._find_earliest_packed_row()
        base_s = min(self.now_s, earliest.deadline_s) if earliest else self.now_s
        return min(base_s + PACKED_DEADLINE_RANGE_S, MAX_U32) - 1

    def _can_pack_hold(self, hold: Hold) -> bool:
        partition = self._find_partition(hold.key)
        if partition is None or hold.captured or hold.remaining > MAX_PACKED_AMOUNT:
            return False
        if hold.deadline_s > self._get_max_packed_deadline_s() or not is_near_deadline(hold.key[1], hold.deadline_s):
            return False
        if hold.key in self.holds or self._find_hold(hold.key):
            return hold.address >= 0
        return self.partitions.has_space(partition, self.settings.max_packed_holds)

    def _store_hold(self, hold: Hold) -> None:
        partition = self._find_partition(hold.key) if hold.remaining and self._can_pack_hold(hold) else None
        previous = self.holds.pop(hold.key, None)
        self.accounts[hold.key[0]].held += hold.remaining - (previous.remaining if previous else 0)
        if hold.address >= 0:
            self._free_packed_row(hold)
        if hold.remaining:
            self.holds[hold.key] = hold
        if partition is not None:
            hold.address = self.partitions.take_address(partition)  # A packed hold gets its own address back.
            self._schedule_packed_row(hold)
        elif hold.remaining:
            self._schedule_record(hold)
        elif previous and previous.position >= 0:
            self._unschedule_record(previous)

    def _schedule_packed_row(self, row: Hold) -> None:
        self.packed_rows[row.address] = row
        heapq.heappush(self.packed_deadlines, (row.deadline_s, row.address))

    def _free_packed_row(self, row: Hold) -> None:
        del self.packed_rows[row.address]
        self.partitions.free_address(row.address)
        row.address = -1

    def _schedule_record(self, record: Hold | Batch) -> None:
        if record.position < 0:
            record.position = len(self.timed_records)
            self.timed_records.append(record)
        self.timed_records[record.position] = record
        heapq.heappush(self.card_deadlines, (record.deadline_s, record.position))

    def _unschedule_record(self, record: Hold | Batch) -> None:
        last_record = self.timed_records.pop()
        if last_record is not record:
            last_record.position = record.position
            self._schedule_record(last_record)

    def _expire_record(self, record: Hold | Batch) -> None:
        if isinstance(record, Batch):
            self._unschedule_record(self.batches.pop(record.key))
        else:
            self._store_hold(replace(record, remaining=0))
            self.expiries.append(record.make_record())
