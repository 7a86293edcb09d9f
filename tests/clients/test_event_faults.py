"""An event server that is behind, cut off, paused or stalled skips no event and claims no absence."""

import contextlib
import resource
import signal
import ssl
import time

import kafka
import pytest
from confluent_kafka import KafkaError, TopicPartition
from event_instance import (PARTITION_COUNT, TOPIC, create_consumer, execute_commands, make_deposits, read_records,
                            roll_back_all_disks)
from kafka_connection import KafkaConnection
from local_cluster import TIMEOUT_S, wait_until

LATEST_TIMESTAMP = -1
EARLIEST_TIMESTAMP = -2
MAX_CONNECTION_COUNT = 1024


def start_with_peer(instance, peer, *options):
    return instance.start("--peer", peer.address, *options).wait_for_index(1)


def wait_for_role(primary, standby):
    def has_roles():
        metrics = [instance.get_metrics() for instance in (primary, standby)]
        return [(item["events_is_primary"], item["events_unreachable_peers"]) for item in metrics] == [(1, 0), (0, 0)]

    wait_until(has_roles)


def wait_until_current(instance):
    wait_until(lambda: KafkaConnection(instance).list_offset(LATEST_TIMESTAMP)[0] == 0)
    return instance


def connect_with_certificate(instance, name):
    directory = instance.cluster.config_path.parent / "tls"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / f"{name}.pem", directory / f"{name}.key")
    return KafkaConnection(instance, context)


@pytest.fixture
def instances(start_cluster, create_instance):
    """The primary and its peer."""
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(100))
    primary, standby = create_instance(cluster), create_instance(cluster)
    wait_until_current(start_with_peer(primary, standby))
    start_with_peer(standby, primary).wait_for_index(last_index)
    wait_for_role(primary, standby)
    return primary, standby


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_group_waits_for_the_instance_that_may_have_its_offset(instances, fault):
    primary, standby = instances
    records = [record for record in read_records(primary) if record.partition == 0]
    assert KafkaConnection(primary).commit_offset("known", 7) == 0
    standby.kill() if fault == "restart" else standby.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: primary.get_metrics()["events_unreachable_peers"])
    assert KafkaConnection(primary).commit_offset("missed", records[5].offset) == 0
    assert KafkaConnection(primary).commit_offset("missed", records[6].offset) == 0
    primary.kill()
    start_with_peer(standby, primary) if fault == "restart" else standby.process.send_signal(signal.SIGCONT)
    wait_until(lambda: KafkaConnection(standby).fetch_offset("known") == (0, 7))
    assert KafkaConnection(standby).fetch_offset("missed", 1) == (KafkaError.COORDINATOR_LOAD_IN_PROGRESS, -1)
    assert KafkaConnection(standby).delete_group("other") == KafkaError.COORDINATOR_LOAD_IN_PROGRESS

    consumer = create_consumer([standby], "missed")
    consumer.assign([TopicPartition(TOPIC, 0)])
    assert consumer.poll(1) is None
    start_with_peer(primary, standby)
    assert consumer.poll(TIMEOUT_S).offset() == records[6].offset
    consumer.close()
    assert KafkaConnection(standby).fetch_offset("missed", 1) == (0, -1)


def test_member_cannot_commit_after_a_peer_has_taken_over(instances):
    primary, standby = instances
    member = KafkaConnection(primary).join_group("group")
    primary.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: standby.get_metrics()["events_is_primary"])
    primary.process.send_signal(signal.SIGCONT)
    assert KafkaConnection(primary).commit_offset("group", 7, member) != 0
    wait_for_role(standby, primary)
    assert KafkaConnection(primary).fetch_records(0) == (KafkaError.NOT_LEADER_FOR_PARTITION, False)
    assert KafkaConnection(primary).list_offset(LATEST_TIMESTAMP) == (KafkaError.NOT_LEADER_FOR_PARTITION, -1)
    standby.kill()
    wait_until(lambda: primary.get_metrics()["events_is_primary"])
    assert KafkaConnection(primary).commit_offset("group", 7, member) == KafkaError.UNKNOWN_MEMBER_ID


