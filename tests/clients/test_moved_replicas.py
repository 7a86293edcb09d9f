"""Running clients, while the replicas move to other addresses."""

import ctypes
import struct

from local_cluster import TIMEOUT_S

from flatlog import Client

TIMEOUT_NS = ctypes.c_int64(int(TIMEOUT_S) * 10**9)


def move_replicas(cluster):
    cluster.stop()
    text = cluster.config_path.read_text()
    assert "127.0.0.1" in text
    cluster.config_path.write_text(text.replace("127.0.0.1", "127.0.0.2"))
    for replica_id in cluster.replica_ids:
        cluster.start_replica(replica_id)
    cluster.wait_for_leader()


def test_python_client_reloads_the_addresses(start_cluster):
    cluster = start_cluster()
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        first_index = client.execute_command(b"a").log_index
        move_replicas(cluster)
        assert client.execute_command(b"b").log_index > first_index


def test_c_client_reloads_the_addresses(installation, start_cluster):
    cluster = start_cluster()
    library = ctypes.CDLL(installation.library_path)
    library.flatlog_client_open.restype = ctypes.c_void_p
    options = struct.pack("<8xq48x", TIMEOUT_NS.value)
    client = ctypes.c_void_p(library.flatlog_client_open(bytes(cluster.config_path), options, None))
    assert client
    try:
        move_replicas(cluster)
        one, completion = ctypes.c_size_t(1), ctypes.create_string_buffer(96)
        assert library.flatlog_client_submit(client, b"a", one, one, TIMEOUT_NS, 0) == 0
        while library.flatlog_client_poll(client, completion, one, TIMEOUT_NS) == 0:
            pass
        token, log_index = struct.unpack_from("<QQ", completion)
        assert token == 1 and log_index > 0
    finally:
        library.flatlog_client_close(client)
