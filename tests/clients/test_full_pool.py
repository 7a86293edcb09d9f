"""What a submit of the C interface returns when its request pool is full."""

import ctypes
import struct

import pytest
from local_cluster import TIMEOUT_S

QUEUE_FULL_REASON = 5
WINDOW_SIZE = 512  # Its pool of 1 MiB holds fewer of the largest commands.


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the result has a reason, but no status")
def test_refusal_tells_that_no_leader_exists(installation, start_cluster):
    cluster = start_cluster()
    library = ctypes.CDLL(installation.library_path)
    library.flatlog_client_open.restype = ctypes.c_void_p
    options = struct.pack("<8xqI44x", int(TIMEOUT_S) * 10**9, WINDOW_SIZE)
    client = ctypes.c_void_p(library.flatlog_client_open(bytes(cluster.config_path), options, None))
    if not client:
        pytest.fail("flatlog_client_open returned NULL")
    command, one, timeout_ns = bytes(4096), ctypes.c_size_t(1), ctypes.c_int64(3600 * 10**9)
    try:
        cluster.kill_nodes()
        library.flatlog_client_poll(client, ctypes.create_string_buffer(96), one, ctypes.c_int64(5 * 10**8))
        reason = 0
        while reason == 0:
            reason = library.flatlog_client_submit(client, command, ctypes.c_size_t(len(command)), one, timeout_ns, 0)
    finally:
        library.flatlog_client_expire_requests(client)
        library.flatlog_client_close(client)
    assert reason != QUEUE_FULL_REASON
