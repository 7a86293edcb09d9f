"""kcat, librdkafka and kafka-python against `flatlog events`."""

import os
import socket
import subprocess
import time

import kafka
import pytest
from confluent_kafka import KafkaError, KafkaException, Producer, TopicPartition
from event_instance import (PARTITION_COUNT, TOPIC, convert_message, create_consumer, execute_commands, make_deposits,
                            read_records)
from local_cluster import TIMEOUT_S, wait_until

ALL_PARTITIONS = [TopicPartition(TOPIC, partition) for partition in range(PARTITION_COUNT)]


def run_kcat(instance, *arguments, check=True):
    return subprocess.run(["kcat", "-b", instance.address, "-q", *map(str, arguments)], capture_output=True,
                          check=check, timeout=TIMEOUT_S).stdout


def poll_until(consumers, condition, records):
    """Appends to `records[consumer]`."""
    def poll_consumers():
        for consumer in consumers:
            for message in consumer.consume(1000, 0):
                assert message.error() is None, message.error()
                records.setdefault(consumer, []).append(convert_message(message))
        return condition()

    wait_until(poll_consumers)


def count_records(records):
    return sum(map(len, records.values()))


def get_committed_offsets(instances, group_id):
    consumer = create_consumer(instances, group_id)
    offsets = [item.offset for item in consumer.committed(ALL_PARTITIONS, TIMEOUT_S)]
    consumer.close()
    return offsets


@pytest.fixture
def instance(start_cluster, create_instance):
    cluster = start_cluster()
    return create_instance(cluster).start().wait_for_index(execute_commands(cluster, make_deposits(400)))


def test_three_clients_read_the_same_records_and_seek_by_time(instance):
    time.sleep(0.002)
    instance.wait_for_index(execute_commands(instance.cluster, make_deposits(100)))
    records = read_records(instance)
    assert read_records(instance, max_partition_fetch_bytes=1) == records
    values = sorted(record.value for record in records)
    assert len(values) == 500
    assert sorted(run_kcat(instance, "-C", "-t", TOPIC, "-e").splitlines()) == values
    group_output = run_kcat(instance, "-G", "kcat", "-X", "auto.offset.reset=earliest", "-e", TOPIC)
    assert sorted(group_output.splitlines()) == values
    assert b'topic "events" with 4 partitions' in run_kcat(instance, "-L")
    assert b"Unknown topic" in run_kcat(instance, "-L", "-t", "other")

    recent = run_kcat(instance, "-C", "-t", TOPIC, "-e", "-o", f"s@{records[400].timestamp_ms}")
    assert sorted(recent.splitlines()) == sorted(record.value for record in records[400:])
    assert run_kcat(instance, "-C", "-t", TOPIC, "-e", "-o", f"s@{records[-1].timestamp_ms + 1}") == b""

    consumer = kafka.KafkaConsumer(TOPIC, bootstrap_servers=instance.address, group_id="python",
                                   auto_offset_reset="earliest", consumer_timeout_ms=1000 * TIMEOUT_S)
    assert sorted(next(consumer).value for _ in values) == values
    administrator = kafka.KafkaAdminClient(bootstrap_servers=instance.address)
    assert administrator.describe_consumer_groups(["python"])[0].state == "Stable"
    assert administrator.delete_consumer_groups(["python"]) == [("python", kafka.errors.NonEmptyGroupError)]
    consumer.close()
    committed = administrator.list_consumer_group_offsets("python")
    assert {key.partition: value.offset for key, value in committed.items()} == {
        record.partition: record.offset + 1 for record in records}
    assert administrator.delete_consumer_groups(["python"]) == [("python", kafka.errors.NoError)]
    assert administrator.list_consumer_groups() == [("kcat", "consumer")]


@pytest.mark.parametrize("strategy", ["range", "cooperative-sticky"])
def test_group_divides_the_partitions_and_rebalances_without_loss_or_repeat(instance, strategy):
    consumers = [create_consumer([instance], "group", auto_offset_reset="earliest", enable_auto_commit=True,
                                 partition_assignment_strategy=strategy) for _ in range(PARTITION_COUNT)]
    records = {}
    for consumer in consumers:
        consumer.subscribe([TOPIC])
    poll_until(consumers, lambda: all(len(consumer.assignment()) == 1 for consumer in consumers)
               and len({record for part in records.values() for record in part}) == 400, records)

    records.clear()
    first_index = execute_commands(instance.cluster, make_deposits(400)) - 399
    poll_until(consumers, lambda: count_records(records) == 400, records)
    assert [len({record.partition for record in part}) for part in records.values()] == [1] * PARTITION_COUNT
    for consumer in consumers:
        consumer.commit(asynchronous=False)
    consumers.pop().close()
    last_index = execute_commands(instance.cluster, make_deposits(400))
    poll_until(consumers, lambda: count_records(records) >= 800, records)
    for consumer in consumers:
        consumer.close()
    received = sorted(record for part in records.values() for record in part)
    assert received == read_records(instance.wait_for_index(last_index))[400:]
    assert received[0].event["index"] <= first_index


