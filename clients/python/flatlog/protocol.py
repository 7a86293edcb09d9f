"""Byte layouts of the handshake and the client channel, as specified in docs/reference/protocol.md."""

import struct
from enum import IntEnum
from typing import NamedTuple

from .config import Node
from .errors import HandshakeError, ProtocolError

MAX_PAYLOAD_BYTES = 4096
MAX_REPLY_BYTES = 4096
MAX_WINDOW_SIZE = 16384

HELLO = struct.Struct("<4sHBBQII")
# size_bytes, type, session_id, sequence, mark
REQUEST_HEADER = struct.Struct("<IH2xQQQ")
# size_bytes, type, session_id, sequence, index, leader_id, status, reason; the timing fields are skipped
REPLY_HEADER = struct.Struct("<IH2xQQQ20xIBB6x")
WINDOW_SIZE = struct.Struct("<Q")
# session_id, window_size, timeout_ns
SESSION_GRANT = struct.Struct("<QQq")

_MAGIC = b"FLOG"
_VERSION = 1
_LEADER_NOTICE = struct.Struct("<16xI4x1224s")
_LEADERSHIP = struct.Struct("<8xIIII")
_MEMBER = struct.Struct("<II126sH")

# type, session_id, sequence, index, leader_id, status, reason, payload. A plain tuple is the cheapest to create.
Reply = tuple[int, int, int, int, int, int, int, bytes]


class Channel(IntEnum):
    CLIENT = 2
    STREAM = 3


class RequestType(IntEnum):
    COMMAND = 1
    QUERY = 2
    REGISTER_SESSION = 3
    KEEP_ALIVE = 4
    CLOSE_SESSION = 5
    WATCH_LEADER = 6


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
    """The cause of Status.BUSY or Status.INVALID_REQUEST on the client channel."""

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


def check_range(name: str, value: int, minimum: int, maximum: int) -> None:
    """Raises TypeError or ValueError unless the parameter `name` is an integer in the inclusive range."""
    if not isinstance(value, int):
        raise TypeError(f"{name}={value!r} is not an int")
    if not minimum <= value <= maximum:
        raise ValueError(f"{name}={value} is not between {minimum} and {maximum}")


def encode_hello(channel: Channel, cluster_id: int, node_id: int) -> bytes:
    return HELLO.pack(_MAGIC, _VERSION, channel, 0, cluster_id, 0, node_id)


def decode_hello(data: bytes, cluster_id: int, node_id: int) -> bool:
    """Returns whether `data` holds a node's whole Hello. Raises HandshakeError for a refusal or another node."""
    if len(data) < HELLO.size:
        return False
    magic, version, _, error_size_bytes, actual_cluster_id, sender_id, _ = HELLO.unpack_from(data)
    if magic != _MAGIC:
        raise HandshakeError(f"magic={magic!r} is not {_MAGIC!r}; check the port and the tls setting")
    if len(data) < HELLO.size + error_size_bytes:
        return False
    if error_size_bytes:
        raise HandshakeError(data[HELLO.size : HELLO.size + error_size_bytes].decode(errors="replace"))
    if (version, actual_cluster_id, sender_id) != (_VERSION, cluster_id, node_id):
        raise HandshakeError(
            f"expected version={_VERSION} cluster_id={cluster_id} id={node_id}, "
            f"received version={version} cluster_id={actual_cluster_id} id={sender_id}"
        )
    return True


def encode_request(request_type: int, session_id: int, sequence: int, mark: int, payload: bytes) -> bytes:
    return REQUEST_HEADER.pack(REQUEST_HEADER.size + len(payload), request_type, session_id, sequence, mark) + payload


def decode_replies(data: bytes) -> tuple[list[Reply], bytes]:
    """Returns the whole replies at the start of `data`, and the remaining bytes."""
    replies: list[Reply] = []
    header_size, unpack_header, data_size = REPLY_HEADER.size, REPLY_HEADER.unpack_from, len(data)
    offset = 0
    while offset + header_size <= data_size:
        size_bytes, reply_type, session_id, sequence, index, leader_id, status, reason = unpack_header(data, offset)
        if not header_size <= size_bytes <= MAX_REPLY_BYTES:
            raise ProtocolError(f"reply size_bytes={size_bytes} is not between {header_size} and {MAX_REPLY_BYTES}")
        end = offset + size_bytes
        if end > data_size:
            break
        replies.append((reply_type, session_id, sequence, index, leader_id, status, reason,
                        data[offset + header_size : end]))
        offset = end
    return replies, data[offset:]


def decode_members(leader_notice: bytes) -> list[Node]:
    """Returns the members that a leader notice lists."""
    if len(leader_notice) != _LEADER_NOTICE.size:
        raise ProtocolError(f"a leader notice has {len(leader_notice)} bytes, expected {_LEADER_NOTICE.size}")
    member_count, members = _LEADER_NOTICE.unpack(leader_notice)
    return [
        Node(member_id, host.rstrip(b"\0").decode(errors="replace"), port)
        for member_id, _, host, port in _MEMBER.iter_unpack(members[: member_count * _MEMBER.size])
    ]


class Leadership(NamedTuple):
    leader_id: int
    is_serving: bool
    highest_used_id: int
    highest_voter_id: int


def decode_leadership(leader_notice: bytes) -> Leadership:
    """Precondition: decode_members has accepted the notice."""
    leader_id, is_serving, member_count, highest_used_id = _LEADERSHIP.unpack_from(leader_notice)
    members = _MEMBER.iter_unpack(leader_notice[_LEADERSHIP.size :][: member_count * _MEMBER.size])
    voter_ids = [member_id for member_id, is_voter, _, _ in members if is_voter]
    return Leadership(leader_id, is_serving != 0, highest_used_id, max(voter_ids, default=0))
