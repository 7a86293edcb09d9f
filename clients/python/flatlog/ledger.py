"""The ledger's result codes and the commands of version 2, as specified in docs/guide/ledger.md."""

import secrets
import struct
import threading
import time
from enum import IntEnum
from typing import NamedTuple

from .client import Client
from .completion import Completion, OutcomeUnknownError
from .fork_detector import ForkDetector
from .protocol import check_range

MAX_REQUEST_BYTES = 512
_MAX_U64 = 2**64 - 1
_REQUEST = struct.Struct("<BB2xIQQQQ")
_BALANCE = struct.Struct("<BQQ")
_HOLD = struct.Struct("<BQQq")
_REQUIRES_VERSION_2 = 1
_TIME_ORDERED_MARKER = 0xF1A71D
_SOURCE_BITS = 40
# Above the usual delay between two clock reads, because the ledger tracks a limited number of sources.
_MAX_OFFSET_CHANGE_NS = 500_000_000


class Operation(IntEnum):
    DEPOSIT = 1
    HOLD = 2
    RELEASE = 3
    SETTLE = 4
    BALANCE = 5
    GET_HOLD = 6


class Code(IntEnum):
    """OK, or why the ledger declined a request."""

    OK = 0
    MALFORMED_REQUEST = 1
    UNKNOWN_ACCOUNT = 2
    INSUFFICIENT_FUNDS = 3
    BALANCE_OVERFLOW = 4
    DUPLICATE_HOLD = 5
    UNKNOWN_HOLD = 6
    HOLD_RELEASED = 7
    HOLD_SETTLED = 8
    HOLD_EXPIRED = 9
    SETTLE_ABOVE_HOLD = 10
    ACCOUNTS_FULL = 11
    HOLDS_FULL = 12
    EARLY_RELEASES_FULL = 13
    DUPLICATE_DEPOSIT = 14
    ID_CONFLICT = 15
    ID_TOO_OLD = 16
    ID_TOO_NEW = 17
    HOLD_MISMATCH = 18
    DEPOSITS_FULL = 19
    REVERSED = 20
    IDS_FULL = 21
    BATCHES_FULL = 22
    CURRENCY_MISMATCH = 23
    ACCOUNT_CLOSED = 24
    ACCOUNT_FROZEN = 25
    STALE_VERSION = 26
    ROW_PROCESSED = 27
    ROW_OUT_OF_ORDER = 28
    UNKNOWN_MESSAGE = 29
    UNKNOWN_BATCH = 30


class HoldState(IntEnum):
    OPEN = 1
    RELEASED = 2
    SETTLED = 3
    EXPIRED = 4
    RELEASED_EARLY = 5


class Request(NamedTuple):
    """Amounts are integers in minor units. A hold with `timeout_ms` 0 gets the cluster's default.

    A deposit's id is in `hold_id`, and 0 means none.
    """

    operation: Operation
    account_id: int = 0
    hold_id: int = 0
    amount: int = 0
    timeout_ms: int = 0
    user_data: bytes = b""


class Hold(NamedTuple):
    """The fields after `state` are 0 unless the hold is open."""

    state: HoldState
    account_id: int
    amount: int
    deadline_ns: int


class Result(NamedTuple):
    """True only if `code` is OK. `hold` is set only by a successful `get_hold`."""

    code: Code
    available: int
    held: int
    log_index: int
    hold: Hold | None = None

    def __bool__(self) -> bool:
        return self.code is Code.OK


class _IdGenerator:
    def __init__(self, last_time_ns: int = 0) -> None:
        self._fork_detector = ForkDetector()
        self._clock_offset_ns = time.time_ns() - time.monotonic_ns()
        self._lock = threading.RLock()
        self._low_half = _TIME_ORDERED_MARKER << _SOURCE_BITS | secrets.randbits(_SOURCE_BITS)
        self.last_time_ns = last_time_ns

    def may_be_copied(self) -> bool:
        """The resumption of a saved process image changes the difference between the two clocks."""
        offset_change_ns = time.time_ns() - time.monotonic_ns() - self._clock_offset_ns
        return self._fork_detector.has_forked() or abs(offset_change_ns) > _MAX_OFFSET_CHANGE_NS

    def generate_id(self) -> int:
        now_ns = time.time_ns()
        with self._lock:  # The block has no call, at which a signal handler could generate an id.
            time_ns = self.last_time_ns = now_ns if now_ns > self.last_time_ns else self.last_time_ns + 1
        return time_ns << 64 | self._low_half


_ID_GENERATOR = _IdGenerator()
_REPEAT_CODES = {
    Operation.DEPOSIT: Code.DUPLICATE_DEPOSIT,
    Operation.HOLD: Code.DUPLICATE_HOLD,
    Operation.RELEASE: Code.HOLD_RELEASED,
    Operation.SETTLE: Code.HOLD_SETTLED,
}


def _draw_id_source() -> None:
    global _ID_GENERATOR
    _ID_GENERATOR = _IdGenerator(_ID_GENERATOR.last_time_ns)


def generate_id() -> int:
    """Returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry."""
    # A copy of a process that kept its source could generate the same ids. Racing threads get different sources.
    if _ID_GENERATOR.may_be_copied():
        _draw_id_source()
    return _ID_GENERATOR.generate_id()


def is_time_ordered(hold_id: int) -> bool:
    """Only time-ordered ids are ever forgotten. Any other id uses space permanently."""
    return (hold_id & _MAX_U64) >> _SOURCE_BITS == _TIME_ORDERED_MARKER and 0 < hold_id >> 64 < 2**63


