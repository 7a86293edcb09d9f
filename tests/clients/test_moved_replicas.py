"""Running clients, while the replicas move to other addresses."""

import contextlib
import ctypes
import select
import socket
import struct
import time

from local_cluster import TIMEOUT_S

from flatlog import Client, load_config

TIMEOUT_NS = ctypes.c_int64(int(TIMEOUT_S) * 10**9)


def move_replicas(cluster):
    text = cluster.config_path.read_text()
    assert "127.0.0.1" in text
    cluster.config_path.write_text(text.replace("127.0.0.1", "127.0.0.2"))
    cluster.reload_config()
    cluster.start_stopped_nodes()
    cluster.wait_until_recovered()


def test_python_client_reloads_the_addresses(start_cluster):
    cluster = start_cluster()
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        first_index = client.execute_command(b"a").log_index
        cluster.kill_nodes()
        move_replicas(cluster)
        assert client.execute_command(b"b").log_index > first_index


@contextlib.contextmanager
def open_c_client(installation, cluster):
    """Yields functions that submit a command, and that poll for its log index."""
    library = ctypes.CDLL(installation.library_path)
    library.flatlog_client_open.restype = ctypes.c_void_p
    options = struct.pack("<8xq48x", TIMEOUT_NS.value)
    client = ctypes.c_void_p(library.flatlog_client_open(bytes(cluster.config_path), options, None))
    assert client
    one, completion = ctypes.c_size_t(1), ctypes.create_string_buffer(96)

    def submit_command():
        assert library.flatlog_client_submit(client, b"a", one, one, TIMEOUT_NS, 0) == 0

    def poll_index(timeout_ns):
        if library.flatlog_client_poll(client, completion, one, ctypes.c_int64(timeout_ns)) == 0:
            return None
        token, log_index = struct.unpack_from("<QQ", completion)
        assert token == 1
        return log_index

    try:
        yield submit_command, poll_index
    finally:
        library.flatlog_client_close(client)


def test_c_client_reloads_the_addresses(installation, start_cluster):
    cluster = start_cluster()
    with open_c_client(installation, cluster) as (submit_command, poll_index):
        cluster.kill_nodes()
        move_replicas(cluster)
        submit_command()
        while (log_index := poll_index(TIMEOUT_NS.value)) is None:
            pass
        assert log_index > 0


def test_c_client_abandons_a_dial_to_a_previous_address(installation, start_cluster):
    cluster = start_cluster()
    with open_c_client(installation, cluster) as (_, poll_index), contextlib.ExitStack() as stack:
        cluster.kill_nodes()
        poll_index(5 * 10**8)  # Until its dials are refused, it assumes that the leader still serves.
        config, text = load_config(cluster.config_path), cluster.config_path.read_text()
        silent_servers = [stack.enter_context(socket.create_server((node.host, node.port))) for node in config.replicas]
        server = stack.enter_context(socket.create_server(("127.0.0.2", config.replicas[0].port)))
        while not select.select(silent_servers[:1], [], [], 0)[0]:
            poll_index(10**7)
        cluster.config_path.write_text(text.replace("127.0.0.1", "127.0.0.2"))
        # The client reloads the file within 1 s. The pending dial would time out after 5 s.
        deadline_s = time.monotonic() + 4
        while not select.select([server], [], [], 0)[0]:
            assert time.monotonic() < deadline_s
            poll_index(10**7)
