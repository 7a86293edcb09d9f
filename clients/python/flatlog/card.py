"""The ledger's card commands, as specified in docs/guide/ledger.md."""

import hashlib
import struct
from enum import IntEnum, IntFlag
from typing import Any, NamedTuple

from .client import Client
from .completion import Completion
from .ledger import MAX_REQUEST_BYTES, Code
from .protocol import check_range

# operation, flags, currency, origin_time_s or version, account_id, hold_id, amount or credit_limit, id, argument
_REQUEST = struct.Struct("<BBHIQ16sQ16sQ")
_RESULT = struct.Struct("<BB6xQqQqQQ")
_ACCOUNT = struct.Struct("<BBHIqQqQ")
_HOLD = struct.Struct("<B3xIQQ")
_OUTCOME = struct.Struct("<BB6xQQ")
_BATCH = struct.Struct("<B3xIIIQQ")
_MALFORMED_RESULT = bytes([Code.MALFORMED_REQUEST]) + bytes(16)
_ROW_MASK = 2**32 - 1
_MAX_ROW_NUMBER = 1_000_000_000


class Operation(IntEnum):
    SET_ACCOUNT = 7
    HOLD = 8
    ADJUST = 9
    POST = 10
    GET_ACCOUNT = 11
    GET_HOLD = 12
    GET_OUTCOME = 13
    GET_BATCH = 14


class Flag(IntFlag):
    NONE = 0
    FORCE = 1
    PARTIAL = 2
    FINAL = 4
    REVERSE = 8
    BATCH = 16


class AccountStatus(IntEnum):
    ACTIVE = 0
    FROZEN = 1
    CLOSED = 2


class MessageId(NamedTuple):
    """Identifies a message. Every repeat and reversal has the original's. The time is since the Unix epoch."""

    id: int
    origin_time_s: int


class Request(NamedTuple):
    """Amounts are integers in minor units, and `currency` is an ISO 4217 number. Unused fields must be 0."""

    operation: Operation
    id: int = 0
    origin_time_s: int = 0
    account_id: int = 0
    counterparty_id: int = 0
    hold_id: int = 0
    amount: int = 0
    currency: int = 0
    flags: Flag = Flag.NONE
    timeout_s: int = 0
    version: int = 0
    credit_limit: int = 0
    status: AccountStatus = AccountStatus.ACTIVE
    user_data: bytes = b""
    expected_next_version: int = 0  # If it is not 0, SET_ACCOUNT requires it to be the account's version plus 1.


class Result(NamedTuple):
    """True exactly if the command has taken effect, now or as an earlier original.

    `posted`, `held`, `available` and `hold_remaining` are the present values, also in a repeat.
    """

    code: Code
    is_repeat: bool
    hold_was_open: bool
    has_balances: bool
    applied_amount: int
    posted: int
    held: int
    available: int
    hold_remaining: int
    original_index: int
    log_index: int

    def __bool__(self) -> bool:
        return self.code is Code.OK


class AccountResult(NamedTuple):
    """As with every query's result, it is false and its other fields are 0 unless `code` is OK."""

    code: Code
    status: AccountStatus
    currency: int
    version: int
    posted: int
    held: int
    available: int
    credit_limit: int

    def __bool__(self) -> bool:
        return self.code is Code.OK


class HoldResult(NamedTuple):
    code: Code
    deadline_s: int
    remaining: int
    captured: int

    def __bool__(self) -> bool:
        return self.code is Code.OK


class OutcomeResult(NamedTuple):
    """True if an outcome is recorded, even a decline. `outcome_code` is what a repeat of the message gets."""

    code: Code
    outcome_code: Code
    applied_amount: int
    original_index: int

    def __bool__(self) -> bool:
        return self.code is Code.OK


class BatchResult(NamedTuple):
    code: Code
    next_row: int
    applied_count: int
    declined_count: int
    applied_sum: int
    declined_sum: int

    def __bool__(self) -> bool:
        return self.code is Code.OK


