"""A group that first commits while two event servers cannot reach each other skips events after a failover.

--control leaves the instances connected.
"""

import os
import signal

from confluent_kafka import Consumer, TopicPartition
from harness import (TOPIC, Cluster, EventInstance, load_rules, parse_arguments, receive_indexes, report_result,
                     wait_until)

INSTANCE_GROUP_ID = 9090


def create_consumer(instance):
    return Consumer({"bootstrap.servers": instance.address, "group.id": "group", "auto.offset.reset": "latest",
                     "enable.auto.commit": False, "log_level": 0})


def wait_for_unreachable_peers(peer_count):
    wait_until(lambda: all(instance.read_metric("events_unreachable_peers") == peer_count for instance in instances))


arguments = parse_arguments(__doc__)
with Cluster(replica_count=1) as cluster:
    cluster.start_all()
    [first_index] = cluster.create_accounts([1])
    instances = [EventInstance(cluster, number, "--partitions=1", peer_number=3 - number) for number in (1, 2)]
    for instance in instances:
        cluster.prefixes[instance.name] = ["setpriv", f"--regid={INSTANCE_GROUP_ID}", "--clear-groups"]
        instance.start_process().wait_for_index(first_index)
    wait_for_unreachable_peers(0)
    standby, primary = sorted(instances, key=lambda instance: instance.read_metric("events_is_primary"))
    if not arguments.control:
        # A closed socket has no group, and still retransmits.
        load_rules("table inet test { chain output { type filter hook output priority 0; "
                   f"meta skgid {os.getegid()} accept; tcp dport 9091-9092 drop; }}; }}")
        wait_for_unreachable_peers(1)
    consumer = create_consumer(primary)
    consumer.commit(offsets=[TopicPartition(TOPIC, 0, (first_index + 1) * 1000)], asynchronous=False)
    consumer.close()
    primary.stop_process(signal.SIGKILL)

    expected_indexes = set(cluster.create_accounts(range(2, 12)))
    standby.wait_for_index(max(expected_indexes))
    consumer = create_consumer(standby)
    consumer.assign([TopicPartition(TOPIC, 0)])
    indexes = receive_indexes(consumer, max(expected_indexes), timeout_s=3)
    [last_index] = cluster.create_accounts([12])
    indexes |= receive_indexes(consumer, last_index, timeout_s=10)
    consumer.close()
# A consumer that waits for the other instance receives nothing, and skips nothing.
skipped_indexes = {index for index in expected_indexes - indexes if index < max(indexes, default=0)}
report_result(not skipped_indexes, "no skipped event", f"{len(skipped_indexes)} of {len(expected_indexes)}")
