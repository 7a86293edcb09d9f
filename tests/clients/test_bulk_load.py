"""Each language has the option to wait in an overload.

A driver sets it, submits 99 commands, reads a line and submits one more. It exits with 0 if all 100 succeed.
"""

import collections
import struct
import subprocess
import threading

import pytest
from local_cluster import REPOSITORY_ROOT, TIMEOUT_S, wait_until
from scripted_node import CLUSTER_ID, RequestType, build_notice, build_reply, parse_request, serve_node

DRIVER_SOURCES = {
    "c": "tests/clients/bulk_driver.c",
    "java": "clients/java/tests/BulkDriver.java",
    "go": "clients/go/flatlog/internal/bulkdriver/main.go",
}
COMMAND_COUNT = 100


class StalledLeader:
    """Answers no command until all have arrived. It then disconnects, and answers the retries."""

    def __init__(self):
        self.attempt_counts = collections.Counter()
        self._is_stalled = True
        self._lock = threading.Lock()

    def __call__(self, frame):
        request = parse_request(frame)
        if request.type == RequestType.REGISTER_SESSION:
            return build_reply(request, payload=struct.pack("<QQq", 1, 256, 10**12))
        if request.type == RequestType.WATCH_LEADER:
            return build_notice(request)
        with self._lock:
            if request.type != RequestType.COMMAND or not self._is_stalled:
                return build_reply(request)
            self.attempt_counts[request.sequence] += 1
            if len(self.attempt_counts) < COMMAND_COUNT:
                return b""
            self._is_stalled = False
        raise ConnectionError


@pytest.mark.parametrize("language", DRIVER_SOURCES)
def test_client_that_waits_in_an_overload_accepts_commands_during_a_stall(language, installation, tmp_path):
    driver = getattr(installation, f"build_{language}")(REPOSITORY_ROOT / DRIVER_SOURCES[language], tmp_path)
    leader, config_path = StalledLeader(), tmp_path / "cluster.toml"
    with serve_node(leader) as node:
        config_path.write_text(f'cluster_id = {CLUSTER_ID}\n'
                               f'[[replica]]\nid = 1\nhost = "{node.host}"\nport = {node.port}\n')
        with subprocess.Popen([*driver, config_path], stdin=subprocess.PIPE) as process:
            try:
                # After two retransmission timeouts, a client without the option refuses further commands.
                wait_until(lambda: leader.attempt_counts[1] >= 3)
                process.communicate(b"\n", timeout=TIMEOUT_S)
            finally:
                process.kill()
    assert process.returncode == 0