def was_applied(operation: Operation, code: Code, *, is_first_attempt: bool = False) -> bool:
    """Returns whether a command with this code has taken effect exactly once, now or as an earlier original.

    A first attempt has no original: the code of a repeat then means that another command has the same id.
    """
    return code == Code.OK or (not is_first_attempt and code == _REPEAT_CODES.get(operation))


def encode_request(request: Request) -> bytes:
    """Raises ValueError or TypeError, naming the field, if a field does not fit or a required id is 0."""
    operation, account_id, hold_id, amount, timeout_ms, user_data = request
    check_range("account_id", account_id, 0, _MAX_U64)
    check_range("hold_id", hold_id, 0, 2**128 - 1)
    check_range("amount", amount, 0, _MAX_U64)
    check_range("timeout_ms", timeout_ms, 0, 2**32 - 1)
    check_range("len(user_data)", len(user_data), 0, MAX_REQUEST_BYTES - _REQUEST.size)
    if hold_id == 0 and Operation.HOLD <= operation <= Operation.SETTLE:
        raise ValueError("hold_id=0 is not valid in a hold, release or settle; use generate_id()")
    # Version 1 of the ledger could apply a repeat of these commands, and the flag makes it decline them.
    has_deposit_id = operation == Operation.DEPOSIT and hold_id != 0
    flags = _REQUIRES_VERSION_2 if has_deposit_id or (operation <= Operation.SETTLE and is_time_ordered(hold_id)) else 0
    fields = _REQUEST.pack(operation, flags, timeout_ms, account_id, hold_id & _MAX_U64, hold_id >> 64, amount)
    return fields + user_data


def decode_request(payload: bytes) -> Request:
    """Decodes a subscribed command. Raises ValueError if it is malformed: the log has declined commands too."""
    check_range("len(payload)", len(payload), _REQUEST.size, MAX_REQUEST_BYTES)
    if payload[1] > _REQUIRES_VERSION_2 or any(payload[2:4]):
        raise ValueError(f"the flags and reserved bytes {payload[1:4].hex()} of a ledger request have an unknown bit")
    operation, _, timeout_ms, account_id, hold_id_low, hold_id_high, amount = _REQUEST.unpack_from(payload)
    hold_id = hold_id_high << 64 | hold_id_low
    return Request(Operation(operation), account_id, hold_id, amount, timeout_ms, payload[_REQUEST.size :])


def decode_result(completion: Completion) -> Result:
    """Raises RefusedError or OutcomeUnknownError unless the status of `completion` is OK."""
    data = completion.raise_for_status().result
    hold = None
    if len(data) == _BALANCE.size + _HOLD.size:
        state, account_id, amount, deadline_ns = _HOLD.unpack_from(data, _BALANCE.size)
        hold = Hold(HoldState(state), account_id, amount, deadline_ns)
    elif len(data) != _BALANCE.size:
        raise ValueError(f"a result of {len(data)} bytes is not the ledger's; check state_machine in cluster.toml")
    code, available, held = _BALANCE.unpack_from(data)
    return Result(Code(code), available, held, completion.log_index, hold)


class Ledger:
    """Blocking ledger calls. A decline is a false Result with its `code`; exceptions are those of Client."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def deposit(self, account_id: int, amount: int, *, deposit_id: int | None = None,
                user_data: bytes = b"") -> Result:
        """Adds `amount` to the account, which is created if needed. A nonzero `deposit_id` is applied only once.

        The default is a new id. Retry with `OutcomeUnknownError.deposit_id`. Ledger version 1 declines every id but 0.
        """
        if deposit_id is None:
            result = self.deposit(account_id, amount, deposit_id=generate_id(), user_data=user_data)
            if result.code not in (Code.DUPLICATE_DEPOSIT, Code.ID_CONFLICT):
                return result
            # A new id cannot be a repeat, so a copy of this process image has generated the same one.
            _draw_id_source()
            deposit_id = generate_id()
        check_range("deposit_id", deposit_id, 0, 2**128 - 1)
        request = Request(Operation.DEPOSIT, account_id, deposit_id, amount, user_data=user_data)
        try:
            return self._execute_command(request)
        except OutcomeUnknownError as error:
            error.deposit_id = deposit_id
            raise

    def hold(self, account_id: int, hold_id: int, amount: int, *, timeout_ms: int = 0,
             user_data: bytes = b"") -> Result:
        """Moves `amount` from `available` to `held`, until it is settled, released or `timeout_ms` passes."""
        return self._execute_command(Request(Operation.HOLD, account_id, hold_id, amount, timeout_ms, user_data))

    def release(self, hold_id: int, *, account_id: int = 0, amount: int = 0, user_data: bytes = b"") -> Result:
        """Returns the hold's whole amount to `available`. A nonzero `account_id` or `amount` must be the hold's."""
        return self._execute_command(Request(Operation.RELEASE, account_id, hold_id, amount, user_data=user_data))

    def settle(self, hold_id: int, amount: int, *, account_id: int = 0, user_data: bytes = b"") -> Result:
        """Debits `amount` and releases the remainder of the hold. A nonzero `account_id` must be the hold's."""
        return self._execute_command(Request(Operation.SETTLE, account_id, hold_id, amount, user_data=user_data))

    def get_balance(self, account_id: int) -> Result:
        return self._execute_query(Request(Operation.BALANCE, account_id))

    def get_hold(self, hold_id: int) -> Result:
        return self._execute_query(Request(Operation.GET_HOLD, hold_id=hold_id))

    def _execute_command(self, request: Request) -> Result:
        return decode_result(self._client.execute_command(encode_request(request)))

    def _execute_query(self, request: Request) -> Result:
        return decode_result(self._client.execute_query(encode_request(request)))
