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
TOLERANCE_MIB = 64
SETTINGS = SMALL_SETTINGS | {"thread_mode": "compact"}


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


def read_budget_mib():
    return int(re.search(r"memory budget: (\d+) MiB", cluster.read_log(1))[1])


def read_anonymous_mib():
    status = Path(f"/proc/{cluster.processes[1].pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) // 1024


arguments = parse_arguments(__doc__)
# The budget also has reserves for saves and consumers, which must not hide the cache.
with Cluster(SETTINGS, replica_count=1) as cluster:
    cluster.start_all()
    plaintext_budget_mib = read_budget_mib()
with Cluster(SETTINGS, replica_count=1, init_options=["--tls"]) as cluster:
    cluster.start_all()
    tls_budget_mib, initial_mib = read_budget_mib() - plaintext_budget_mib, read_anonymous_mib()
    clients = [multiprocessing.get_context("fork").Process(target=run_handshakes) for _ in range(PROCESS_COUNT)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    if any(client.exitcode for client in clients):
        raise RuntimeError("a handshake failed")
    growth_mib = read_anonymous_mib() - initial_mib
report_result(growth_mib <= tls_budget_mib + TOLERANCE_MIB,
              f"a growth of at most {TOLERANCE_MIB} MiB beyond the {tls_budget_mib} MiB that TLS adds to the budget",
              f"{growth_mib} MiB after {HANDSHAKE_COUNT} handshakes")
