"""An in-process node whose answers a test chooses. It shares no encoding with the package."""

import contextlib
import json
import socketserver
import struct
import threading
import time
from enum import IntEnum
from typing import NamedTuple

from local_cluster import REPOSITORY_ROOT

from flatlog import Config, Node, Status

CLUSTER_ID = 7


def load_vectors(name):
    return json.loads((REPOSITORY_ROOT / "tests/vectors" / name).read_text())


class RequestType(IntEnum):
    COMMAND = 1
    QUERY = 2
    REGISTER_SESSION = 3
    KEEP_ALIVE = 4
    CLOSE_SESSION = 5
    WATCH_LEADER = 6
    OPEN_DATAGRAM_CHANNEL = 9


class Request(NamedTuple):
    type: int
    session_id: int
    sequence: int
    mark: int
    payload: bytes


def parse_request(frame):
    return Request(*struct.unpack_from("<4xH2xQQQ", frame), frame[32:])


def build_reply(request, status=0, payload=b"", leader_id=0, reason=0, request_interval=0):
    fields = 64 + len(payload), *request[:3], 100 + request.sequence, leader_id, status, reason, request_interval
    return struct.pack("<IH2xQQQ20xIBBH4x", *fields) + payload


def build_notice(request, is_serving=True, leader_id=0, members=(), highest_used_id=9, term=1):
    notice = struct.pack("<QIIII", term, leader_id, is_serving, len(members), highest_used_id)
    notice += b"".join(struct.pack("<II126sH", node.id, 1, node.host.encode(), node.port) for node in members)
    return build_reply(request, payload=notice.ljust(1248, b"\0"))


class _Handler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            hello = self.rfile.read(24)
            time.sleep(self.server.handshake_delay_s)
            refusal = self.server.get_refusal()
            self.wfile.write(hello[:7] + bytes([len(refusal)]) + hello[8:16] + hello[20:] + bytes(4) + refusal)
            while size := self.rfile.read(4):
                frame = size + self.rfile.read(int.from_bytes(size, "little") - 4)
                if frame[4] == RequestType.OPEN_DATAGRAM_CHANNEL:  # Like a node without its UDP port.
                    self.wfile.write(build_reply(parse_request(frame), Status.INVALID_REQUEST))
                else:
                    answer = self.server.answer_frame(frame)
                    self.wfile.writelines([answer] if isinstance(answer, bytes) else answer)


@contextlib.contextmanager
def serve_node(answer_frame, node_id=1, handshake_delay_s=0, get_refusal=bytes):
    """Yields a Node that sends `answer_frame(frame)` for each frame, and disconnects on ConnectionError.

    An answer may also be an iterator of bytes. It refuses a handshake with `get_refusal()`, unless that is empty.
    """
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), _Handler) as server:
        server.daemon_threads = True  # The traceback of an exception can keep a client's socket open.
        server.answer_frame = answer_frame
        server.handshake_delay_s = handshake_delay_s
        server.get_refusal = get_refusal
        threading.Thread(target=server.serve_forever, args=(0.005,)).start()
        try:
            yield Node(node_id, *server.server_address)
        finally:
            server.shutdown()


def make_config(*replicas, observers=(), election_timeout_s=10.0):
    return Config(CLUSTER_ID, replicas, observers, election_timeout_s=election_timeout_s)
