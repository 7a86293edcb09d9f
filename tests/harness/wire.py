"""A client for docs/reference/protocol.md and docs/reference/stream-protocol.md. It shares no code with the product."""

import asyncio
import ssl
import struct
import tomllib
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

HELLO = struct.Struct("<IHBBQII")
REQUEST_HEADER = struct.Struct("<IH2xQQQ")
REPLY_HEADER = struct.Struct("<IH2xQQQ20xIBB6x")
STREAM_REQUEST = struct.Struct("<IH2xQQIB3x")
STREAM_HEADER = struct.Struct("<IH2xQQq")
ENTRY_HEADER = struct.Struct("<QQQqQQIIHHBB2x")
CONNECT_TIMEOUT_S = 5.0
MAX_WINDOW_SIZE = 16384

Channel = IntEnum("Channel", "CLIENT STREAM", start=2)
RequestType = IntEnum(
    "RequestType",
    "COMMAND QUERY REGISTER_SESSION KEEP_ALIVE CLOSE_SESSION WATCH_LEADER GET_STATUS GET_STATUS_DETAILS "
    "OPEN_DATAGRAM_CHANNEL",
)
Status = IntEnum(
    "Status", "OK BUSY NOT_LEADER OUTCOME_UNKNOWN SESSION_EXPIRED RESULT_DISCARDED INVALID_REQUEST", start=0
)
EntryType = IntEnum("EntryType", "COMMAND NO_OP MEMBERSHIP SETTINGS REGISTER_SESSION CLOSE_SESSION CHECKPOINT")
StreamFrameType = IntEnum("StreamFrameType", "ENTRIES HEARTBEAT SNAPSHOT_INFO SNAPSHOT_DATA ERROR", start=16)

# What a connection raises when its node is down, restarting or unreachable.
CONNECTION_ERRORS = (OSError, EOFError)


class Reply(NamedTuple):
    request_type: int
    session_id: int
    sequence: int
    log_index: int
    leader_id: int
    status: int
    reason: int
    payload: bytes


class Entry(NamedTuple):
    checksum: int
    log_index: int
    term: int
    timestamp_ns: int
    session_id: int
    sequence: int
    payload_checksum: int
    commit_distance: int
    mark_distance: int
    payload_size_bytes: int
    entry_type: int
    withheld_roles: int
    payload: bytes


class NodeStatus(NamedTuple):
    node_id: int
    is_leader: bool
    is_verified: bool
    is_serving: bool
    term: int
    commit_index: int
    applied_index: int
    first_retained_index: int
    log_checksum: int
    result_checksum: int
    hot_path_allocations: int
    voter_ids: list[int]


class ClusterFile:
    """The addresses, directories and certificates in a cluster.toml."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.values = tomllib.loads(path.read_text())
        self.replica_ids: list[int] = [node["id"] for node in self.values["replica"]]
        self.observer_ids: list[int] = [node["id"] for node in self.values.get("observer", [])]
        self.nodes = {node["id"]: node for node in self.values["replica"] + self.values.get("observer", [])}
        self.tls_contexts = {
            channel: self.create_tls_context(name) if self.values["tls"] else None
            for channel, name in ((Channel.CLIENT, "client"), (Channel.STREAM, "subscriber"))
        }

    def create_tls_context(self, name: str) -> ssl.SSLContext:
        directory = self.path.parent / self.values["tls_directory"]
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.check_hostname = False
        context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
        return context

    def get_data_directory(self, node_id: int) -> Path:
        default_name = f"replica-{node_id}"
        return self.path.parent / str(self.nodes[node_id].get("data_directory", default_name))

    def get_marker_path(self, node_id: int) -> Path:
        return Path(self.values["marker_directory"], f"flatlog-{self.values['cluster_id']}-{node_id}.marker")

    async def open_channel(
        self, node_id: int, channel: Channel, tls_context: ssl.SSLContext | None = None
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Connects and completes the handshake. Raises one of CONNECTION_ERRORS."""
        node, tls_context = self.nodes[node_id], tls_context or self.tls_contexts[channel]
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(node["host"], node["port"], ssl=tls_context)
            try:
                writer.write(HELLO.pack(0x474F4C46, 1, channel, 0, self.values["cluster_id"], 0, node_id))
                error_size_bytes = HELLO.unpack(await reader.readexactly(HELLO.size))[3]
                if error_size_bytes:
                    raise RuntimeError(f"node_id={node_id} refused the handshake: {await reader.read()!r}")
            except BaseException:
                writer.transport.abort()
                raise
        return reader, writer

    async def fetch_status(self, node_id: int, timeout_s: float = 1.0) -> NodeStatus | None:
        """Returns None if the node does not answer within `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                reader, writer = await self.open_channel(node_id, Channel.CLIENT)
                try:
                    writer.write(encode_request(RequestType.GET_STATUS, 0, 0, 0, b""))
                    reply = decode_reply(await read_frame(reader))
                finally:
                    writer.transport.abort()
        except CONNECTION_ERRORS:
            return None
        return decode_status(reply.payload) if reply.status == Status.OK else None


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    prefix = await reader.readexactly(4)
    return prefix + await reader.readexactly(int.from_bytes(prefix, "little") - 4)


def encode_request(request_type: int, session_id: int, sequence: int, mark: int, payload: bytes) -> bytes:
    return REQUEST_HEADER.pack(REQUEST_HEADER.size + len(payload), request_type, session_id, sequence, mark) + payload


def encode_subscription(first_index: int) -> bytes:
    return STREAM_REQUEST.pack(STREAM_REQUEST.size, 1, first_index, 2**64 - 1, 131072, 0)


def decode_reply(frame: bytes) -> Reply:
    return Reply._make((*REPLY_HEADER.unpack_from(frame)[1:], frame[REPLY_HEADER.size :]))


def decode_status(payload: bytes) -> NodeStatus:
    node_id, role, recovery_state, is_serving = struct.unpack_from("<I4xBBxB", payload)
    term, *indexes_and_checksums = struct.unpack_from("<Q16x5Q", payload, 16)
    (allocation_count,) = struct.unpack_from("<Q", payload, 152)
    (member_count,) = struct.unpack_from("<I", payload, 392)
    members = [struct.unpack_from("<II", payload, 400 + 136 * index) for index in range(member_count)]
    voter_ids = [member_id for member_id, is_voter in members if is_voter]
    flags = (role == 3, recovery_state == 0, is_serving == 1)
    return NodeStatus._make((node_id, *flags, term, *indexes_and_checksums, allocation_count, voter_ids))


def split_entries(data: bytes) -> Iterator[bytes]:
    """Yields each entry of `data` with its header and padding."""
    offset = 0
    while offset < len(data):
        end = offset + ENTRY_HEADER.size + (int.from_bytes(data[offset + 58 : offset + 60], "little") + 7) // 8 * 8
        yield data[offset:end]
        offset = end


def decode_entry(data: bytes) -> Entry:
    fields = ENTRY_HEADER.unpack_from(data)
    return Entry._make((*fields, data[ENTRY_HEADER.size : ENTRY_HEADER.size + fields[9]]))
