"""Kafka consumers that replay and read slowly must not multiply the event server's memory."""

import select
import struct

from harness import (EVENT_METRICS_PORT, Cluster, KafkaConnection, encode_array, encode_string, parse_arguments,
                     poll_until, read_memory_mib, read_metrics, report_result, wait_until)

MAX_GROWTH_MIB = 600

arguments = parse_arguments(__doc__)
connection_count = 4 if arguments.control else 150
with Cluster({"segment_size_mib": 16}, replica_count=1) as cluster:
    cluster.start_all()
    server = cluster.start_event_server()
    cluster.create_accounts(range(1, 201))
    index = cluster.commit_commands([cluster.encode_post(1 + number % 99, 100 + number % 97, user_data=bytes(400))
                                     for number in range(10_000)])[-1].log_index
    wait_until(lambda: read_metrics(EVENT_METRICS_PORT)["flatlog_events_durable_index"] >= index)
    initial_mib = read_memory_mib(server.pid, "VmHWM")
    # The default sizes of librdkafka and of the Java client: 50 MiB for a fetch, and 1 MiB for a partition.
    partitions = [struct.pack(">iqi", partition, 1000, 1 << 20) for partition in range(16)]
    request = struct.pack(">iiiib", -1, 500, 1, 50 << 20, 0) + encode_array(
        [encode_string("events") + encode_array(partitions)]
    )
    connections = [KafkaConnection() for _ in range(connection_count)]
    for connection in connections:
        connection.send_request(1, 4, request)
    poll_until(lambda: len(select.select([connection.socket for connection in connections], [], [], 0)[0])
               == connection_count, 55)
    growth_mib = read_memory_mib(server.pid, "VmHWM") - initial_mib
report_result(
    growth_mib < MAX_GROWTH_MIB,
    f"under {MAX_GROWTH_MIB} MiB for {connection_count} unread fetches",
    f"{growth_mib} MiB",
)
