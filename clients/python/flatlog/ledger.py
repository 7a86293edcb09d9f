"""Requests and results of the ledger state machine, as specified in docs/ledger.md."""

import struct
from enum import IntEnum
from typing import NamedTuple

from .client import Client
from .completion import Completion
from .protocol import check_range

_MAX_REQUEST_BYTES = 512
_MAX_U64 = 2**64 - 1
_REQUEST = struct.Struct("<B3xIQQQQ")
_BALANCE = struct.Struct("<BQQ")
_HOLD = struct.Struct("<BQQq")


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


class HoldState(IntEnum):
    OPEN = 1
    RELEASED = 2
    SETTLED = 3
    EXPIRED = 4
    RELEASED_EARLY = 5


class Request(NamedTuple):
    """Amounts are integers in minor units. A hold with `timeout_ms` 0 gets the cluster's default."""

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
    """`hold` is set only by a successful `get_hold`."""

    code: Code
    available: int
    held: int
    log_index: int
    hold: Hold | None = None


def encode_request(request: Request) -> bytes:
    """Raises ValueError or TypeError, naming the field, if a field does not fit."""
    operation, account_id, hold_id, amount, timeout_ms, user_data = request
    check_range("account_id", account_id, 0, _MAX_U64)
    check_range("hold_id", hold_id, 0, 2**128 - 1)
    check_range("amount", amount, 0, _MAX_U64)
    check_range("timeout_ms", timeout_ms, 0, 2**32 - 1)
    check_range("len(user_data)", len(user_data), 0, _MAX_REQUEST_BYTES - _REQUEST.size)
    return _REQUEST.pack(operation, timeout_ms, account_id, hold_id & _MAX_U64, hold_id >> 64, amount) + user_data


def decode_request(payload: bytes) -> Request:
    """Decodes a subscribed command. Raises ValueError if it is malformed: the log has declined commands too."""
    check_range("len(payload)", len(payload), _REQUEST.size, _MAX_REQUEST_BYTES)
    if any(payload[1:4]):
        raise ValueError(f"the reserved bytes {payload[1:4].hex()} of a ledger request are not 0")
    operation, timeout_ms, account_id, hold_id_low, hold_id_high, amount = _REQUEST.unpack_from(payload)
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
    """Blocking ledger calls. A decline is a Result whose `code` is not OK; exceptions are those of Client."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def deposit(self, account_id: int, amount: int, *, user_data: bytes = b"") -> Result:
        """Adds `amount` to the account, which is created if needed."""
        return self._execute_command(Request(Operation.DEPOSIT, account_id, amount=amount, user_data=user_data))

    def hold(self, account_id: int, hold_id: int, amount: int, *, timeout_ms: int = 0,
             user_data: bytes = b"") -> Result:
        """Moves `amount` from `available` to `held`, until it is settled, released or `timeout_ms` passes."""
        return self._execute_command(Request(Operation.HOLD, account_id, hold_id, amount, timeout_ms, user_data))

    def release(self, hold_id: int, *, user_data: bytes = b"") -> Result:
        """Returns the hold's amount to `available`."""
        return self._execute_command(Request(Operation.RELEASE, hold_id=hold_id, user_data=user_data))

    def settle(self, hold_id: int, amount: int, *, user_data: bytes = b"") -> Result:
        """Debits `amount` and releases the remainder of the hold."""
        return self._execute_command(Request(Operation.SETTLE, hold_id=hold_id, amount=amount, user_data=user_data))

    def get_balance(self, account_id: int) -> Result:
        return self._execute_query(Request(Operation.BALANCE, account_id))

    def get_hold(self, hold_id: int) -> Result:
        return self._execute_query(Request(Operation.GET_HOLD, hold_id=hold_id))

    def _execute_command(self, request: Request) -> Result:
        return decode_result(self._client.execute_command(encode_request(request)))

    def _execute_query(self, request: Request) -> Result:
        return decode_result(self._client.execute_query(encode_request(request)))
