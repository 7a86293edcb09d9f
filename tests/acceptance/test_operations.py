"""The promises of docs/reference/cli.md, backup.md and runbook.md about deposit ids, archives and volumes, on real
processes."""

import asyncio
import json
import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from campaign import SETTINGS as CAMPAIGN_SETTINGS
from local_cluster import EXECUTABLE, TIMEOUT_S, LocalCluster, create_cluster
from nemesis import Nemesis
from recorder import Recorder

# With the default, one fsync of 200 ms on a loaded host would get a deposit refused.
SETTINGS = CAMPAIGN_SETTINGS | {"disk_stall_timeout_ms": 600_000}
DEPOSIT = ("ledger", "deposit", "--account=1", "--amount=5")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with LocalCluster(EXECUTABLE, create_cluster(EXECUTABLE, tmp_path, ["--replicas=3"], SETTINGS)) as cluster:
        cluster.wait_until_recovered()
        yield cluster


def fetch_json(cluster: LocalCluster, *arguments: str) -> Any:
    return json.loads(cluster.run_command(*arguments, "--json", "--timeout-ms=60000").stdout)


def commit_deposits(cluster: LocalCluster, count: int) -> int:
    """Returns the last one's index."""
    return int([fetch_json(cluster, *DEPOSIT)["index"] for _ in range(count)][-1])


async def send_large_commands(cluster: LocalCluster) -> None:
    recorder = Recorder(cluster.file, seed=1)
    session = await recorder.open_session(recorder.create_gateway())
    for _ in range(10):
        await asyncio.gather(*(session.execute_command(bytes(4096)) for _ in range(16)))