def test_consumer_that_knows_the_former_primary_starts_at_its_committed_offset(instances):
    primary, standby = instances
    offset = [record for record in read_records(primary) if record.partition == 0][5].offset
    consumer = create_consumer([primary, standby], "group")
    consumer.commit(offsets=[TopicPartition(TOPIC, 0, offset)], asynchronous=False)
    primary.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: standby.get_metrics()["events_is_primary"])
    primary.process.send_signal(signal.SIGCONT)
    wait_for_role(standby, primary)
    consumer.assign([TopicPartition(TOPIC, 0)])
    message = consumer.poll(TIMEOUT_S)
    assert (message.error(), message.offset()) == (None, offset)
    consumer.close()


def test_peer_that_returns_moves_no_group(instances):
    primary, standby = instances
    member = KafkaConnection(primary).join_group("group")
    standby.stop()
    time.sleep(4)  # Above the timeout of a poll.
    start_with_peer(standby, primary)
    wait_for_role(primary, standby)
    assert KafkaConnection(primary).commit_offset("group", 7, member) == 0


@pytest.mark.parametrize("is_peer_primary", [False, True])
def test_instance_serves_while_it_cannot_reach_a_peer_that_polls_it(instances, is_peer_primary):
    instance, peer = instances[::-1] if is_peer_primary else instances
    assert KafkaConnection(instances[0]).commit_offset("known", 7) == 0
    peer_id = KafkaConnection(peer).poll_peer(0)[0]
    peer.kill()
    wait_until(lambda: instance.get_metrics()["events_unreachable_peers"])
    connection = KafkaConnection(instance)
    deadline_s = time.monotonic() + 4  # Above the timeout of a poll.
    while time.monotonic() < deadline_s:
        assert connection.poll_peer(peer_id, is_first_poll=False)[1]
        time.sleep(0.1)
    assert connection.fetch_records(0) == (0, True)
    assert connection.fetch_offset("known") == (0, 7)
    assert connection.fetch_offset("new") == (KafkaError.COORDINATOR_LOAD_IN_PROGRESS if is_peer_primary else 0, -1)


def test_peer_connects_at_the_connection_limit(instances):
    primary, standby = instances
    standby.kill()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    wait_until(lambda: primary.get_metrics()["events_connections"] == 0)
    connections = [KafkaConnection(primary).check_access() for _ in range(MAX_CONNECTION_COUNT)]
    with pytest.raises(ConnectionError):
        KafkaConnection(primary).check_access()
    assert connections[0].commit_offset("group", 7) == 0
    start_with_peer(standby, primary)
    wait_for_role(primary, standby)
    primary.kill()
    wait_until(lambda: KafkaConnection(standby).fetch_offset("group") == (0, 7))


def test_instance_that_cannot_store_offsets_is_reported_and_gives_up_its_role(instances):
    primary, standby = instances
    (primary.directory / "offsets").mkdir()  # No file can be renamed to it.
    assert KafkaConnection(primary).commit_offset("group", 7) == KafkaError.NOT_COORDINATOR
    wait_until(lambda: KafkaConnection(standby).commit_offset("group", 8) == 0)
    assert standby.get_metrics()["events_unreachable_peers"] == 1
    (primary.directory / "offsets").rmdir()
    wait_for_role(standby, primary)
    standby.kill()
    wait_until(lambda: KafkaConnection(primary).fetch_offset("group") == (0, 8))


