"""The accounts of docs/guide/ledger.md, and its commands of versions 1 and 2.

The only limits are max_accounts and max_remembered_ids. The recorder's workload reaches neither the other capacities,
nor the limit on sources, nor the retention time of version 1.
"""

import heapq
import struct
from collections import defaultdict, deque
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

import xxhash

REQUEST = struct.Struct("<BB2xIQ16sQ")
RESULT = struct.Struct("<BQQ")
SETTINGS = struct.Struct("<Q16xQ24x2Q8x2Q16xQ")  # state_machine_id and the fields of Settings.
VERSION_1_ID = xxhash.xxh3_64_intdigest(b"ledger") | 1
TIME_ORDERED_MARKER = 0xF1A71D
MAX_BALANCE = 2**63 - 1
MAX_EXPIRIES_PER_ENTRY = 4

Operation = IntEnum("Operation", "DEPOSIT HOLD RELEASE SETTLE BALANCE GET_HOLD")
HoldState = IntEnum("HoldState", "OPEN RELEASED SETTLED EXPIRED RELEASED_EARLY CONVERTED")
AccountStatus = IntEnum("AccountStatus", "ACTIVE FROZEN CLOSED", start=0)
Code = IntEnum(
    "Code",
    "OK MALFORMED_REQUEST UNKNOWN_ACCOUNT INSUFFICIENT_FUNDS BALANCE_OVERFLOW DUPLICATE_HOLD UNKNOWN_HOLD "
    "HOLD_RELEASED HOLD_SETTLED HOLD_EXPIRED SETTLE_ABOVE_HOLD ACCOUNTS_FULL HOLDS_FULL EARLY_RELEASES_FULL "
    "DUPLICATE_DEPOSIT ID_CONFLICT ID_TOO_OLD ID_TOO_NEW HOLD_MISMATCH DEPOSITS_FULL REVERSED IDS_FULL BATCHES_FULL "
    "CURRENCY_MISMATCH ACCOUNT_CLOSED ACCOUNT_FROZEN STALE_VERSION ROW_PROCESSED ROW_OUT_OF_ORDER UNKNOWN_MESSAGE "
    "UNKNOWN_BATCH",
    start=0,
)
CLOSED_HOLD_CODES = {
    HoldState.RELEASED: Code.HOLD_RELEASED,
    HoldState.RELEASED_EARLY: Code.HOLD_RELEASED,
    HoldState.SETTLED: Code.HOLD_SETTLED,
    HoldState.EXPIRED: Code.HOLD_EXPIRED,
}


class Settings(NamedTuple):
    max_accounts: int = 0
    max_remembered_ids: int = 0
    max_card_records: int = 0
    default_hold_timeout_ms: int = 0
    id_retention_s: int = 600
    max_packed_holds: int = 0


class HoldRecord(NamedTuple):
    """A hold, as a listing or an expiry reports it."""

    account_id: int
    hold_id: int
    amount: int
    deadline_ns: int
    captured: int | None = None  # None for a version 2 hold.


@dataclass(slots=True)
class Account:
    posted: int = 0
    held: int = 0
    credit_limit: int = 0
    currency: int = 0
    status: int = AccountStatus.ACTIVE
    version: int = 0
    rank: int = 0  # In creation order.
    restricted_debit_count: int = 0

    def get_available(self) -> int:
        return self.posted + self.credit_limit - self.held


@dataclass(slots=True)
class Record:
    """The first hold, release or deposit with an id, and what has happened since."""

    account_id: int
    amount: int
    is_forgettable: bool
    code: Code = Code.OK
    state: HoldState | None = None  # None for a deposit or a declined hold.
    deadline_ns: int = 0
    debit: int = 0
    has_fields: bool = True  # False once version 1 has closed it.


RecordKey = tuple[bool, int]  # Whether it is a deposit's, and the id.


def make_time_ordered_id(time_ns: int, source: int) -> int:
    return time_ns << 64 | TIME_ORDERED_MARKER << 40 | source


def encode_operation(
    operation: Operation, account_id: int = 0, hold_id: int = 0, amount: int = 0, timeout_ms: int = 0, flags: int = 0
) -> bytes:
    return REQUEST.pack(operation, flags, timeout_ms, account_id, hold_id.to_bytes(16, "little"), amount)


def are_set_and_different(left: int, right: int) -> bool:
    return 0 not in (left, right) and left != right


def encode_result(code: Code, account: Account | None = None) -> bytes:
    return RESULT.pack(code, max(account.get_available(), 0), account.held) if account else RESULT.pack(code, 0, 0)