def start_command(cluster: LocalCluster, *arguments: str) -> subprocess.Popen[str]:
    command = [str(EXECUTABLE), *arguments, f"--config={cluster.file.path}"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def copy_all_disks(cluster: LocalCluster) -> Callable[[], None]:
    """Returns a function that reboots all voters with the copies."""
    nemesis = Nemesis(cluster, seed=1)
    restore_functions = [nemesis.copy_disk(node_id) for node_id in cluster.voter_ids]

    def roll_back_disks() -> None:
        cluster.stop_nodes(cluster.voter_ids)
        for restore_copy in restore_functions:
            restore_copy()
        nemesis.remove_markers(cluster.voter_ids)
        cluster.start_stopped_nodes()

    return roll_back_disks


def test_deposit_whose_output_is_lost_is_applied_once_with_its_printed_id(cluster: LocalCluster) -> None:
    with start_command(cluster, *DEPOSIT, "--timeout-ms=60000") as process:
        (deposit_id,) = set(re.findall(r"\d{20,}", process.communicate()[1]))
    retry = fetch_json(cluster, *DEPOSIT, f"--id={deposit_id}")
    assert retry["result"] == "duplicate_deposit"
    assert fetch_json(cluster, *DEPOSIT)["available"] == 10


def test_archive_gap_is_reported_through_restarts_until_its_file_is_deleted(cluster: LocalCluster) -> None:
    while sum(each.first_retained_index > 1 for each in cluster.fetch_statuses().values()) < len(cluster.voter_ids):
        asyncio.run(send_large_commands(cluster))
    directory = cluster.file.path.with_name("archive")

    def wait_for_gap_index(expected_index: int) -> None:
        def has_gap_index() -> bool:
            archive = fetch_json(cluster, "status").get("archive")
            return archive is not None and (archive["gap_index"] or 0) == expected_index

        cluster.wait_until(has_gap_index, f"status has gap_index={expected_index}")

    for deletes_file in (False, True):
        cluster.stop_nodes(cluster.voter_ids)
        cluster.start_stopped_nodes()
        cluster.wait_until_recovered()
        with start_command(cluster, "archive", f"--directory={directory}", "--allow-gap") as archiver:
            try:
                wait_for_gap_index(1)
                if deletes_file:
                    (gap_path,) = directory.glob("*.gap")
                    gap_path.unlink()
                    wait_for_gap_index(0)
            finally:
                archiver.kill()


@pytest.mark.parametrize("new_deposit_count", [0, 20], ids=["shorter_log", "longer_log"])
def test_archive_fails_after_a_rollback_of_all_disks(cluster: LocalCluster, new_deposit_count: int) -> None:
    roll_back_disks, directory = copy_all_disks(cluster), cluster.file.path.with_name("archive")
    last_index = commit_deposits(cluster, 10)
    cluster.run_command("archive", f"--directory={directory}", f"--to={last_index}").check_returncode()
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    roll_back_disks()
    commit_deposits(cluster, 1 + new_deposit_count)
    with start_command(cluster, "archive", f"--directory={directory}", "--allow-gap") as archiver:
        try:
            message = archiver.communicate(timeout=TIMEOUT_S)[1]
        finally:
            archiver.kill()
    assert archiver.returncode > 0 and re.search("rollback|rolled back|beyond the end of the log", message), message
    conflict_path = directory / f"{last_index + 1:020}.conflict"
    assert conflict_path.exists()
    assert {path: path.read_bytes() for path in directory.iterdir() if path != conflict_path} == contents


def test_running_subscriber_fails_after_a_rollback_of_all_disks(cluster: LocalCluster) -> None:
    roll_back_disks = copy_all_disks(cluster)
    last_index = commit_deposits(cluster, 10)
    with start_command(cluster, "tail", f"--from={last_index}") as subscriber:
        try:
            assert subscriber.stdout and json.loads(subscriber.stdout.readline())["index"] == last_index
            subscriber.send_signal(signal.SIGSTOP)
            roll_back_disks()
            commit_deposits(cluster, 20)
            subscriber.send_signal(signal.SIGCONT)
            output, message = subscriber.communicate(timeout=TIMEOUT_S)
        finally:
            subscriber.kill()
    assert subscriber.returncode > 0 and re.search("rollback|rolled back", message), message
    assert output == ""


@pytest.mark.parametrize("command", ["format", "serve", "archive", "backup"])
def test_nothing_is_written_below_an_unmounted_volume(cluster: LocalCluster, tmp_path: Path, command: str) -> None:
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode:
        pytest.skip("a private /etc/fstab needs a mount namespace")
    cluster.stop_nodes(cluster.voter_ids if command == "format" else [3])  # `format` refuses a running cluster.
    cluster.file.get_marker_path(3).unlink()
    mount_point, fstab_path = cluster.file.get_data_directory(3), tmp_path / "fstab"
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    for pattern in (".formatted-*-3", ".directory-*-3"):
        next(tmp_path.glob(pattern)).unlink()
    fstab_path.write_text(f"LABEL=log {mount_point} ext4 defaults,nofail 0 2\n")
    option = "--replica=3" if command in ("format", "serve") else f"--directory={mount_point / command}"
    script = 'mount --bind "$0" /etc/fstab && exec "$@"'
    arguments = [str(fstab_path), str(EXECUTABLE), command, option, f"--config={cluster.file.path}"]
    result = subprocess.run(
        [*unshare, "sh", "-c", script, *arguments], capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 1 and "/etc/fstab" in result.stderr, result.stderr
    assert list(mount_point.iterdir()) == []


def test_checksum_and_snapshot_omit_a_partitioned_observer(tmp_path: Path) -> None:
    config_path = create_cluster(EXECUTABLE, tmp_path, ["--replicas=3", "--observers=1"], SETTINGS)
    with LocalCluster(EXECUTABLE, config_path) as cluster:
        cluster.wait_until_recovered()
        cluster.retry_admin_command("inject-fault", f"--replica={cluster.file.observer_ids[0]}", "--partition")
        for command in ("checksum", "snapshot"):
            result = cluster.run_command("admin", command, "--timeout-ms=20000")
            assert result.returncode == 0, result.stderr
            assert "node 4 is omitted" in result.stderr
