"""Compares the histories of two nodes, as specified under "Term starts" in docs/reference/stream-protocol.md."""

import struct
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from .errors import ProtocolError
from .stream_protocol import LEADER_NOTICE_SIZE_BYTES

_NOTICE = struct.Struct(f"<{LEADER_NOTICE_SIZE_BYTES}xII")  # The count and the checksum of the term starts.
_TERM_START = struct.Struct("<QQQQ")


class TermStart(NamedTuple):
    log_index: int
    term: int
    checksum: int
    max_previous_term: int


def decode_term_starts(notice: bytes) -> list[TermStart]:
    """`notice` is the payload of a notice frame."""
    count, checksum = _NOTICE.unpack_from(notice.ljust(_NOTICE.size, b"\0"))
    data = notice[_NOTICE.size : _NOTICE.size + count * _TERM_START.size]
    if len(data) != count * _TERM_START.size or (data and xxh3_64_intdigest(data) & 0xFFFFFFFF != checksum):
        raise ProtocolError(f"the term starts of a notice are corrupt: count={count}")
    return [TermStart(*fields) for fields in _TERM_START.iter_unpack(data)]


def has_conflict(starts: list[TermStart], other_starts: list[TermStart]) -> bool:
    """Returns whether the two lists provably belong to different histories."""
    pairs = (sorted((start, other_start)) for start in starts for other_start in other_starts)
    return any(
        earlier.checksum != later.checksum if earlier.log_index == later.log_index
        else earlier.term > later.max_previous_term
        for earlier, later in pairs
    )