def test_instance_that_is_behind_claims_no_end_and_orders_no_reset(start_cluster, create_instance):
    cluster = start_cluster()
    instance, absent_peer = create_instance(cluster), create_instance(cluster)
    start_with_peer(instance, absent_peer).wait_for_index(execute_commands(cluster, make_deposits(100)))
    assert KafkaConnection(wait_until_current(instance)).commit_offset("group", 50_000) == 0
    instance.stop()
    time_ms = time.time_ns() // 10**6 + 1
    time.sleep(0.1)
    execute_commands(cluster, make_deposits(100))
    cluster.kill_nodes()
    connection = KafkaConnection(start_with_peer(instance, absent_peer))
    wait_until(lambda: connection.list_offset(0)[0] == 0)
    assert connection.list_offset(time_ms) == (KafkaError.LEADER_NOT_AVAILABLE, -1)
    assert connection.list_offset(LATEST_TIMESTAMP) == (KafkaError.LEADER_NOT_AVAILABLE, -1)
    assert connection.commit_offset("group", 60_000) == 0
    assert connection.commit_offset("group", 10_000) == KafkaError.COORDINATOR_LOAD_IN_PROGRESS

    cluster.start_stopped_nodes()
    error_code, offset = KafkaConnection(wait_until_current(instance)).list_offset(time_ms)
    assert error_code == 0 and offset == next(
        record.offset for record in read_records(instance, {0: 0}) if record.timestamp_ms >= time_ms)
    assert connection.list_offset(time_ms + 10**9) == (0, -1)
    assert connection.commit_offset("group", 10_000) == 0


def test_fetch_reports_no_end_until_the_instance_is_current(start_cluster, create_instance):
    cluster = start_cluster()
    stored_index = execute_commands(cluster, make_deposits(1))
    instance = create_instance(cluster).start().wait_for_index(stored_index)
    [record] = read_records(instance)
    instance.stop()
    last_index = execute_commands(cluster, make_deposits(1))
    cluster.kill_nodes()
    consumer = create_consumer([instance.start().wait_for_index(stored_index)], enable_partition_eof=True)
    consumer.assign([TopicPartition(TOPIC, record.partition, record.offset)])
    assert consumer.poll(TIMEOUT_S).offset() == record.offset
    assert consumer.poll(1) is None
    cluster.start_stopped_nodes()
    assert consumer.poll(TIMEOUT_S).offset() == 1000 * last_index
    assert consumer.poll(TIMEOUT_S).error().code() == KafkaError._PARTITION_EOF
    consumer.close()


def test_new_peer_has_a_gap_only_where_no_instance_has_the_events(start_cluster, create_instance):
    cluster = start_cluster()
    old, new = create_instance(cluster), create_instance(cluster)
    execute_commands(cluster, make_deposits(100))
    last_index = execute_commands(cluster, make_deposits(1) * 100)
    records = read_records(wait_until_current(start_with_peer(old, new)).wait_for_index(last_index))
    end_offsets = {record.partition: record.offset + 1 for record in records}
    partition = min(end_offsets, key=end_offsets.get)
    start_with_peer(new, old, "--from", last_index)
    wait_for_role(old, new)
    # A commit returns after a poll that follows the start of the new instance's stream.
    for offset in range(3):
        assert KafkaConnection(old).commit_offset("group", offset) == 0
    old.stop()
    new.stop()
    connection = KafkaConnection(wait_until_current(start_with_peer(new, old)))
    assert connection.fetch_records(end_offsets[partition], partition) == (0, False)
    assert connection.fetch_records(end_offsets[partition] - 1, partition) == (KafkaError.POLICY_VIOLATION, False)
    assert connection.list_offset(records[0].timestamp_ms, partition) == (KafkaError.POLICY_VIOLATION, -1)

    start_with_peer(old, new)
    wait_until(lambda: connection.fetch_records(0, partition)[0] == KafkaError.NOT_LEADER_FOR_PARTITION)
    wait_for_role(old, new)
    assert read_records(old, dict.fromkeys(range(PARTITION_COUNT), 0)) == records


def test_newer_primary_answers_the_start_of_its_peer_and_hands_over_at_the_fetch(start_cluster, create_instance):
    cluster = start_cluster()
    old, new = create_instance(cluster), create_instance(cluster)
    last_index = execute_commands(cluster, make_deposits(100))
    connection = KafkaConnection(wait_until_current(start_with_peer(new, old, "--from", last_index)))
    assert connection.list_offset(EARLIEST_TIMESTAMP)[1] > 0
    start_with_peer(old, new).wait_for_index(last_index)
    wait_until(lambda: connection.list_offset(EARLIEST_TIMESTAMP) == (0, 0))
    wait_for_role(new, old)
    assert len(read_records(new)) == 100


