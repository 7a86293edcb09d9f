"""A query result that takes over 1 s to arrive is never delivered, because the client takes its
connection for silent.
"""
import contextlib
import dataclasses
import socket
import struct
import tempfile
import threading
import time

import harness
from flatlog import Client, load_config

BYTES_PER_S = 40_000  # For each connection, in each direction.
PORT_OFFSET = 20


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(2000):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_S)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, node):
    while True:
        client_socket, node_socket = listener.accept()[0], socket.create_connection((node.host, node.port))
        for sockets in ((client_socket, node_socket), (node_socket, client_socket)):
            threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def check_case(is_control):
    with tempfile.TemporaryDirectory() as directory:
        server_path = harness.build_cpp_program("echo_server.cc", directory, counts_allocations=True)
        with harness.run_cluster(3, server_path, state_machine="echo", election_timeout_ms=1000) as cluster:
            config = load_config(cluster.config_path)
            for node in config.replicas:
                listener = socket.create_server((node.host, node.port + PORT_OFFSET))
                threading.Thread(target=accept_connections, args=(listener, node), daemon=True).start()
            replicas = tuple(dataclasses.replace(node, port=node.port + PORT_OFFSET) for node in config.replicas)
            with Client(dataclasses.replace(config, replicas=replicas), timeout_s=15) as client:
                size_bytes, start_s = 16_384 if is_control else 65_536, time.monotonic()
                completion = client.execute_queries([struct.pack("<QI", 1, size_bytes)])[0]
                duration_s = time.monotonic() - start_s
    return (
        len(completion.result) == size_bytes,
        f"OK with {size_bytes} bytes after about {size_bytes / BYTES_PER_S:.1f} s",
        f"{completion.status.name} with {len(completion.result)} bytes after {duration_s:.1f} s",
    )


harness.run_case(check_case)
