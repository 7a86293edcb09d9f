"""Byte layouts of the stream channel, as specified in docs/stream-protocol.md."""

import struct
from enum import IntEnum
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from .errors import ChecksumError, ProtocolError

MAX_INDEX = 2**64 - 1
MAX_FRAME_PAYLOAD_BYTES = 131072
LEADER_NOTICE_SIZE_BYTES = 1248

_SUBSCRIBE_TYPE = 1
_COMMAND_ENTRY_TYPE = 1
_REQUEST = struct.Struct("<IH2xQQI??2x")
# size_bytes, type, commit_index, staleness_ns
_FRAME_HEADER = struct.Struct("<IH2x8xQq")
# index and checksum of a committed entry, is_confirmed
_HEARTBEAT = struct.Struct("<Q8xQ?7x")
_ERROR = struct.Struct("<QB7x")
# checksum, index, term, timestamp_ns, session_id, sequence, payload_checksum, payload_size_bytes, type
_ENTRY_HEADER = struct.Struct("<QQQqQQI6xHB3x")


class FrameType(IntEnum):
    ENTRIES = 16
    HEARTBEAT = 17
    ERROR = 20
    NOTICE = 22


class ErrorReason(IntEnum):
    NOT_RETAINED = 1
    TOO_SLOW = 2
    TOO_MANY_SUBSCRIBERS = 3
    INVALID_REQUEST = 4
    UNREADABLE = 5
    NO_SNAPSHOT = 6
    NODE_IS_LEADER = 7


class Frame(NamedTuple):
    type: int
    commit_index: int
    staleness_ns: int
    payload: bytes


class Command(NamedTuple):
    """A committed command. `timestamp_ns` is log time since the Unix epoch; `checksum` covers the log so far."""

    log_index: int
    term: int
    timestamp_ns: int
    session_id: int
    sequence: int
    payload: bytes
    checksum: int


def compute_restored_first_index(next_index: int, cluster_id: int) -> int:
    """Returns the first index of the cluster `cluster_id` if it was restored up to `next_index - 1`."""
    return next_index + 2**40 + xxh3_64_intdigest(next_index.to_bytes(8, "little"), cluster_id) % 2**44


def encode_subscribe(first_index: int, last_index: int, avoids_leader: bool, includes_notices: bool = False) -> bytes:
    return _REQUEST.pack(
        _REQUEST.size, _SUBSCRIBE_TYPE, first_index, last_index, MAX_FRAME_PAYLOAD_BYTES, avoids_leader,
        includes_notices,
    )


def decode_frame(data: bytes) -> tuple[Frame | None, bytes]:
    """Returns the first frame of `data` if it is complete, and the remaining bytes."""
    if len(data) < _FRAME_HEADER.size:
        return None, data
    size_bytes, frame_type, commit_index, staleness_ns = _FRAME_HEADER.unpack_from(data)
    if not 0 <= size_bytes - _FRAME_HEADER.size <= MAX_FRAME_PAYLOAD_BYTES:
        raise ProtocolError(f"frame size_bytes={size_bytes} is out of range")
    if len(data) < size_bytes:
        return None, data
    return Frame(frame_type, commit_index, staleness_ns, data[_FRAME_HEADER.size : size_bytes]), data[size_bytes:]


def decode_heartbeat(payload: bytes) -> tuple[int, int, bool]:
    """Returns the index and checksum of a committed entry, and `is_confirmed`. Zeros from a node before version 0.3."""
    index, checksum, is_confirmed = _HEARTBEAT.unpack_from(payload.ljust(_HEARTBEAT.size, b"\0"))
    return index, checksum, is_confirmed


def decode_error(payload: bytes) -> tuple[ErrorReason, int]:
    """Returns the reason and `first_available_index` of an error frame."""
    try:
        first_available_index, reason = _ERROR.unpack(payload)
        return ErrorReason(reason), first_available_index
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed error frame: {error}") from error


def decode_entries(data: bytes, next_index: int, previous_checksum: int | None) -> tuple[list[Command], int, int]:
    """Verifies the entries in `data`. Returns their commands, the index after them and their last checksum.

    If `previous_checksum` is None, the header checksum of the first entry is not verified.
    """
    commands: list[Command] = []
    header_size, unpack_header, data_size = _ENTRY_HEADER.size, _ENTRY_HEADER.unpack_from, len(data)
    create_tuple = tuple.__new__  # Command's constructor is an extra Python call for each entry.
    offset = 0
    while offset + header_size <= data_size:
        (checksum, index, term, timestamp_ns, session_id, sequence, payload_checksum, payload_size_bytes,
         entry_type) = unpack_header(data, offset)
        start = offset + header_size
        if index != next_index:
            raise ProtocolError(f"received index={index}, expected {next_index}")
        if previous_checksum is not None and xxh3_64_intdigest(data[offset + 8 : start], previous_checksum) != checksum:
            raise ChecksumError(f"the header of index={index} is corrupt or belongs to another log")
        payload = data[start : start + payload_size_bytes]
        if xxh3_64_intdigest(payload) & 0xFFFFFFFF != payload_checksum:
            raise ChecksumError(f"the payload of index={index} is corrupt")
        if entry_type == _COMMAND_ENTRY_TYPE:
            commands.append(create_tuple(Command, (index, term, timestamp_ns, session_id, sequence, payload, checksum)))
        previous_checksum = checksum
        next_index += 1
        offset = start + (payload_size_bytes + 7 & ~7)
    if offset != data_size or not data or previous_checksum is None:
        raise ProtocolError(f"an entries frame of {data_size} bytes does not hold whole entries")
    return commands, next_index, previous_checksum
