"""What consumers can still read after an outage of their own, or of a node."""

import contextlib
import datetime
import http.client
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from event_instance import execute_commands, make_deposits, read_records, reserve_port
from local_cluster import EXECUTABLE, LocalCluster, create_cluster, wait_until
from small_cluster import LEDGER_SETTINGS, SETTINGS

OBSERVER_ID = 4
BATCH_SIZE = 500  # About 4% of the log.


def commit_batch(cluster):
    return execute_commands(cluster, make_deposits(BATCH_SIZE, 472))


def read_entry(cluster, index, *options):
    return cluster.run_command("tail", f"--from={index}", f"--to={index}", *options)


def wrap_log(cluster):
    while read_entry(cluster, 1).returncode == 0:
        commit_batch(cluster)


def create_snapshots(cluster):
    """Replaces both snapshots of every replica."""
    for _ in range(2):
        index = execute_commands(cluster, make_deposits(1))
        cluster.run("admin", "snapshot")
        wait_until(lambda index=index: all(node["snapshot_index"] > index
                                           for node in json.loads(cluster.run("status", "--json"))["replicas"]))


def test_stopped_instance_continues_without_a_snapshot_of_the_cluster(start_cluster, create_instance):
    cluster = start_cluster()
    wrap_log(cluster)
    instance, reference = create_instance(cluster), create_instance(cluster)
    first_option = f"--from={commit_batch(cluster)}"
    reference.start(first_option)
    instance.start(first_option).wait_for_index(commit_batch(cluster)).stop()
    stop_index = commit_batch(cluster)
    instance.start().wait_for_index(stop_index).stop()
    reference.wait_for_index(stop_index)
    [path] = instance.directory.glob("*.snapshot")
    commit_batch(cluster)
    create_snapshots(cluster)
    assert read_entry(cluster, stop_index, "--results").returncode == 3

    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    failure = instance.run_until_failure()
    assert failure.returncode == 1 and f"{path} is corrupt" in failure.stderr
    path.write_bytes(content)

    last_index = commit_batch(cluster)
    records = read_records(instance.start().wait_for_index(last_index))
    assert records == read_records(reference.wait_for_index(last_index)) and len(records) == 4 * BATCH_SIZE + 3


def test_killed_instance_continues_without_a_snapshot_of_the_cluster(start_cluster, create_instance):
    cluster = start_cluster()
    wrap_log(cluster)
    first_index = commit_batch(cluster)
    instance, reference = (create_instance(cluster).start(f"--from={first_index}").wait_for_index(first_index)
                           for _ in range(2))

    def commit_until_saved(min_index):
        last_index = commit_batch(cluster)
        for running_instance in (instance, reference):
            running_instance.wait_for_index(last_index, "events_durable_index")
        return any(int(path.stem) >= min_index for path in instance.directory.glob("*.snapshot")) and last_index

    kill_index = wait_until(lambda: commit_until_saved(first_index + BATCH_SIZE))  # Not the save of the start.
    instance.kill()
    commit_batch(cluster)
    create_snapshots(cluster)
    assert read_entry(cluster, kill_index, "--results").returncode == 3
    last_index = commit_batch(cluster)
    records = read_records(instance.start().wait_for_index(last_index))
    assert records == read_records(reference.wait_for_index(last_index))


