"""A results subscription whose node stops answering at a snapshot request."""

import struct
import subprocess
import threading

import pytest
from local_cluster import REPOSITORY_ROOT, TIMEOUT_S
from scripted_node import CLUSTER_ID, serve_node

DOWNLOAD_SNAPSHOT, HEARTBEAT, ERROR = 2, 17, 20
NOT_RETAINED, NO_SNAPSHOT = 1, 6


def build_frame(frame_type, payload):
    return struct.pack("<IH2xQQq", 32 + len(payload), frame_type, 1, 2, 0) + payload


@pytest.mark.parametrize("fault", ["silence", "disconnect", "silence_in_search_for_newer_snapshot"])
def test_read_and_close_return_during_a_snapshot_request(installation, tmp_path, fault):
    has_stalled = threading.Event()
    download_answers = [build_frame(ERROR, struct.pack("<QB7x", 0, NO_SNAPSHOT))] if "search" in fault else []

    def answer_frame(frame):
        frame_type, first_index = struct.unpack_from("<4xH2xQ", frame)
        if frame_type != DOWNLOAD_SNAPSHOT:
            if first_index == 1:
                return build_frame(ERROR, struct.pack("<QB7x", 3, NOT_RETAINED))
            return build_frame(HEARTBEAT, b"")
        if download_answers:
            return download_answers.pop()
        has_stalled.set()
        if fault == "disconnect":
            raise ConnectionError
        return b""

    command = installation.build_c(REPOSITORY_ROOT / "tests/clients/stalled_download_test.c", tmp_path)
    with serve_node(answer_frame) as node:
        config_path = tmp_path / "cluster.toml"
        config_path.write_text(
            f'cluster_id = {CLUSTER_ID}\n[[replica]]\nid = 1\nhost = "{node.host}"\nport = {node.port}\n')
        with subprocess.Popen([*command, config_path], stdin=subprocess.PIPE) as process:
            try:
                assert has_stalled.wait(TIMEOUT_S)
                process.communicate(timeout=TIMEOUT_S)
                assert process.returncode == 0
            finally:
                process.kill()
