"""The current executable uses the configuration, data directories, backup and archive of each release."""

import json
import re
import shutil
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from local_cluster import EXECUTABLE, LocalCluster, create_cluster
from release_fixture import SETTINGS, fetch_role, record_command, run_json_command
from wire import ClusterFile

RELEASED_VERSIONS = ["0.1.0", "0.1.1", "0.1.2", "0.2.0", "0.3.0"]
FIXTURE_PATHS = [Path(__file__).parent / "releases" / f"{version}.tar.xz" for version in RELEASED_VERSIONS]
# available + held by account id. Account 3 has an open hold, whose expiry depends on the date.
EXPECTED_TOTALS = {1: 880, 2: 350, 3: 2**62, 4: 44}


@dataclass
class Release:
    version: str
    directory: Path
    expected: dict[str, Any]
    cluster: LocalCluster  # The release's replicas, stopped.
    new_cluster: LocalCluster  # One replica without data, as the target of a restore.
    restored_cluster: LocalCluster | None = None  # Restored by the release, and stopped. It has the ports of `cluster`.


def relocate_cluster(config_path: Path, base_port: int, marker_directory: str) -> None:
    port_offset = base_port - ClusterFile(config_path).nodes[1]["port"]
    text = re.sub(r"(?<=port = )\d+", lambda match: str(int(match[0]) + port_offset), config_path.read_text())
    config_path.write_text(text.replace('"/dev/shm"', f'"{marker_directory}"'))


@pytest.fixture(params=FIXTURE_PATHS, ids=lambda path: path.name)
def release(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Release]:
    """Changes only the ports and marker_directory of the release's cluster.toml."""
    directory = tmp_path / "release"
    shutil.unpack_archive(request.param, directory)
    new_config_path = create_cluster(EXECUTABLE, tmp_path / "new", ["--replicas=1"], dict(SETTINGS))
    config_paths = [directory / "cluster.toml", new_config_path, *directory.glob("restored/cluster.toml")]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as marker_directory:
        for path in set(config_paths) - {new_config_path}:
            # The new cluster has 100 free ports, and uses only the 1st and the 51st.
            relocate_cluster(path, ClusterFile(new_config_path).nodes[1]["port"] + 1, marker_directory)
        clusters = [LocalCluster(EXECUTABLE, path) for path in config_paths]
        expected = json.loads((directory / "expected.json").read_text())
        if "removed_id" in expected:
            clusters[0].voter_ids.remove(expected["removed_id"])
        yield Release(request.param.name.removesuffix(".tar.xz"), directory, expected, *clusters)
        for cluster in clusters:
            cluster.kill_nodes_and_remove_markers()


def start_and_check_balances(cluster: LocalCluster) -> None:
    cluster.start_stopped_nodes()
    cluster.wait_until_recovered()
    for account_id, expected_total in EXPECTED_TOTALS.items():
        (balance,) = run_json_command(cluster, "ledger", "balance", f"--account={account_id}", "--timeout-ms=60000")
        assert int(balance["available"]) + int(balance["held"]) == expected_total


def restore_state_checksum(cluster: LocalCluster, source: Path, last_index: int) -> str:
    return str(run_json_command(cluster, "restore", f"--from={source}", f"--to={last_index}")[-1]["state_checksum"])


def test_inspect_reads_the_data_directory(release: Release) -> None:
    (report,) = run_json_command(release.cluster, "inspect", "--replica=1")
    assert {key: str(report[key]) for key in release.expected["inspect"]} == {
        key: str(value) for key, value in release.expected["inspect"].items()}
    assert 0 < max(snapshot["index"] for snapshot in report["snapshots"]) < report["last_index"]


def test_replicas_resume_with_their_balances_log_and_session(release: Release) -> None:
    cluster, expected = release.cluster, release.expected
    start_and_check_balances(cluster)
    assert all("starts unverified" in cluster.get_log_path(node_id).read_text() for node_id in cluster.voter_ids)
    lines = run_json_command(cluster, "tail", "--from=1", f"--to={expected['last_index']}")
    # The releases printed every integer as a number, and no checksum.
    assert [{key: str(value) for key, value in line.items() if key != "checksum"} for line in lines] == [
        {key: str(value) for key, value in line.items()} for line in expected["tail"]]
    for sequence, command in enumerate(expected["commands"], start=1):
        payload = bytes.fromhex(command["payload_hex"])
        assert record_command(cluster, expected["session_id"], sequence, payload) == command

    # The state that was loaded from the release's snapshot equals a replay of its continued archive from index 1.
    (checksums,) = run_json_command(cluster, "admin", "checksum", "--timeout-ms=60000")
    archive = release.directory / "archive"
    run_json_command(cluster, "archive", f"--directory={archive}", f"--to={checksums['index']}")
    replayed_checksum = restore_state_checksum(release.new_cluster, archive, checksums["index"])
    node_count = len(cluster.voter_ids + cluster.file.observer_ids)
    assert [replica["state_checksum"] for replica in checksums["replicas"]] == [replayed_checksum] * node_count


@pytest.mark.parametrize("release", FIXTURE_PATHS[RELEASED_VERSIONS.index("0.3.0"):], ids=lambda path: path.name,
                         indirect=True)
def test_records_of_a_removal_and_a_restore_apply(release: Release) -> None:
    removed_id = release.expected["removed_id"]
    release.cluster.start_nodes([removed_id])
    release.cluster.wait_until(lambda: fetch_role(release.cluster, removed_id) == "removed", "the removal is known")
    release.cluster.stop_nodes([removed_id])
    assert release.restored_cluster
    start_and_check_balances(release.restored_cluster)


@pytest.mark.parametrize("source_name", ["backup", "archive"])
def test_restore_reproduces_the_state(release: Release, source_name: str) -> None:
    source = release.directory / source_name
    checksum = restore_state_checksum(release.new_cluster, source, release.expected["last_index"])
    assert checksum == release.expected["state_checksum"]
    start_and_check_balances(release.new_cluster)


@pytest.mark.parametrize("source_name", ["backup", "archive"])
def test_files_without_a_recorded_end_restore_to_latest(release: Release, source_name: str) -> None:
    source_option = f"--from={release.directory / source_name}"
    release_version = tuple(map(int, release.version.split(".")))
    if source_name == "archive" or release_version < (0, 3, 0):
        assert "does not record its end" in release.new_cluster.run_command("restore", source_option).stderr
    result = run_json_command(release.new_cluster, "restore", source_option, "--to=latest")[-1]
    assert result["last_index"] >= release.expected["last_index"]
    start_and_check_balances(release.new_cluster)