def test_killed_instance_continues_although_the_entries_after_its_snapshot_are_recycled(start_cluster, create_instance):
    def block_saves():
        """A save cannot create its temporary file, and a start cannot remove a directory that has content."""
        with contextlib.suppress(FileExistsError, NotADirectoryError):
            (instance.directory / "incomplete.tmp/content").mkdir(parents=True)
            return True

    cluster = start_cluster(segment_count=16)
    instance, reference = (create_instance(cluster).start().wait_for_index(1) for _ in range(2))
    while not any(int(path.stem) > BATCH_SIZE for path in instance.directory.glob("*.snapshot")):
        for running_instance in (instance, reference):
            running_instance.wait_for_index(commit_batch(cluster), "events_durable_index")
    wait_until(block_saves)
    saved_index = max(int(path.stem) for path in instance.directory.glob("*.snapshot"))
    for _ in range(16):  # Above 4 segments.
        reference.wait_for_index(kill_index := commit_batch(cluster))
    instance.wait_for_index(kill_index, "events_durable_index").kill()
    while read_entry(cluster, saved_index + BATCH_SIZE).returncode == 0:
        reference.wait_for_index(commit_batch(cluster))
    create_snapshots(cluster)
    assert read_entry(cluster, kill_index, "--results").returncode == 3

    entry_directory = instance.directory / "entries"
    contents = {path: path.read_bytes() for path in entry_directory.iterdir()}
    for path, content in contents.items():
        path.write_bytes(content[:1000])
    failure = instance.run_until_failure()
    assert failure.returncode == 3 and f"from {entry_directory}" in failure.stderr
    for path, content in contents.items():
        path.write_bytes(content)

    for _ in range(2):  # The second start reads the entries of two processes.
        last_index = execute_commands(cluster, make_deposits(100))
        instance.start().wait_for_index(last_index, "events_durable_index")
        assert read_records(instance) == read_records(reference.wait_for_index(last_index))
        instance.kill()
        create_snapshots(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither the instance nor a node has an earlier state")
def test_instance_that_is_killed_during_its_first_save_continues(start_cluster, create_instance):
    def has_continued():
        with contextlib.suppress(OSError, http.client.HTTPException):  # It may exit during a request.
            return instance.get_metrics().get("events_last_index", 0) >= last_index

    cluster = start_cluster()
    wrap_log(cluster)
    kill_index = commit_batch(cluster)
    instance = create_instance(cluster).start(f"--from={kill_index}").wait_for_index(kill_index, "events_durable_index")
    instance.kill()
    for path in instance.directory.glob("*.snapshot"):
        path.unlink()
    create_snapshots(cluster)
    last_index = commit_batch(cluster)
    instance.start()
    wait_until(has_continued)


def test_killed_instance_continues_although_max_replay_entries_is_exceeded(start_cluster, create_instance):
    cluster = start_cluster(max_replay_entries=10, segment_count=16)
    wrap_log(cluster)
    stop_index = commit_batch(cluster)
    instance = create_instance(cluster).start(f"--from={stop_index}").wait_for_index(stop_index, "events_durable_index")
    instance.kill()
    for _ in range(6):
        last_index = commit_batch(cluster)
        time.sleep(0.2)  # Lets a snapshot that is due finish.
    assert len(read_records(instance.start().wait_for_index(last_index))) == 6 * BATCH_SIZE + 1


@pytest.fixture
def cluster_with_stale_observer():
    """The observer serves the start of the log, which the replicas have recycled, and cannot reach them."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="flatlog-python-", dir="/dev/shm")))
        settings = SETTINGS | LEDGER_SETTINGS | {"marker_directory": directory, "election_timeout_ms": 200}
        config_path = create_cluster(EXECUTABLE, directory, ["--replicas=3", "--observers=1"], settings)
        cluster = cleanup.enter_context(LocalCluster(EXECUTABLE, config_path))
        cleanup.callback(cluster.print_logs)
        cluster.wait_until_recovered()
        index = commit_batch(cluster)
        wait_until(lambda: read_entry(cluster, index, f"--replica={OBSERVER_ID}").returncode == 0)
        cluster.stop_nodes([OBSERVER_ID])
        for _ in range(40):
            commit_batch(cluster)

        def replace_port(_):
            return f"port = {cleanup.enter_context(reserve_port()).getsockname()[1]}"

        isolated_path = directory / "isolated.toml"
        isolated_path.write_text(re.sub(r"(?m)^port = \d+", replace_port, config_path.read_text(), count=3))
        cluster.processes[OBSERVER_ID] = subprocess.Popen(
            [EXECUTABLE, "serve", f"--config={isolated_path}", f"--replica={OBSERVER_ID}"])
        wait_until(lambda: read_entry(cluster, 1).returncode == 0)
        yield cluster


@pytest.mark.parametrize("options", [[], ["--results"]])
def test_start_by_time_passes_the_end_of_a_stale_node(cluster_with_stale_observer, options):
    cluster = cluster_with_stale_observer
    index = execute_commands(cluster, make_deposits(1))
    time_us = int(json.loads(read_entry(cluster, index).stdout)["timestamp_ns"]) // 1000
    start_time = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC) + datetime.timedelta(microseconds=time_us)
    output = cluster.run("tail", f"--from={start_time.isoformat()}", f"--to={index}", *options)
    assert json.loads(output)["index"] == index


def test_new_directory_does_not_start_on_a_stale_node(cluster_with_stale_observer, create_instance):
    cluster = cluster_with_stale_observer
    instance = create_instance(cluster).start().wait_for_index(commit_batch(cluster))
    assert instance.get_metrics()["events_first_index"] > 2 * BATCH_SIZE


def test_gap_has_its_own_exit_status_while_a_node_may_retain_the_entry(cluster_with_stale_observer):
    cluster = cluster_with_stale_observer
    assert read_entry(cluster, 2 * BATCH_SIZE).returncode == 3
    cluster.stop_nodes([OBSERVER_ID])
    failure = read_entry(cluster, 1, "--json")
    report = json.loads(failure.stderr.splitlines()[-1])
    assert (failure.returncode, report["unanswered_node_ids"]) == (6, [OBSERVER_ID])
    assert "use --from" not in report["message"]
