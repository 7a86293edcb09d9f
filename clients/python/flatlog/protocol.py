"""The limits, statuses and reasons of docs/reference/protocol.md."""

from enum import IntEnum

MAX_INDEX = 2**64 - 1
MAX_PAYLOAD_BYTES = 4096
MAX_WINDOW_SIZE = 16384


class Status(IntEnum):
    """The outcome of a request. Every value but OK and OUTCOME_UNKNOWN means that it was not applied."""

    OK = 0
    BUSY = 1
    NOT_LEADER = 2
    OUTCOME_UNKNOWN = 3
    SESSION_EXPIRED = 4
    RESULT_DISCARDED = 5
    INVALID_REQUEST = 6


class Reason(IntEnum):
    """The cause of Status.BUSY or Status.INVALID_REQUEST, or of a command without a result."""

    NONE = 0
    RING_FULL = 1
    WINDOW_FULL = 2
    SESSIONS_FULL = 3
    LOG_FULL = 4
    QUEUE_FULL = 5
    CHANGE_IN_PROGRESS = 6
    MALFORMED_FRAME = 16
    COMMAND_TOO_LARGE = 17
    SEQUENCE_REUSED = 18
    MARK_ABOVE_SEQUENCE = 19
    WINDOW_SIZE_OUT_OF_RANGE = 20
    SESSION_OF_OTHER_IDENTITY = 21
    PERMISSION_DENIED = 22
    QUERY_FAILED = 28
    LEARNER_CERTIFICATE = 29
    UPGRADE_INCOMPLETE = 30
    REVOCATIONS_FULL = 31
    RESULT_TOO_LARGE = 32
    COMMAND_SKIPPED = 33


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    """Raises TypeError or ValueError unless the parameter `name` is an integer in the inclusive range."""
    if not isinstance(value, int):
        raise TypeError(f"{name}={value!r} is not an int")
    if not minimum <= value <= maximum:
        raise ValueError(f"{name}={value} is not between {minimum} and {maximum}")
