"""The memory, descriptors and addresses of an event server's ports."""

import contextlib
import re
import resource
import socket
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from event_instance import PARTITION_COUNT, TOPIC, execute_commands, make_deposits, read_records
from kafka.protocol.admin import DescribeGroupsRequest
from kafka.protocol.fetch import FetchRequest
from kafka_connection import KafkaConnection
from local_cluster import TIMEOUT_S, wait_until
from test_history import run_history, start_history

MAX_REQUEST_BYTES = 2 * 2**20
# After the first line, each read of 512 bytes ends one byte after a complete field.
SHORT_FIELDS = b"a:\r\n" * 16_000


@pytest.mark.parametrize("port_name", ["metrics", "history"])
def test_request_header_of_short_fields_is_refused(start_cluster, create_instance, port_name):
    instance = start_history(create_instance(start_cluster()))
    port = instance.metrics_port if port_name == "metrics" else int(instance.http_address.split(":")[1])
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as connection, connection.makefile("rb") as reader:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"GET /metrics HTTP/1.1\r\n" + SHORT_FIELDS + b"\r\n")
        assert reader.readline().startswith(b"HTTP/1.1 400")


def test_header_limit_applies_to_each_request_of_a_connection(start_cluster, create_instance):
    instance = create_instance(start_cluster()).start().wait_for_index(1)
    request = b"GET /livez HTTP/1.1\r\na: " + b"b" * 16_000 + b"\r\n"
    with socket.create_connection(("127.0.0.1", instance.metrics_port), TIMEOUT_S) as connection:
        connection.sendall((request + b"\r\n") * 4 + request + b"Connection: close\r\n\r\n")
        with connection.makefile("rb") as reader:
            assert reader.read().count(b"HTTP/1.1 200") == 5


def test_response_header_of_short_fields_is_refused(start_cluster, create_instance):
    def answer_request():
        with listener.accept()[0] as connection, contextlib.suppress(ConnectionError):
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 Done\r\n" + SHORT_FIELDS + b"\r\n")

    instance = create_instance(start_cluster())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        instance.http_address = f"127.0.0.1:{listener.getsockname()[1]}"
        thread = threading.Thread(target=answer_request, daemon=True)
        thread.start()
        assert "header limit exceeded" in run_history(instance, "account", 1).stderr
        thread.join()


def test_descriptor_limit_below_the_connection_limits_is_refused(start_cluster, create_instance):
    command = create_instance(start_cluster()).get_command()
    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S,
                            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048)))
    assert result.returncode == 1
    assert "4096 file descriptors are needed, but the hard limit is 2048" in result.stderr


@pytest.mark.parametrize("metrics_host", ["0.0.0.0", "203.0.113.77"])
def test_metrics_port_is_bound_to_metrics_host(start_cluster, create_instance, tmp_path, metrics_host):
    instance = create_instance(start_cluster())
    instance.config_path = tmp_path / "cluster.toml"
    text = re.sub(r"(?m)^metrics_host = .*\n", "", instance.cluster.config_path.read_text())
    instance.config_path.write_text(f'metrics_host = "{metrics_host}"\n{text}')
    if metrics_host == "0.0.0.0":
        wait_until(instance.start().get_metrics)
        assert f":{instance.metrics_port:04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text()
    else:  # No machine has this address, which is reserved for documentation.
        assert f"cannot listen on {metrics_host}" in instance.run_until_failure().stderr


def test_unread_fetches_shorten_later_ones_and_stop_no_consumer(start_cluster, create_instance):
    def start_fetch():
        """Returns the size of the response, of which it reads no more."""
        connection = cleanup.enter_context(KafkaConnection(instance).socket)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        partitions = [(index, 0, 2**26) for index in range(PARTITION_COUNT)]
        request = FetchRequest[4](-1, 0, 0, 2**26, 0, [(TOPIC, partitions)])
        message = struct.pack(">hhih", request.API_KEY, request.API_VERSION, 0, -1) + request.encode()
        connection.sendall(struct.pack(">i", len(message)) + message)
        return struct.unpack(">i", connection.recv(4))[0]

    cluster = start_cluster()
    instance = create_instance(cluster).start()
    for _ in range(12):
        instance.wait_for_index(execute_commands(cluster, make_deposits(1000, user_data_bytes=400)))
    with contextlib.ExitStack() as cleanup:
        sizes_bytes = [start_fetch() for _ in range(20)]
        # The kernel takes responses of up to 4 MiB, which then need no memory of the process.
        assert sizes_bytes[0] > 7 * 2**20
        assert min(sizes_bytes) < 6 * 2**20
        assert len(read_records(instance)) == 12_000
    with contextlib.ExitStack() as cleanup:
        wait_until(lambda: instance.get_metrics()["events_connections"] == 0)
        assert start_fetch() == sizes_bytes[0]