class LedgerModel:
    def __init__(self) -> None:
        self.version = 1
        self.settings = Settings()
        self.accounts: dict[int, Account] = {}
        self.external_balances: dict[int, int] = defaultdict(int)  # By currency.
        self.expiries: list[HoldRecord] = []  # Of the current entry.
        self.records: dict[RecordKey, Record] = {}
        self.remembered: deque[RecordKey] = deque()
        self.watermarks: dict[int, int] = defaultdict(int)  # The highest forgotten id of each source.
        self.deadlines: list[tuple[int, int]] = []
        self.time_ns = 0
        self.last_start_ns = 0
        self.open_hold_count = 0
        self.is_restricted = False  # Whether the next command's sender lacks the role clearing.

    def apply_settings(self, payload: bytes) -> None:
        state_machine_id, *values, id_retention_s, max_packed_holds = SETTINGS.unpack_from(payload)
        self.settings = Settings._make((*values, id_retention_s or Settings().id_retention_s, max_packed_holds))
        self.version = 1 + (state_machine_id - VERSION_1_ID) // 2

    def advance_time(self, time_ns: int) -> None:
        """Runs the sweep that precedes each log entry."""
        self.time_ns = time_ns
        self.expiries = []
        while self.deadlines and self.deadlines[0][0] <= time_ns and len(self.expiries) < MAX_EXPIRIES_PER_ENTRY:
            hold_id = heapq.heappop(self.deadlines)[1]
            if (hold := self.records.get((False, hold_id))) and hold.state == HoldState.OPEN:
                self._close_hold(hold_id, HoldState.EXPIRED)

    def apply_command(self, command: bytes, log_index: int) -> bytes:
        operation, flags, timeout_ms, account_id, id_bytes, amount = REQUEST.unpack_from(command)
        if operation > Operation.SETTLE or flags >= min(self.version, 2):
            return encode_result(Code.MALFORMED_REQUEST)
        hold_id = int.from_bytes(id_bytes, "little")
        is_deposit = operation == Operation.DEPOSIT
        if is_deposit and (self.version == 1 or hold_id == 0):
            return self._apply_deposit(account_id, amount)
        key = (is_deposit, hold_id)
        if original := self.records.get(key):
            if operation > Operation.HOLD:
                return self._apply_close(hold_id, operation == Operation.SETTLE, account_id, amount)
            return self._answer_repeat(original, is_deposit, account_id, amount)
        if self._is_too_old(hold_id):
            return encode_result(Code.ID_TOO_OLD)
        if operation == Operation.SETTLE:
            return encode_result(Code.UNKNOWN_HOLD)
        record = Record(account_id, amount, self._is_forgettable(hold_id))
        if operation == Operation.RELEASE:
            record.state, result = HoldState.RELEASED_EARLY, encode_result(Code.OK)
        elif is_deposit:
            result = self._apply_deposit(account_id, amount)
        else:
            result = self._apply_hold(hold_id, record, timeout_ms or self.settings.default_hold_timeout_ms)
        record.code = Code(result[0])
        if record.code == Code.OK or self.version >= 2:
            self.records[key] = record
            if record.state != HoldState.OPEN:
                self._remember_record(key)
        return result

    def execute_query(self, query: bytes) -> bytes:
        operation, _, _, account_id, id_bytes, _ = REQUEST.unpack_from(query)
        if operation not in (Operation.BALANCE, Operation.GET_HOLD):
            return encode_result(Code.MALFORMED_REQUEST)
        if operation == Operation.BALANCE:
            account = self.accounts.get(account_id)
            return encode_result(Code.OK if account else Code.UNKNOWN_ACCOUNT, account)
        hold_id = int.from_bytes(id_bytes, "little")
        hold = self.records.get((False, hold_id))
        if hold is None or hold.state in (None, HoldState.CONVERTED):
            return encode_result(Code.ID_TOO_OLD if hold is None and self._is_too_old(hold_id) else Code.UNKNOWN_HOLD)
        state = HoldState.EXPIRED if self._is_overdue(hold) else hold.state
        if state != HoldState.OPEN:
            return encode_result(Code.OK) + struct.pack("<B24x", state)
        details = struct.pack("<BQQq", state, hold.account_id, hold.amount, hold.deadline_ns)
        return encode_result(Code.OK, self.accounts[hold.account_id]) + details

    def _is_forgettable(self, hold_id: int) -> bool:
        return self.version >= 2 and hold_id % 2**64 >> 40 == TIME_ORDERED_MARKER and 0 < hold_id >> 64 < 2**63

    def _is_too_old(self, hold_id: int) -> bool:
        return self._is_forgettable(hold_id) and hold_id <= self.watermarks[hold_id % 2**40]

    def _is_overdue(self, hold: Record) -> bool:
        return hold.state == HoldState.OPEN and hold.deadline_ns <= self.time_ns

    def _remember_record(self, key: RecordKey) -> None:
        record = self.records[key]
        if self.version == 1:
            record.has_fields, record.account_id, record.amount = False, 0, 0
        if record.is_forgettable:
            self.remembered.append(key)
        if len(self.remembered) > self.settings.max_remembered_ids:
            oldest_key = self.remembered.popleft()
            del self.records[oldest_key]
            source = oldest_key[1] % 2**40
            self.watermarks[source] = max(self.watermarks[source], oldest_key[1])

    def _close_hold(self, hold_id: int, state: HoldState, debit: int = 0) -> None:
        hold = self.records[False, hold_id]
        account = self.accounts[hold.account_id]
        account.held -= hold.amount
        self.open_hold_count -= 1
        self._book_external_amount(account, -debit)
        if state == HoldState.EXPIRED:
            self.expiries.append(HoldRecord(hold.account_id, hold_id, hold.amount, hold.deadline_ns))
        hold.state, hold.debit = state, debit
        self._remember_record((False, hold_id))

    def _count_debit(self, account: Account, amount: int) -> None:
        account.restricted_debit_count += self.is_restricted and amount > 0

    def _book_external_amount(self, account: Account, amount: int) -> None:
        account.posted += amount
        self.external_balances[account.currency] -= amount

    def _insert_account(self, account_id: int, account: Account) -> bool:
        if account_id not in self.accounts and len(self.accounts) >= self.settings.max_accounts:
            return False
        if account_id not in self.accounts:
            account.rank = len(self.accounts)
        self.accounts[account_id] = account
        return True

    def _apply_deposit(self, account_id: int, amount: int) -> bytes:
        account = self.accounts.get(account_id, Account())
        if max(account.posted + account.credit_limit, 0) + amount > MAX_BALANCE:
            return encode_result(Code.BALANCE_OVERFLOW, account)
        if not self._insert_account(account_id, account):
            return encode_result(Code.ACCOUNTS_FULL)
        self._book_external_amount(account, amount)
        return encode_result(Code.OK, account)

    def _apply_hold(self, hold_id: int, hold: Record, timeout_ms: int) -> bytes:
        account = self.accounts.get(hold.account_id)
        if account is None:
            return encode_result(Code.UNKNOWN_ACCOUNT)
        if hold.amount > max(account.get_available(), 0) or account.status != AccountStatus.ACTIVE:
            return encode_result(Code.INSUFFICIENT_FUNDS, account)
        account.held += hold.amount
        self._count_debit(account, hold.amount)
        self.open_hold_count += 1
        self.last_start_ns = max(self.time_ns, self.last_start_ns + 1)
        hold.state, hold.deadline_ns = HoldState.OPEN, self.last_start_ns + timeout_ms * 1_000_000
        heapq.heappush(self.deadlines, (hold.deadline_ns, hold_id))
        return encode_result(Code.OK, account)

    def _answer_repeat(self, original: Record, is_deposit: bool, account_id: int, amount: int) -> bytes:
        if original.state == HoldState.RELEASED_EARLY:
            is_conflict = original.account_id not in (0, account_id) or original.amount not in (0, amount)
            return encode_result(Code.ID_CONFLICT if is_conflict else Code.HOLD_RELEASED)
        if self.version >= 2 and original.has_fields and (original.account_id, original.amount) != (account_id, amount):
            return encode_result(Code.ID_CONFLICT)
        if original.code == Code.OK:
            return encode_result(Code.DUPLICATE_DEPOSIT if is_deposit else Code.DUPLICATE_HOLD)
        has_amounts = original.code not in (Code.UNKNOWN_ACCOUNT, Code.ACCOUNTS_FULL)
        return encode_result(original.code, self.accounts.get(account_id) if has_amounts else None)

    def _find_contradiction(self, hold: Record, is_settle: bool, account_id: int, amount: int) -> bytes | None:
        if hold.state == HoldState.RELEASED_EARLY:
            is_conflict = any(map(are_set_and_different, (hold.account_id, hold.amount), (account_id, amount)))
            return encode_result(Code.ID_CONFLICT) if is_conflict and not is_settle else None
        if account_id not in (0, hold.account_id) or (not is_settle and amount not in (0, hold.amount)):
            return encode_result(Code.HOLD_MISMATCH)
        if is_settle and amount > hold.amount:
            return encode_result(Code.SETTLE_ABOVE_HOLD, self.accounts[hold.account_id])
        if is_settle and hold.state == HoldState.SETTLED and amount != hold.debit:
            return encode_result(Code.ID_CONFLICT)
        return None

    def _apply_close(self, hold_id: int, is_settle: bool, account_id: int, amount: int) -> bytes:
        hold = self.records[False, hold_id]
        if hold.state is None and is_settle:
            return encode_result(Code.UNKNOWN_HOLD)
        if hold.state == HoldState.CONVERTED:
            return encode_result(Code.HOLD_MISMATCH)
        if self.version >= 2 and hold.has_fields:
            if decline := self._find_contradiction(hold, is_settle, account_id, amount):
                return decline
        if self._is_overdue(hold):
            self._close_hold(hold_id, HoldState.EXPIRED)
        if hold.state != HoldState.OPEN:
            return encode_result(Code.OK if hold.state is None else CLOSED_HOLD_CODES[hold.state])
        account = self.accounts[hold.account_id]
        if is_settle and amount > hold.amount:
            return encode_result(Code.SETTLE_ABOVE_HOLD, account)
        self._close_hold(hold_id, HoldState.SETTLED if is_settle else HoldState.RELEASED, amount if is_settle else 0)
        return encode_result(Code.OK, account)
