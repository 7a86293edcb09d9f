"""An event server on a small volume."""

import itertools
import subprocess
import time
from pathlib import Path

import pytest
from event_instance import execute_commands, make_deposits
from flatlog import card
from local_cluster import wait_until
from test_history import read_history

VOLUME_BYTES = 64 * 2**20
BATCH_SIZE = 2000
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]


def make_holds(first_id):
    """Each has three keys in the index."""
    now_s = int(time.time())
    return [card.encode_request(card.Request(card.Operation.HOLD, number, now_s, number, hold_id=number, amount=1,
                                             currency=840)) for number in range(first_id, first_id + BATCH_SIZE)]


@pytest.fixture
def instance(start_cluster, create_instance):
    instance = create_instance(start_cluster())
    instance.directory.mkdir()
    mount_command = [*UNSHARE_COMMAND, "sh", "-c", f'mount -t tmpfs -o size={VOLUME_BYTES} tmpfs "$0" && exec "$@"',
                     instance.directory]
    if subprocess.run([*mount_command, "true"], check=False).returncode:
        pytest.skip("this host does not allow mounts in a namespace")
    command = instance.get_command("--http-address", instance.http_address, "--retention-mib", 8)
    instance.process = subprocess.Popen([*mount_command, *command])
    return instance.wait_for_index(1)


def test_state_is_saved_and_the_entries_before_it_are_deleted(instance):
    def has_saved(min_index):
        instance.wait_for_index(execute_commands(instance.cluster, make_deposits(500, 472)), "events_durable_index")
        return any(int(path.stem) >= min_index for path in directory.glob("*.snapshot"))

    directory = Path(f"/proc/{instance.process.pid}/root{instance.directory}")
    wait_until(lambda: has_saved(1000))
    wait_until(lambda: min(int(path.stem) for path in directory.glob("entries/*.entries")) > 1)


def test_index_is_compacted_before_it_fills_the_volume(instance):
    # Only a compaction shrinks the index. Without one, the volume fills up and a wait fails.
    previous_size_bytes = 0
    for first_id in itertools.count(1, BATCH_SIZE):
        last_index = execute_commands(instance.cluster, make_holds(first_id))
        instance.wait_for_index(last_index, "history_complete_index")
        metrics = instance.get_metrics()
        if metrics["history_stored_bytes"] < previous_size_bytes:
            break
        previous_size_bytes = metrics["history_stored_bytes"]
    assert previous_size_bytes < VOLUME_BYTES * 3 // 4
    assert len(read_history(instance, "message", first_id)[0]) == 1
