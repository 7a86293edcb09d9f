"""`flatlog archive` behind proxies that interrupt its snapshot downloads."""

import contextlib
import json
import socket
import socketserver
import struct
import subprocess
import threading
import time

from local_cluster import EXECUTABLE, TIMEOUT_S

from flatlog.config import load_config

HELLO_SIZE_BYTES = 24

FRAME_HEADER = struct.Struct("<IH2x")
SNAPSHOT_INFO_TYPE = 18
INTERRUPTION_DELAY_S = 0.6


def read_frame(stream):
    header = stream.recv(FRAME_HEADER.size, socket.MSG_WAITALL)
    size_bytes, frame_type = FRAME_HEADER.unpack(header)
    return frame_type, header + stream.recv(size_bytes - len(header), socket.MSG_WAITALL)


class InterruptingHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError, struct.error), socket.create_connection(self.server.node_address) as node:
            node.sendall(self.request.recv(HELLO_SIZE_BYTES, socket.MSG_WAITALL))
            self.request.sendall(node.recv(HELLO_SIZE_BYTES, socket.MSG_WAITALL))
            frame_type, frame = read_frame(self.request)
            node.sendall(frame)
            while frame_type != SNAPSHOT_INFO_TYPE:
                frame_type, frame = read_frame(node)
                self.request.sendall(frame)
            self.server.interruption_count += 1
            time.sleep(INTERRUPTION_DELAY_S)


def test_interrupted_downloads_do_not_restart_the_timeout(start_cluster, tmp_path):
    cluster = start_cluster()
    index = json.loads(cluster.run("admin", "snapshot", "--json"))["index"]
    arguments = ["archive", "--directory", tmp_path / "archive", "--to", str(index)]
    cluster.run(*arguments)
    (tmp_path / "archive" / f"{2:020}.pending").touch()  # The archive needs a snapshot at or above index 1.
    config_text, proxies = cluster.config_path.read_text(), []
    with contextlib.ExitStack() as cleanup:
        for node in load_config(cluster.config_path).replicas:
            proxy = cleanup.enter_context(socketserver.ThreadingTCPServer((node.host, 0), InterruptingHandler))
            proxy.daemon_threads, proxy.node_address, proxy.interruption_count = True, (node.host, node.port), 0
            threading.Thread(target=proxy.serve_forever, args=(0.005,)).start()
            cleanup.callback(proxy.shutdown)
            config_text = config_text.replace(f"\nport = {node.port}\n", f"\nport = {proxy.server_address[1]}\n")
            proxies.append(proxy)
        (tmp_path / "proxy.toml").write_text(config_text)
        result = subprocess.run([EXECUTABLE, *arguments, "--config", tmp_path / "proxy.toml"], timeout=2 * TIMEOUT_S)
    assert result.returncode == 1
    # At most 2 downloads, each with a first pass and then 3 s. With 8 restarts, each would have at least 9 passes.
    assert 0 < sum(proxy.interruption_count for proxy in proxies) < 9 * len(proxies)