_FIELD_MAXIMUMS = {
    "id": 2**128 - 1, "origin_time_s": 2**32 - 1, "account_id": 2**64 - 1, "counterparty_id": 2**64 - 1,
    "hold_id": 2**128 - 1, "amount": 2**63 - 1, "currency": 999, "flags": 255, "timeout_s": 2**32 - 1,
    "version": 2**32 - 1, "credit_limit": 2**63 - 1, "status": AccountStatus.CLOSED.value,
    "expected_next_version": 2**32 - 1,
}
_MESSAGE_FIELDS = {"id", "origin_time_s", "account_id", "hold_id", "amount", "currency", "flags"}
_USED_FIELDS = {
    Operation.SET_ACCOUNT: {"account_id", "currency", "version", "credit_limit", "status", "expected_next_version"},
    Operation.HOLD: _MESSAGE_FIELDS | {"timeout_s"},
    Operation.ADJUST: _MESSAGE_FIELDS | {"timeout_s"},
    Operation.POST: _MESSAGE_FIELDS | {"counterparty_id"},
    Operation.GET_ACCOUNT: {"account_id"},
    Operation.GET_HOLD: {"account_id", "hold_id"},
    Operation.GET_OUTCOME: {"id", "origin_time_s"},
    Operation.GET_BATCH: {"id"},
}
_VALID_FLAGS = {
    Operation.HOLD: Flag.FORCE | Flag.PARTIAL | Flag.REVERSE | Flag.BATCH,
    Operation.ADJUST: Flag.FORCE | Flag.BATCH,
    Operation.POST: Flag.FORCE | Flag.PARTIAL | Flag.FINAL | Flag.REVERSE | Flag.BATCH,
}


def derive_id(key: bytes | str) -> int:
    """Returns the id for the network's key of a message or a transaction. A `str` is encoded as UTF-8."""
    digest = hashlib.sha256(key.encode() if isinstance(key, str) else key).digest()
    return int.from_bytes(digest[5:16], "little") << 40


def make_row_id(batch_id: int, row_number: int) -> int:
    """Returns the id of a message with `Flag.BATCH`. Rows start at 1, and take the low 32 bits of `batch_id`."""
    check_range("row_number", row_number, 1, _MAX_ROW_NUMBER)
    if batch_id & _ROW_MASK:
        raise ValueError(f"the low 32 bits of batch_id={batch_id} are not 0; use derive_id")
    return batch_id | row_number


def _check_message(request: Request) -> None:
    flags = int(request.flags)
    if flags & ~int(_VALID_FLAGS[request.operation]) or any(
            flags & pair == pair for pair in (Flag.FORCE | Flag.PARTIAL, Flag.REVERSE | Flag.BATCH)):
        raise ValueError(f"flags={request.flags!r} is not valid in operation={request.operation!r}")
    if request.operation != Operation.POST:
        check_range("hold_id", request.hold_id, 1, 2**128 - 1)
    elif request.counterparty_id == request.account_id:
        raise ValueError(f"counterparty_id={request.counterparty_id} equals account_id")
    if flags & Flag.BATCH:
        check_range("the batch id", request.id >> 32, 1, 2**96 - 1)
        check_range("the row number", request.id & _ROW_MASK, 1, _MAX_ROW_NUMBER)
    else:
        check_range("id", request.id, 1, 2**128 - 1)


def encode_request(request: Request) -> bytes:
    """Raises ValueError or TypeError, naming the field, if the ledger would decline `request` as malformed."""
    used_fields = _USED_FIELDS[Operation(request.operation)]
    for name, maximum in _FIELD_MAXIMUMS.items():
        check_range(name, getattr(request, name), 0, maximum if name in used_fields else 0)
    check_range("len(user_data)", len(request.user_data), 0, MAX_REQUEST_BYTES - _REQUEST.size)
    if request.operation in _VALID_FLAGS:
        _check_message(request)
    # An operation uses at most one of the fields that share an offset.
    return _REQUEST.pack(
        request.operation, request.flags, request.currency, request.origin_time_s or request.version,
        request.account_id, request.hold_id.to_bytes(16, "little"), request.amount or request.credit_limit,
        (request.id or request.expected_next_version).to_bytes(16, "little"),
        request.counterparty_id or request.timeout_s or request.status,
    ) + request.user_data


def decode_request(payload: bytes) -> Request:
    """Decodes a subscribed command. Raises ValueError for a command of version 2 and for a malformed one."""
    check_range("len(payload)", len(payload), _REQUEST.size, MAX_REQUEST_BYTES)
    operation, flags, currency, word, account_id, hold_id, amount, message_id, argument = _REQUEST.unpack_from(payload)
    request = Request(Operation(operation), int.from_bytes(message_id, "little"), account_id=account_id,
                      hold_id=int.from_bytes(hold_id, "little"), currency=currency, flags=Flag(flags),
                      user_data=payload[_REQUEST.size :])
    if operation == Operation.SET_ACCOUNT:
        request = request._replace(id=0, version=word, credit_limit=amount, status=AccountStatus(argument),
                                   expected_next_version=request.id)
    elif operation == Operation.POST:
        request = request._replace(origin_time_s=word, amount=amount, counterparty_id=argument)
    else:
        request = request._replace(origin_time_s=word, amount=amount, timeout_s=argument)
    encode_request(request)
    return request


