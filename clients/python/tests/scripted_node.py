"""An in-process node whose answers a test chooses. It shares no encoding with the package."""

import contextlib
import json
import socketserver
import struct
import threading
import time
from typing import NamedTuple

from local_cluster import REPOSITORY_ROOT

from flatlog import Config, Node

CLUSTER_ID = 7


def load_vectors(name):
    return json.loads((REPOSITORY_ROOT / "tests/vectors" / name).read_text())


class Request(NamedTuple):
    type: int
    session_id: int
    sequence: int
    mark: int
    payload: bytes


def parse_request(frame):
    return Request(*struct.unpack_from("<4xH2xQQQ", frame), frame[32:])


def build_reply(request, status=0, payload=b"", leader_id=0, reason=0):
    fields = 64 + len(payload), *request[:3], 100 + request.sequence, leader_id, status, reason
    return struct.pack("<IH2xQQQ20xIBB6x", *fields) + payload


def build_notice(request, is_serving=True, leader_id=0, members=(), highest_used_id=9):
    notice = struct.pack("<8xIIII", leader_id, is_serving, len(members), highest_used_id)
    notice += b"".join(struct.pack("<II126sH", node.id, 1, node.host.encode(), node.port) for node in members)
    return build_reply(request, payload=notice.ljust(1248, b"\0"))


class _Handler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            hello = self.rfile.read(24)
            time.sleep(self.server.handshake_delay_s)
            self.wfile.write(hello[:16] + hello[20:] + bytes(4))
            while size := self.rfile.read(4):
                self.wfile.write(self.server.answer_frame(size + self.rfile.read(int.from_bytes(size, "little") - 4)))


@contextlib.contextmanager
def serve_node(answer_frame, node_id=1, handshake_delay_s=0):
    """Yields a Node that sends `answer_frame(frame)` for each frame, and disconnects on ConnectionError."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), _Handler) as server:
        server.daemon_threads = True  # The traceback of an exception can keep a client's socket open.
        server.answer_frame = answer_frame
        server.handshake_delay_s = handshake_delay_s
        threading.Thread(target=server.serve_forever, args=(0.005,)).start()
        try:
            yield Node(node_id, *server.server_address)
        finally:
            server.shutdown()


def make_config(*replicas, observers=(), election_timeout_s=10.0):
    return Config(CLUSTER_ID, replicas, observers, election_timeout_s=election_timeout_s)
