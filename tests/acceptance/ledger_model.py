"""The ledger of docs/ledger.md, without capacities and retention, which the recorder's workload does not reach."""

import heapq
import struct
from dataclasses import dataclass
from enum import IntEnum

REQUEST = struct.Struct("<B3xIQ16sQ")
MAX_BALANCE = 2**63 - 1
DEFAULT_HOLD_TIMEOUT_MS = 604_800_000
MAX_EXPIRIES_PER_ENTRY = 4

Operation = IntEnum("Operation", "DEPOSIT HOLD RELEASE SETTLE BALANCE GET_HOLD")
HoldState = IntEnum("HoldState", "OPEN RELEASED SETTLED EXPIRED RELEASED_EARLY")
Code = IntEnum(
    "Code",
    "OK MALFORMED_REQUEST UNKNOWN_ACCOUNT INSUFFICIENT_FUNDS BALANCE_OVERFLOW DUPLICATE_HOLD UNKNOWN_HOLD "
    "HOLD_RELEASED HOLD_SETTLED HOLD_EXPIRED SETTLE_ABOVE_HOLD",
    start=0,
)
CLOSED_HOLD_CODES = {
    HoldState.RELEASED: Code.HOLD_RELEASED,
    HoldState.RELEASED_EARLY: Code.HOLD_RELEASED,
    HoldState.SETTLED: Code.HOLD_SETTLED,
    HoldState.EXPIRED: Code.HOLD_EXPIRED,
}


@dataclass(slots=True)
class Account:
    available: int = 0
    held: int = 0


@dataclass(slots=True)
class Hold:
    state: HoldState
    account_id: int = 0
    amount: int = 0
    deadline_ns: int = 0


def encode_operation(
    operation: Operation, account_id: int = 0, hold_id: int = 0, amount: int = 0, timeout_ms: int = 0
) -> bytes:
    return REQUEST.pack(operation, timeout_ms, account_id, hold_id.to_bytes(16, "little"), amount)


def encode_result(code: Code, account: Account | None = None) -> bytes:
    return struct.pack("<BQQ", code, account.available, account.held) if account else struct.pack("<B16x", code)


class LedgerModel:
    def __init__(self) -> None:
        self.accounts: dict[int, Account] = {}
        self.holds: dict[bytes, Hold] = {}
        self.deadlines: list[tuple[int, bytes]] = []
        self.time_ns = 0
        self.last_start_ns = 0

    def advance_time(self, time_ns: int) -> None:
        """Runs the sweep that precedes each log entry."""
        self.time_ns = time_ns
        expiry_count = 0
        while self.deadlines and self.deadlines[0][0] <= time_ns and expiry_count < MAX_EXPIRIES_PER_ENTRY:
            hold = self.holds[heapq.heappop(self.deadlines)[1]]
            if hold.state == HoldState.OPEN:
                self._close_hold(hold, HoldState.EXPIRED)
                expiry_count += 1

    def apply_command(self, command: bytes) -> bytes:
        operation, timeout_ms, account_id, hold_id, amount = REQUEST.unpack_from(command)
        if operation == Operation.DEPOSIT:
            return self._apply_deposit(account_id, amount)
        if operation == Operation.HOLD:
            return self._apply_hold(account_id, hold_id, amount, timeout_ms or DEFAULT_HOLD_TIMEOUT_MS)
        if operation == Operation.RELEASE:
            return self._apply_close(hold_id, HoldState.RELEASED, 0)
        if operation == Operation.SETTLE:
            return self._apply_close(hold_id, HoldState.SETTLED, amount)
        return encode_result(Code.MALFORMED_REQUEST)

    def execute_query(self, query: bytes) -> bytes:
        operation, _, account_id, hold_id, _ = REQUEST.unpack_from(query)
        if operation == Operation.BALANCE:
            account = self.accounts.get(account_id)
            return encode_result(Code.OK if account else Code.UNKNOWN_ACCOUNT, account)
        hold = self.holds.get(hold_id)
        if hold is None:
            return encode_result(Code.UNKNOWN_HOLD)
        state = HoldState.EXPIRED if self._is_overdue(hold) else hold.state
        if state != HoldState.OPEN:
            return encode_result(Code.OK) + struct.pack("<B24x", state)
        details = struct.pack("<BQQq", state, hold.account_id, hold.amount, hold.deadline_ns)
        return encode_result(Code.OK, self.accounts[hold.account_id]) + details

    def _is_overdue(self, hold: Hold) -> bool:
        return hold.state == HoldState.OPEN and hold.deadline_ns <= self.time_ns

    def _close_hold(self, hold: Hold, state: HoldState, debit: int = 0) -> None:
        account = self.accounts[hold.account_id]
        account.held -= hold.amount
        account.available += hold.amount - debit
        hold.state = state

    def _apply_deposit(self, account_id: int, amount: int) -> bytes:
        account = self.accounts.get(account_id, Account())
        if account.available + account.held + amount > MAX_BALANCE:
            return encode_result(Code.BALANCE_OVERFLOW, account)
        account.available += amount
        self.accounts[account_id] = account
        return encode_result(Code.OK, account)

    def _apply_hold(self, account_id: int, hold_id: bytes, amount: int, timeout_ms: int) -> bytes:
        if hold := self.holds.get(hold_id):
            return encode_result(Code.HOLD_RELEASED if hold.state == HoldState.RELEASED_EARLY else Code.DUPLICATE_HOLD)
        account = self.accounts.get(account_id)
        if account is None:
            return encode_result(Code.UNKNOWN_ACCOUNT)
        if amount > account.available:
            return encode_result(Code.INSUFFICIENT_FUNDS, account)
        account.available -= amount
        account.held += amount
        self.last_start_ns = max(self.time_ns, self.last_start_ns + 1)
        deadline_ns = self.last_start_ns + timeout_ms * 1_000_000
        self.holds[hold_id] = Hold(HoldState.OPEN, account_id, amount, deadline_ns)
        heapq.heappush(self.deadlines, (deadline_ns, hold_id))
        return encode_result(Code.OK, account)

    def _apply_close(self, hold_id: bytes, state: HoldState, debit: int) -> bytes:
        hold = self.holds.get(hold_id)
        if hold is None:
            if state == HoldState.SETTLED:
                return encode_result(Code.UNKNOWN_HOLD)
            self.holds[hold_id] = Hold(HoldState.RELEASED_EARLY)
            return encode_result(Code.OK)
        if self._is_overdue(hold):
            self._close_hold(hold, HoldState.EXPIRED)
        if hold.state != HoldState.OPEN:
            return encode_result(CLOSED_HOLD_CODES[hold.state])
        account = self.accounts[hold.account_id]
        if debit > hold.amount:
            return encode_result(Code.SETTLE_ABOVE_HOLD, account)
        self._close_hold(hold, state, debit)
        return encode_result(Code.OK, account)