def _unpack_result(completion: Completion, layout: struct.Struct) -> tuple[Any, ...]:
    data = completion.raise_for_status().result
    if len(data) != layout.size and data != _MALFORMED_RESULT:
        raise ValueError(f"a result of {len(data)} bytes is not that of the card request; check state_machine in "
                         "cluster.toml")
    code, *fields = layout.unpack(data.ljust(layout.size, b"\0"))
    return Code(code), *fields


def decode_result(completion: Completion) -> Result:
    """Decodes a command's result. Raises RefusedError or OutcomeUnknownError unless the status is OK."""
    code, flags, *values = _unpack_result(completion, _RESULT)
    return Result._make((code, bool(flags & 1), bool(flags & 2), bool(flags & 4), *values, completion.log_index))


class CardLedger:
    """Blocking card calls. A decline is a false result with its `code`; exceptions are those of Client.

    After OutcomeUnknownError, repeat the call with the same arguments: it takes effect once.
    """

    def __init__(self, client: Client) -> None:
        self._client = client

    def execute_command(self, request: Request) -> Result:
        return decode_result(self._client.execute_command(encode_request(request)))

    def set_account(self, account_id: int, *, version: int, currency: int, credit_limit: int = 0,
                    status: AccountStatus = AccountStatus.ACTIVE, user_data: bytes = b"") -> Result:
        """Creates the account, or replaces all of its settings if `version` is above the stored one."""
        return self.execute_command(Request(Operation.SET_ACCOUNT, account_id=account_id, currency=currency,
                                            version=version, credit_limit=credit_limit, status=status,
                                            user_data=user_data))

    def hold(self, message: MessageId, *, account_id: int, hold_id: int, amount: int, currency: int,
             flags: Flag = Flag.NONE, timeout_s: int = 0, user_data: bytes = b"") -> Result:
        """Adds `amount` to the hold, which is created if needed."""
        return self.execute_command(Request(Operation.HOLD, *message, account_id, 0, hold_id, amount, currency, flags,
                                            timeout_s, user_data=user_data))

    def adjust(self, message: MessageId, *, account_id: int, hold_id: int, total: int, currency: int,
               flags: Flag = Flag.NONE, timeout_s: int = 0, user_data: bytes = b"") -> Result:
        """Lowers the hold's total, or with `Flag.FORCE` also raises it. A `total` of 0 releases the hold."""
        return self.execute_command(Request(Operation.ADJUST, *message, account_id, 0, hold_id, total, currency, flags,
                                            timeout_s, user_data=user_data))

    def post(self, message: MessageId, *, account_id: int, counterparty_id: int, amount: int, currency: int,
             hold_id: int = 0, flags: Flag = Flag.NONE, user_data: bytes = b"") -> Result:
        """Moves `amount` from the account to the counterparty, and captures it from the hold, if that is open."""
        return self.execute_command(Request(Operation.POST, *message, account_id, counterparty_id, hold_id, amount,
                                            currency, flags, user_data=user_data))

    def get_account(self, account_id: int) -> AccountResult:
        code, status, *values = self._execute_query(Request(Operation.GET_ACCOUNT, account_id=account_id), _ACCOUNT)
        return AccountResult(code, AccountStatus(status), *values)

    def get_hold(self, account_id: int, hold_id: int) -> HoldResult:
        query = Request(Operation.GET_HOLD, account_id=account_id, hold_id=hold_id)
        return HoldResult._make(self._execute_query(query, _HOLD))

    def get_outcome(self, message: MessageId) -> OutcomeResult:
        code, outcome_code, *values = self._execute_query(Request(Operation.GET_OUTCOME, *message), _OUTCOME)
        return OutcomeResult(code, Code(outcome_code), *values)

    def get_batch(self, batch_id: int) -> BatchResult:
        return BatchResult._make(self._execute_query(Request(Operation.GET_BATCH, batch_id), _BATCH))

    def _execute_query(self, query: Request, layout: struct.Struct) -> tuple[Any, ...]:
        return _unpack_result(self._client.execute_query(encode_request(query)), layout)
