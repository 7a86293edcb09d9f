"""The TLS session cache takes 240 MiB that the memory budget of `serve` omits, so a node outgrows that budget."""
import multiprocessing
import re
import socket
import ssl
import struct
from pathlib import Path

from harness import BASE_PORT, SMALL_SETTINGS, Cluster, parse_arguments, report_result

PROCESS_COUNT = 8
HANDSHAKE_COUNT = 20_000


def run_handshakes():
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.pem")
    context.check_hostname = False
    context.load_cert_chain(cluster.directory / "tls/client.pem", cluster.directory / "tls/client.key")
    if not arguments.control:
        context.set_alpn_protocols(["flatlog-ticket"])  # As the client libraries and every command do.
    for _ in range(HANDSHAKE_COUNT // PROCESS_COUNT):
        with context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT), 30)) as connection:
            connection.sendall(struct.pack("<IHBBQII", 0x474F4C46, 1, 2, 0, cluster.cluster_id, 0, 0))
            connection.recv(24)


arguments = parse_arguments(__doc__)
with Cluster(SMALL_SETTINGS | {"thread_mode": "compact"}, replica_count=1, init_options=["--tls"]) as cluster:
    cluster.start_all()
    budget_mib = int(re.search(r"memory budget: (\d+) MiB", cluster.read_log(1))[1])
    clients = [multiprocessing.get_context("fork").Process(target=run_handshakes) for _ in range(PROCESS_COUNT)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    if any(client.exitcode for client in clients):
        raise RuntimeError("a handshake failed")
    status = Path(f"/proc/{cluster.processes[1].pid}/status").read_text()
    anonymous_mib = int(re.search(r"RssAnon:\s*(\d+)", status)[1]) // 1024
report_result(anonymous_mib <= budget_mib, f"at most the budget of {budget_mib} MiB",
              f"{anonymous_mib} MiB of anonymous memory after {HANDSHAKE_COUNT} handshakes")