def test_committed_offset_survives_a_kill(instance):
    consumer = create_consumer([instance], "group")
    consumer.commit(offsets=[TopicPartition(TOPIC, partition, 50_000 + partition) for partition in range(4)],
                    asynchronous=False)
    instance.kill()
    consumer.close()
    instance.start().wait_for_index(400)
    assert get_committed_offsets([instance], "group") == [50_000, 50_001, 50_002, 50_003]
    assert instance.get_metrics()['events_group_lag_entries{group="group"}'] > 300


def test_group_moves_to_the_peer_of_a_killed_instance_and_back(start_cluster, create_instance):
    cluster = start_cluster()
    instances = [create_instance(cluster), create_instance(cluster)]
    peer_options = [f"--peer={instance.address}" for instance in instances]
    for instance in instances:
        instance.start(*peer_options).wait_for_index(1)
    # With "error", a committed offset that the survivor lacks fails the test.
    consumer = create_consumer(instances, "group", auto_offset_reset="error")
    consumer.commit(offsets=[TopicPartition(TOPIC, partition, 0) for partition in range(4)], asynchronous=False)
    consumer.subscribe([TOPIC])

    def commit_offsets():
        offsets = {record.partition: record.offset + 1 for record in sorted(records[consumer])}
        try:
            return consumer.commit(offsets=[TopicPartition(TOPIC, *item) for item in offsets.items()],
                                   asynchronous=False)
        except KafkaException:
            return False

    records = {consumer: []}
    for round_number in range(1, 4):
        execute_commands(cluster, make_deposits(100))
        wait_until(lambda: all(instance.get_metrics().get("events_unreachable_peers") == 0 for instance in instances))
        poll_until([consumer], lambda: len(set(records[consumer])) == 100 * round_number and commit_offsets(), records)
        primary, standby = sorted(instances, key=lambda instance: -instance.get_metrics()["events_is_primary"])
        assert standby.get_metrics()["events_is_primary"] == 0
        primary.kill()
        expected = {record.partition: record.offset + 1 for record in sorted(records[consumer])}
        assert get_committed_offsets([standby], "group") == [expected[partition] for partition in range(4)]
        (primary.directory / "offsets").unlink()
        primary.start(*peer_options)
    consumer.close()
    assert sorted(set(records[consumer])) == read_records(standby)


def test_writing_is_refused(instance):
    errors = []
    producer = Producer({"bootstrap.servers": instance.address})
    producer.produce(TOPIC, b"value", on_delivery=lambda error, _: errors.append(error.code()))
    assert producer.flush(TIMEOUT_S) == 0 and errors == [KafkaError.TOPIC_AUTHORIZATION_FAILED]


def test_malformed_requests_close_only_their_connection(instance):
    host, port = instance.address.split(":")
    for request in (b"\x7f\xff\xff\xff", b"\0\0\0\1x", b"\0\0\0\x0e\0\3\0\1\0\0\0\0\xff\xff\x7f\xff\xff\xff"):
        with socket.create_connection((host, int(port)), TIMEOUT_S) as connection:
            connection.sendall(request)
            assert connection.recv(1) == b""
    assert instance.get_metrics()["events_refused_connections_total"] == 3
    assert len(read_records(instance)) == 400


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a program as another user")
def test_without_tls_another_user_and_another_address_are_refused(instance, create_instance):
    assert subprocess.run(["kcat", "-b", instance.address, "-L", "-m", "1"], user=65534, capture_output=True).returncode
    assert instance.get_metrics()["events_refused_connections_total"] > 0
    other = create_instance(instance.cluster)
    other.address = "events.invalid:9092"
    assert "plaintext is allowed only on" in other.run_until_failure().stderr


def test_tls_needs_the_subscriber_role(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    instance, peer = create_instance(cluster), create_instance(cluster)
    assert "issue-certificate --name events" in instance.run_until_failure().stderr
    assert "does not name the host" in instance.run_until_failure("--certificate", "subscriber").stderr
    cluster.run("admin", "issue-certificate", "--name=events", "--role=subscriber", "--host=127.0.0.1,localhost")
    cluster.run("admin", "issue-certificate", "--all")  # A renewal keeps the hosts.
    instance.start("--peer", peer.address), peer.start("--peer", instance.address)
    last_index = execute_commands(cluster, make_deposits(3000, 472))
    for source in (instance, peer):
        wait_until(lambda: source.wait_for_index(last_index).get_metrics()["events_unreachable_peers"] == 0)

    def make_settings(name):
        directory = cluster.config_path.parent / "tls"
        return {"security.protocol": "ssl", "ssl.ca.location": f"{directory}/ca.pem",
                "ssl.certificate.location": f"{directory}/{name}.pem", "ssl.key.location": f"{directory}/{name}.key"}

    records = read_records(instance, **make_settings("subscriber"))
    assert len(records) == 3000 and len(records[0].event["submitter"]) == 16
    without_certificate = dict(list(make_settings("subscriber").items())[:2])
    for settings in (make_settings("client"), without_certificate, {}):
        refusal_count = instance.get_metrics()["events_refused_connections_total"]
        assert run_kcat(instance, "-L", "-m", 1, *(f"-X{name}={value}" for name, value in settings.items()),
                        check=False) == b""
        wait_until(lambda: instance.get_metrics()["events_refused_connections_total"] > refusal_count)