@pytest.mark.parametrize("allows_reset", [False, True])
def test_member_with_a_gap_does_not_get_the_start_offset(start_cluster, create_instance, allows_reset):
    """sarama asks for it on the connection of its group, and skips to the end if its offset is lower."""
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(100))
    options = ["--from", last_index, *["--allow-offset-reset"] * allows_reset]
    instance = create_instance(cluster).start(*options).wait_for_index(last_index)
    connection, start = KafkaConnection(instance), (0, 1000 * last_index)
    assert connection.commit_offset("group", start[1] - 1) == 0
    assert connection.commit_offset("group", start[1], partition=1) == 0
    assert connection.list_offset(EARLIEST_TIMESTAMP) == start
    member = connection.join_group("group")
    assert connection.list_offset(EARLIEST_TIMESTAMP) == (start if allows_reset else (KafkaError.POLICY_VIOLATION, -1))
    assert instance.get_metrics()["events_gaps_total"] == (not allows_reset)
    assert [connection.list_offset(EARLIEST_TIMESTAMP, partition) for partition in (1, 2)] == [start, start]
    assert KafkaConnection(instance).list_offset(EARLIEST_TIMESTAMP) == start
    connection.leave_group("group", member)
    assert connection.list_offset(EARLIEST_TIMESTAMP) == start


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tool that resets offsets sends the same lookup")
def test_member_with_a_gap_does_not_get_the_start_offset_on_another_connection(start_cluster, create_instance):
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(100))
    instance = create_instance(cluster).start("--from", last_index).wait_for_index(last_index)
    connection = KafkaConnection(instance)
    connection.commit_offset("group", 1000, connection.join_group("group"))
    assert KafkaConnection(instance).list_offset(EARLIEST_TIMESTAMP)[0] == KafkaError.POLICY_VIOLATION


def test_gap_in_one_partition_makes_kafka_python_discard_no_records_of_another(start_cluster, create_instance):
    cluster = start_cluster()
    first_index = execute_commands(cluster, make_deposits(1))
    last_index = execute_commands(cluster, make_deposits(1) * 1000)
    instance = create_instance(cluster).start("--from", first_index + 1).wait_for_index(last_index)
    records = read_records(instance)
    intact, failing = (kafka.TopicPartition(TOPIC, (records[0].partition + step) % PARTITION_COUNT) for step in (0, 1))
    consumer = kafka.KafkaConsumer(bootstrap_servers=instance.address, max_poll_records=70,
                                   max_partition_fetch_bytes=100_000, auto_offset_reset="earliest")
    consumer.assign([intact, failing])
    consumer.seek(failing, 0)
    offsets, errors = [], []

    def poll_records():
        try:
            offsets.extend(record.offset for record in consumer.poll(100).get(intact, []))
        except kafka.errors.PolicyViolationError as error:
            errors.append(error)
        consumer._client.poll(timeout_ms=20)  # As the heartbeat thread of a group does.
        return errors and consumer.position(intact) > records[-1].offset

    wait_until(poll_records)
    consumer.close()
    assert offsets == [record.offset for record in records]


