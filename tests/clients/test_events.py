"""The content and the durability of the events of `flatlog events`, as Kafka clients read them."""

import collections
import json
import random
import subprocess
import time

import pytest
from confluent_kafka import KafkaError, KafkaException, TopicPartition
from event_instance import (PARTITION_COUNT, TOPIC, create_consumer, execute_commands, make_deposits,
                            make_mixed_commands, read_records, roll_back_all_disks)
from kafka.partitioner.default import murmur2
from local_cluster import REPOSITORY_ROOT, TIMEOUT_S, wait_until


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def remove_fields(event, *names):
    return {name: value for name, value in event.items() if name not in names}


def expect_refusal(instance, offset, code=KafkaError.POLICY_VIOLATION, **settings):
    with pytest.raises(KafkaException) as failure:
        read_records(instance, {0: offset}, **settings)
    assert failure.value.args[0].code() == code


def read_until(instance, last_index):
    records = read_records(instance.wait_for_index(last_index))
    return [record for record in records if record.offset // 1000 <= last_index]


def wrap_log(cluster, follow_log=lambda index: None):
    """Commits more than the 8 MiB of the replicas' logs, in steps."""
    for _ in range(20):
        follow_log(execute_commands(cluster, make_deposits(1000, 472)))


def test_events_equal_the_audit_and_add_up_to_the_balances(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start()
    execute_commands(cluster, make_mixed_commands(2000, seed=1))
    wait_until(lambda: any(record.event.get("is_card_hold") for record in read_records(instance)))
    last_index = execute_commands(cluster, make_mixed_commands(500, seed=2))
    records = read_until(instance, last_index)
    events = [record.event for record in records]

    audit = parse_lines(cluster.run("tail", "--results", "--from", 1, "--to", last_index))
    assert [remove_fields(event, "effect", "ordinal") for event in events if "is_counterparty" not in event] == [
        remove_fields(line, "last_of_index") for line in audit]
    assert sum("is_counterparty" in event for event in events) == sum(line.get("operation") == "post" for line in audit)
    assert {"expiry", "settle", "release", "adjust", None} < {event.get("operation") for event in events}
    assert any("row" in event for event in events) and any(event.get("is_repeat") for event in events)

    balances = collections.defaultdict(lambda: (0, 0))
    for record, event in zip(records, events):
        assert record.offset == 1000 * event["index"] + event["ordinal"]
        assert record.timestamp_ms == int(event["timestamp_ns"]) // 10**6
        assert record.partition == (murmur2(record.key) & 0x7FFFFFFF) % PARTITION_COUNT
        if effect := event.get("effect"):
            assert record.key == str(effect["account"]).encode()
            posted, held = balances[effect["account"]]
            balances[effect["account"]] = (posted + effect["posted_change"], held + effect["held_change"])
            assert balances[effect["account"]] == (effect["posted"], effect["held"])
    listing = parse_lines(cluster.run("ledger", "list", "--index", last_index))
    assert balances == {line["account"]: (line["posted"], line["held"]) for line in listing if "version" in line}


def test_instances_from_a_snapshot_and_from_an_archive_have_the_same_events(start_cluster, create_instance, tmp_path):
    cluster = start_cluster()
    first = create_instance(cluster).start()

    def follow_log(index):
        first.wait_for_index(index)
        cluster.run("archive", "--directory", tmp_path / "archive", "--to", index)

    follow_log(execute_commands(cluster, make_mixed_commands(500, seed=1)))
    wrap_log(cluster, follow_log)
    last_index = execute_commands(cluster, make_mixed_commands(500, seed=2))
    late = create_instance(cluster).start()
    archived = create_instance(cluster).start("--archive", tmp_path / "archive")
    expected, late_records, archived_records = (read_until(source, last_index) for source in (first, late, archived))
    assert archived_records == expected
    start_offset = 1000 * int(late.get_metrics()["events_first_index"])
    assert late_records == [record for record in expected if record.offset >= start_offset] and start_offset > 10**6

    expect_refusal(late, start_offset - 1)
    assert late.get_metrics()["events_gaps_total"] > 0
    late.stop()
    late.start("--allow-offset-reset").wait_for_index(last_index)
    assert read_records(late, {0: 0}, auto_offset_reset="earliest")[0].offset >= start_offset
    assert create_instance(cluster).run_until_failure("--from", 1).returncode == 3


def test_kills_and_torn_writes_lose_and_repeat_no_event(start_cluster, create_instance):
    cluster = start_cluster(segment_size_mib=4)
    reference, instance = create_instance(cluster).start(), create_instance(cluster)
    generator = random.Random(1)
    for seed in range(12):
        instance.start()
        last_index = execute_commands(cluster, make_mixed_commands(200, seed))
        if seed % 3 == 0:
            instance.wait_for_index(last_index, "events_durable_index")
        time.sleep(generator.random() / 20)
        instance.kill()
        if seed % 3 == 0:
            with max(instance.directory.glob("*.events")).open("r+b") as file:
                file.truncate(file.seek(0, 2) - generator.randrange(4096))
    actual = read_until(instance.start(), last_index)
    assert actual == read_until(reference, last_index) and len(actual) > 2400


def test_gap_in_the_log_is_an_error_and_the_stored_events_remain(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start()
    records = read_records(instance.wait_for_index(execute_commands(cluster, make_deposits(100))))
    instance.stop()
    wrap_log(cluster)
    failure = instance.run_until_failure()
    assert failure.returncode == 3 and "index_not_retained" in failure.stderr
    assert read_records(instance.start("--no-follow").wait_for_index(1)) == records and len(records) == 100


def test_another_history_is_an_error(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start()
    instance.wait_for_index(execute_commands(cluster, make_deposits(100))).stop()
    assert "partition_count=4, not 5" in subprocess.run(
        [*instance.get_command()[:6], "--partitions=5"], stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S).stderr

    roll_back_all_disks(cluster, instance.directory)
    assert instance.run_until_failure().returncode == 4
    execute_commands(cluster, make_deposits(200))
    assert instance.run_until_failure().returncode == 5

    instance.cluster = start_cluster()
    assert "needs a new directory" in instance.run_until_failure().stderr


def test_offset_that_another_instance_has_reached_waits_and_one_beyond_the_log_fails(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start()
    instance.wait_for_index(execute_commands(cluster, make_deposits(10))).stop()
    index = execute_commands(cluster, make_deposits(100))
    instance.start("--no-follow").wait_for_index(1)
    consumer = create_consumer([instance])
    consumer.assign([TopicPartition(TOPIC, partition, 1000 * index + 1) for partition in range(PARTITION_COUNT)])
    assert consumer.poll(1) is None
    instance.stop()
    next_index = execute_commands(cluster, make_deposits(1))
    instance.start()
    assert consumer.poll(TIMEOUT_S).offset() == 1000 * next_index
    consumer.close()
    expect_refusal(instance, 10**12)


def test_size_retention_deletes_the_oldest_events(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster).start("--retention-mib", 1)
    first_index = execute_commands(cluster, make_deposits(1000, 472))
    instance.wait_for_index(first_index, "events_durable_index")
    instance.wait_for_index(execute_commands(cluster, make_deposits(1000, 472)), "events_durable_index")
    instance.wait_for_index(first_index, "events_first_index")
    wait_until(lambda: sum(path.stat().st_size for path in instance.directory.glob("*.events")) <= 2**20)
    expect_refusal(instance, 0)


def test_embedded_state_machine_publishes_its_results(installation, start_cluster, create_instance, tmp_path):
    command = installation.build_cmake(REPOSITORY_ROOT / "examples/event_publisher", tmp_path)
    cluster = start_cluster(state_machine="sequencer")
    last_index = execute_commands(cluster, [b"alice:hello", b"bob:hi"])

    built_in = create_instance(cluster).start().wait_for_index(last_index)
    event = read_records(built_in)[-1].event
    assert (event["payload_hex"], event["result_hex"]) == (b"bob:hi".hex(), last_index.to_bytes(8, "little").hex())

    embedded = create_instance(cluster)
    embedded.process = subprocess.Popen([*command, cluster.config_path, embedded.directory, embedded.address])
    records = wait_until(lambda: len(found := read_records(embedded, dict.fromkeys(range(16), -2))) == 2 and found)
    assert [(record.key, record.value) for record in records] == [(b"alice", b"hello"), (b"bob", b"hi")]
    embedded.stop()
