"""Event directories and peers of 0.4.0. scripts/test_upgrade.sh sets FLATLOG_PREVIOUS_EXECUTABLE to it."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from event_instance import execute_commands, make_deposits, read_records
from kafka_connection import KafkaConnection
from local_cluster import LocalCluster, create_cluster, wait_until
from small_cluster import LEDGER_SETTINGS, SETTINGS
from test_event_faults import wait_for_role
from test_history import read_history

PREVIOUS_EXECUTABLE = os.environ.get("FLATLOG_PREVIOUS_EXECUTABLE", "")

pytestmark = pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="FLATLOG_PREVIOUS_EXECUTABLE is not set")


@pytest.fixture
def cluster():
    """The replicas are upgraded after the event servers."""
    executable = Path(PREVIOUS_EXECUTABLE)
    with tempfile.TemporaryDirectory(prefix="flatlog-python-", dir="/dev/shm") as directory:
        settings = SETTINGS | LEDGER_SETTINGS | {"marker_directory": directory}
        config_path = create_cluster(executable, Path(directory), ["--replicas=1"], settings)
        with LocalCluster(executable, config_path) as cluster:
            cluster.wait_until_recovered()
            yield cluster


def start_instance(instance, peer, is_previous_release):
    command = instance.get_command("--peer", peer.address, "--http-address", instance.http_address)
    instance.process = subprocess.Popen([PREVIOUS_EXECUTABLE, *command[1:]] if is_previous_release else command)
    return instance.wait_for_index(1)


def test_rolling_upgrade_keeps_events_history_and_offsets(cluster, create_instance):
    first, second = create_instance(cluster), create_instance(cluster)
    last_index = execute_commands(cluster, make_deposits(100))
    for instance, peer in ((first, second), (second, first)):
        start_instance(instance, peer, True).wait_for_index(last_index, "history_complete_index")
    wait_for_role(first, second)
    records = read_records(first)
    assert KafkaConnection(first).commit_offset("idle", 5) == 0
    assert KafkaConnection(first).commit_offset("active", 9000) == 0

    # Each commit lowers the offset, so only the order of the commits selects the right one.
    for instance, peer, offset in ((first, second, 8000), (second, first, 7000)):
        instance.stop()
        wait_until(lambda peer=peer, offset=offset: KafkaConnection(peer).commit_offset("active", offset) == 0)
        start_instance(instance, peer, False).wait_for_index(last_index, "history_complete_index")
        wait_for_role(peer, instance)
        assert KafkaConnection(peer).fetch_offset("active") == (0, offset)

    first.stop()
    second.stop()
    for instance, peer in ((first, second), (second, first)):
        start_instance(instance, peer, False).wait_for_index(last_index, "history_complete_index")
        wait_until(lambda instance=instance: KafkaConnection(instance).fetch_offset("idle") == (0, 5))
        assert KafkaConnection(instance).fetch_offset("active") == (0, 7000)
        assert read_records(instance) == records
        assert read_history(instance, "account", 1)[0] == [record.event for record in records if record.key == b"1"]
        instance.stop()
