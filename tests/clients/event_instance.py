"""`flatlog events` processes, Kafka consumers, and a workload with every kind of event."""

import json
import random
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from typing import Any, NamedTuple

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from flatlog import Client, card, ledger
from local_cluster import EXECUTABLE, TIMEOUT_S, wait_until

TOPIC = "events"
PARTITION_COUNT = 4
ACCOUNT_COUNT = 20


class Record(NamedTuple):
    offset: int
    partition: int
    key: bytes
    timestamp_ms: int
    value: bytes

    @property
    def event(self) -> dict[str, Any]:
        return json.loads(self.value)


def reserve_port() -> socket.socket:
    """While it is open, the kernel gives the port to no outgoing connection, but a server can listen on it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class EventInstance:
    def __init__(self, cluster: Any, name: str) -> None:
        self.cluster = cluster
        self.config_path = None  # Instead of the cluster's.
        self.directory = cluster.config_path.parent / name
        self.reservations = [reserve_port() for _ in range(3)]
        kafka_port, http_port, self.metrics_port = (reservation.getsockname()[1] for reservation in self.reservations)
        self.address, self.http_address = f"127.0.0.1:{kafka_port}", f"127.0.0.1:{http_port}"
        self.process: subprocess.Popen[bytes] | None = None

    def get_command(self, *options: object) -> list[str]:
        return [str(argument) for argument in (
            EXECUTABLE, "events", "--config", self.config_path or self.cluster.config_path,
            "--directory", self.directory, "--partitions", PARTITION_COUNT, "--kafka-address", self.address,
            "--metrics-port", self.metrics_port, *options)]

    def start(self, *options: object) -> "EventInstance":
        self.process = subprocess.Popen(self.get_command(*options))
        return self

    def run_until_failure(self, *options: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.get_command(*options), stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S)

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(TIMEOUT_S) == 0

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def get_metrics(self) -> dict[str, float]:
        """Returns an empty dictionary until the instance listens."""
        assert self.process.poll() is None
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.metrics_port}/metrics", timeout=TIMEOUT_S) as response:
                lines = response.read().decode().splitlines()
        except urllib.error.URLError:
            return {}
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name.removeprefix("flatlog_"): float(value) for name, value in samples}

    def wait_for_index(self, index: int, metric_name: str = "events_last_index") -> "EventInstance":
        wait_until(lambda: self.get_metrics().get(metric_name, -1) >= index)
        return self


def create_consumer(instances: list[EventInstance], group_id: str = "unused", **settings: object) -> Consumer:
    return Consumer({
        "bootstrap.servers": ",".join(instance.address for instance in instances), "group.id": group_id,
        "enable.auto.commit": False, "check.crcs": True, "fetch.wait.max.ms": 20, "heartbeat.interval.ms": 100,
        "reconnect.backoff.max.ms": 200, "topic.metadata.refresh.interval.ms": 1000, "log_level": 0,
    } | {name.replace("_", "."): value for name, value in settings.items()})


def convert_message(message: Any) -> Record:
    return Record(message.offset(), message.partition(), message.key(), message.timestamp()[1], message.value())


def read_records(instance: EventInstance, offsets: dict[int, int] | None = None, **settings: object) -> list[Record]:
    """Reads from `offsets`, or all partitions from their start, to the end. Sorts by offset."""
    offsets = offsets or dict.fromkeys(range(PARTITION_COUNT), -2)
    consumer = create_consumer([instance], enable_partition_eof=True, **settings)
    try:
        consumer.assign([TopicPartition(TOPIC, partition, offset) for partition, offset in offsets.items()])
        records, unfinished_partitions = [], set(offsets)
        while unfinished_partitions:
            message = consumer.poll(TIMEOUT_S)
            if message.error() is None:
                records.append(convert_message(message))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                unfinished_partitions.discard(message.partition())
            else:
                raise KafkaException(message.error())
    finally:
        consumer.close()
    for partition in offsets:
        partition_offsets = [record.offset for record in records if record.partition == partition]
        assert partition_offsets == sorted(set(partition_offsets))
    return sorted(records)


def execute_commands(cluster: Any, payloads: list[bytes]) -> int:
    """Returns the last index."""
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        return max(completion.log_index for completion in client.execute_commands(payloads))


def roll_back_all_disks(cluster: Any, event_directory: Any) -> None:
    """Starts the cluster with empty logs, and keeps `event_directory`."""
    cluster.kill_nodes()
    for path in cluster.config_path.parent.iterdir():
        if path not in (cluster.config_path, event_directory):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.format_voters()
    cluster.start_stopped_nodes()
    cluster.wait_until_recovered()


def make_deposits(count: int, user_data_bytes: int = 0) -> list[bytes]:
    return [ledger.encode_request(ledger.Request(ledger.Operation.DEPOSIT, number % ACCOUNT_COUNT + 1, amount=1,
                                                 user_data=bytes(user_data_bytes))) for number in range(count)]


def make_mixed_commands(count: int, seed: int) -> list[bytes]:
    """Returns commands of both ledger versions, with declines, repeats, reversals, batch rows and expiring holds."""
    generator, now_s, row_number = random.Random(seed), int(time.time()), 0
    accounts = range(1, ACCOUNT_COUNT + 1)
    payloads = [card.encode_request(card.Request(card.Operation.SET_ACCOUNT, account_id=account_id, version=1,
                                                 currency=840, credit_limit=5000)) for account_id in accounts]
    messages: list[card.Request] = []
    for number in range(count):
        account_id, counterparty_id = generator.sample([*accounts, ACCOUNT_COUNT + 1], 2)
        amount, kind = generator.randrange(1000), generator.randrange(12)
        message = card.Request(card.Operation.HOLD, seed << 64 | number + 1, now_s, account_id, currency=840,
                               hold_id=generator.randrange(1, 4), amount=amount, user_data=bytes([kind]) * kind)
        if kind < 2:
            message = message._replace(timeout_s=kind)
        elif kind == 2:
            message = message._replace(operation=card.Operation.ADJUST, flags=card.Flag(generator.randrange(2)))
        elif kind < 6:
            message = message._replace(operation=card.Operation.POST, counterparty_id=counterparty_id,
                                       flags=generator.choice([card.Flag.NONE, card.Flag.FINAL, card.Flag.PARTIAL]))
            if kind == 5:
                row_number += 1
                message = message._replace(id=card.make_row_id(seed + 1 << 100, row_number),
                                           flags=card.Flag.BATCH | card.Flag.FORCE)
        elif kind < 8 and messages:
            message = generator.choice(messages)
            if kind == 7 and message.operation != card.Operation.ADJUST and not message.flags & card.Flag.BATCH:
                message = message._replace(flags=card.Flag.REVERSE)
        elif kind >= 8:
            operation = ledger.Operation(kind - 7)
            has_account = operation <= ledger.Operation.HOLD
            hold_id = (seed << 32) + 100 + number // 12
            payloads.append(ledger.encode_request(ledger.Request(
                operation, account_id % ACCOUNT_COUNT + 1 if has_account else 0, hold_id, amount if has_account else 0,
                timeout_ms=generator.randrange(2) if operation == ledger.Operation.HOLD else 0)))
            continue
        messages.append(message)
        payloads.append(card.encode_request(message))
    return [*payloads, b"malformed"]
