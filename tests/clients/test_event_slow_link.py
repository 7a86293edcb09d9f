"""An event server whose stream waits in the network does not count as current."""

import contextlib
import re
import socket
import threading
import time

from event_instance import execute_commands, make_deposits, read_records
from kafka_connection import KafkaConnection
from local_cluster import EXECUTABLE, LocalCluster, create_cluster, wait_until
from small_cluster import LEDGER_SETTINGS, SETTINGS


class SlowLink(contextlib.ExitStack):
    """Relays connections to local ports. While is_slow is set, each carries about 2 KB/s."""

    def __init__(self):
        super().__init__()
        self.is_slow = False

    def add_port(self, port):
        listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept_connections, args=(listener, port), daemon=True).start()
        return listener.getsockname()[1]

    def accept_connections(self, listener, port):
        with contextlib.suppress(OSError):
            while True:
                client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self.relay_bytes, args=pair, daemon=True).start()

    def relay_bytes(self, source, destination):
        with source, contextlib.suppress(OSError):
            while data := source.recv(100):
                destination.sendall(data)
                time.sleep(0.05 if self.is_slow else 0)
            destination.shutdown(socket.SHUT_WR)


def test_time_lookup_waits_for_the_events_in_the_network(create_instance, tmp_path):
    # With several replicas, the stream would leave its slow source.
    settings = SETTINGS | LEDGER_SETTINGS | {"marker_directory": "/dev/shm"}
    cluster = LocalCluster(EXECUTABLE, create_cluster(EXECUTABLE, tmp_path, ["--replicas=1"], settings))
    with cluster, SlowLink() as link:
        cluster.wait_until_recovered()
        config_path = tmp_path / "relayed.toml"
        config_path.write_text(re.sub(r"^port = (\d+)", lambda match: f"port = {link.add_port(int(match[1]))}",
                                      cluster.config_path.read_text(), flags=re.MULTILINE))
        instance = create_instance(cluster)
        instance.config_path = config_path
        instance.start().wait_for_index(execute_commands(cluster, make_deposits(1)))
        partition = read_records(instance)[0].partition
        link.is_slow = True
        for _ in range(20):
            execute_commands(cluster, make_deposits(1, 472) * 2)
            time.sleep(0.1)
        time_ms = time.time_ns() // 10**6 - 50
        execute_commands(cluster, make_deposits(1))
        connection = KafkaConnection(instance)
        assert connection.list_offset(time_ms, partition) != (0, -1)
        link.is_slow = False
        wait_until(lambda: connection.list_offset(time_ms, partition)[1] > 0)