@pytest.mark.parametrize("sent_bytes", [1000, MAX_REQUEST_BYTES - 1])
def test_incomplete_requests_take_no_memory_of_responses_and_only_their_own_size(start_cluster, create_instance,
                                                                                 sent_bytes):
    cluster = start_cluster()
    instance = create_instance(cluster).start()
    instance.wait_for_index(execute_commands(cluster, make_deposits(1000, user_data_bytes=400)))
    with contextlib.ExitStack() as cleanup:
        for _ in range(150):
            connection = cleanup.enter_context(KafkaConnection(instance).check_access().socket)
            with contextlib.suppress(ConnectionError):  # A request that exceeds the budget closes its connection.
                connection.sendall(struct.pack(">i", MAX_REQUEST_BYTES) + bytes(sent_bytes))
        partitions = [(index, 0, 2**20) for index in range(PARTITION_COUNT)]
        response = KafkaConnection(instance).send_request(FetchRequest[4](-1, 0, 0, 2**22, 0, [(TOPIC, partitions)]))
        assert sum(len(result[-1]) for result in response.topics[0][1]) > 2**19
        if sent_bytes == 1000:
            response = KafkaConnection(instance).send_request(DescribeGroupsRequest[0](["a" * 30_000] * 60))
            assert len(response.groups) == 60


def test_incomplete_requests_do_not_allocate_their_announced_size(start_cluster, create_instance):
    """An allocation can reuse resident pages, so it counts although the request has not written to it."""
    def read_allocated_bytes():
        return 1024 * int(re.search(r"VmData:\s+(\d+)", Path(f"/proc/{instance.process.pid}/status").read_text())[1])

    def count_unread_bytes():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return sum(int(row[4].split(":")[1], 16) for row in rows if row[1].endswith(f":{port:04X}"))

    instance = create_instance(start_cluster())
    instance.start().wait_for_index(1).stop()
    instance.start("--no-follow").wait_for_index(1)  # No background save allocates.
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(KafkaConnection(instance).check_access().socket) for _ in range(150)]
        port, initial_bytes = connections[0].getpeername()[1], read_allocated_bytes()
        for connection in connections:
            connection.sendall(struct.pack(">i", MAX_REQUEST_BYTES) + bytes(1000))
        wait_until(lambda: count_unread_bytes() == 0)
        assert read_allocated_bytes() - initial_bytes < len(connections) * MAX_REQUEST_BYTES / 2


def test_connections_share_few_malloc_arenas(start_cluster, create_instance):
    instance = create_instance(start_cluster()).start().wait_for_index(1)
    with contextlib.ExitStack() as cleanup:
        for _ in range(40):
            cleanup.enter_context(KafkaConnection(instance).check_access().socket)
        maps = Path(f"/proc/{instance.process.pid}/maps").read_text()
    # Each arena of glibc but the first has an aligned heap of 64 MiB, whose unused end is inaccessible.
    heaps = re.findall(r"(?m)^(\w+)-(\w+) rw-p 0+ 00:00 0 *\n\2-(\w+) ---p", maps)
    heap_count = sum(int(start, 16) % 2**26 == 0 and int(end, 16) - int(start, 16) == 2**26 for start, _, end in heaps)
    assert heap_count <= 10  # 7 heaps, and other mappings that may look alike. The default on 2 cores gives 15.


def test_retention_metrics_count_from_the_first_event(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start().wait_for_index(1)
    assert instance.get_metrics()["events_retained_seconds"] == 0
    for _ in range(2):
        instance.wait_for_index(execute_commands(cluster, make_deposits(1)))
    for _ in range(2):
        metrics = instance.get_metrics()
        assert 0 < metrics["events_retained_seconds"] < 3600
        assert 0 < metrics["events_retention_ratio"] < 0.1
        instance.stop()
        instance.start().wait_for_index(1)


def test_consecutive_fetches_serve_each_partition_although_one_event_fills_a_response(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start().wait_for_index(execute_commands(cluster, make_deposits(100)))
    connection = KafkaConnection(instance)
    partitions = [(index, 0, 2**20) for index in range(PARTITION_COUNT)]
    served_partitions = []
    for _ in range(2 * PARTITION_COUNT):
        response = connection.send_request(FetchRequest[4](-1, 0, 0, 1, 0, [(TOPIC, partitions)]))
        served_partitions.extend(result[0] for result in response.topics[0][1] if result[-1])
    assert served_partitions == 2 * list(range(PARTITION_COUNT))