def test_certificate_cannot_move_or_delete_the_offsets_of_others(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name=events", "--role=subscriber", "--host=127.0.0.1")
    instance = create_instance(cluster).start().wait_for_index(1)

    def connect_as(name):
        cluster.run("admin", "issue-certificate", "--name", name, "--role=subscriber")
        return connect_with_certificate(instance, name)

    first, second = map(connect_as, ("first", "second"))
    assert first.commit_offset("assigned", 7) == second.commit_offset("assigned", 7, partition=1) == 0
    assert second.commit_offset("assigned", 8) == KafkaError.GROUP_AUTHORIZATION_FAILED
    for partition, name in enumerate(("first", "second")):
        connection = connect_as(name)
        assert connection.commit_offset("group", 7, connection.join_group("group"), partition) == 0
        instance.kill()  # Ends the membership.
        instance.start().wait_for_index(1)
    second, other = map(connect_as, ("second", "other"))
    for partition in range(PARTITION_COUNT):
        assert other.commit_offset("group", 9, partition=partition) == KafkaError.GROUP_AUTHORIZATION_FAILED
    assert other.delete_group("group") == KafkaError.GROUP_AUTHORIZATION_FAILED
    assert other.fetch_offset("group") == (0, 7)
    assert second.commit_offset("group", 5) == second.delete_group("group") == other.commit_offset("group", 9) == 0


@pytest.mark.parametrize("has_same_history", [True, False])
def test_new_directory_takes_no_offsets_from_before_a_rollback(start_cluster, create_instance, has_same_history):
    cluster = start_cluster()
    old, new = create_instance(cluster), create_instance(cluster)
    old.start().wait_for_index(execute_commands(cluster, make_deposits(100)))
    assert KafkaConnection(old).commit_offset("group", 90_000) == 0
    old.stop()
    if not has_same_history:
        roll_back_all_disks(cluster, old.directory)
    last_index = execute_commands(cluster, make_deposits(200))
    start_with_peer(old, new, "--no-follow")
    start_with_peer(new, old).wait_for_index(last_index)
    _, offset = wait_until(lambda: (result := KafkaConnection(new).fetch_offset("group"))[0] == 0 and result)
    assert offset == (90_000 if has_same_history else -1)
    wait_until(lambda: old.get_metrics()["events_is_primary"] != has_same_history)


def test_poll_counts_only_with_a_certificate_for_the_peers_host(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name=events", "--role=subscriber", "--host=127.0.0.1")
    instance, peer = create_instance(cluster), create_instance(cluster)
    start_with_peer(instance, peer), start_with_peer(peer, instance)
    peer_id = connect_with_certificate(peer, "subscriber").poll_peer(0)[0]
    assert connect_with_certificate(instance, "events").poll_peer(peer_id)[1]
    assert not connect_with_certificate(instance, "subscriber").poll_peer(peer_id)[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group has no declared list of certificate names")
def test_certificate_cannot_move_another_group_by_joining_it(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name=events", "--role=subscriber", "--host=127.0.0.1")
    cluster.run("admin", "issue-certificate", "--name=other", "--role=subscriber")
    instance = create_instance(cluster).start().wait_for_index(1)
    connect_with_certificate(instance, "subscriber").commit_offset("group", 7)
    other = connect_with_certificate(instance, "other")
    other.commit_offset("group", 9000, other.join_group("group"))
    assert other.fetch_offset("group") == (0, 7)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new connection does not know the buffered records")
def test_gap_after_a_reconnect_makes_kafka_python_discard_no_records(start_cluster, create_instance):
    cluster = start_cluster()
    first_index = execute_commands(cluster, make_deposits(1))
    last_index = execute_commands(cluster, make_deposits(1) * 100)
    instance = create_instance(cluster).start("--from", first_index + 1).wait_for_index(last_index)
    records = read_records(instance)
    intact, failing = (kafka.TopicPartition(TOPIC, (records[0].partition + step) % PARTITION_COUNT) for step in (0, 1))
    consumer = kafka.KafkaConsumer(bootstrap_servers=instance.address, auto_offset_reset="earliest")
    consumer.assign([intact])
    offsets = [record.offset for record in wait_until(lambda: consumer.poll(100, max_records=1))[intact]]
    instance.stop()
    wait_until_current(instance.start().wait_for_index(last_index))
    consumer.assign([intact, failing])
    consumer.seek(failing, 0)

    def prefetch_records():
        consumer._fetcher.send_fetches()  # As each poll does after it has returned records.
        consumer._client.poll(timeout_ms=20)
        return consumer._fetcher._completed_fetches

    wait_until(prefetch_records)
    while consumer.position(intact) <= records[-1].offset:
        with contextlib.suppress(kafka.errors.PolicyViolationError):
            offsets.extend(record.offset for record in consumer.poll(100).get(intact, []))
    consumer.close()
    assert offsets == [record.offset for record in records]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two instances have no quorum")
def test_instance_that_has_missed_a_reset_does_not_answer_the_earlier_offset(instances):
    primary, standby = instances
    KafkaConnection(primary).commit_offset("group", 9000)
    standby.stop()
    KafkaConnection(primary).commit_offset("group", 7)
    primary.stop()
    assert KafkaConnection(wait_until_current(start_with_peer(standby, primary))).fetch_offset("group") != (0, 9000)
