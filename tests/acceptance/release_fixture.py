#!/usr/bin/env python3
"""Stores the files that a released executable writes, as a fixture of test_compatibility.py."""

import argparse
import asyncio
import json
import shutil
import struct
import subprocess
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from ledger_model import Operation, encode_operation
from local_cluster import TIMEOUT_S, LocalCluster, create_cluster
from wire import Channel, Reply, RequestType, Status, decode_reply, encode_request, read_frame

SETTINGS = {
    "thread_mode": "compact",
    "allow_volatile_storage": "true",
    "ring_size_mib": 2,
    "queue_size_kib": 256,
    "segment_size_mib": 1,
    "segment_count": 4,
    "max_write_kib": 256,
    "max_connections": 32,
    "max_subscribers": 8,
    "max_sessions": 16,
    "max_window_slots": 4096,
    "max_accounts": 64,
    "max_holds": 64,
    "max_early_releases": 16,
    "heartbeat_interval_ms": 20,
    "election_timeout_ms": 1000,
    "disk_stall_timeout_ms": 30000,
    "session_timeout_ms": 600000,
}
SNAPSHOT_COMMANDS = [
    encode_operation(Operation.DEPOSIT, account_id=1, amount=1000),
    encode_operation(Operation.DEPOSIT, account_id=2, amount=500) + b"user data",
    encode_operation(Operation.DEPOSIT, account_id=3, amount=2**62),
    encode_operation(Operation.HOLD, account_id=1, hold_id=2**100, amount=300),
    encode_operation(Operation.HOLD, account_id=2, hold_id=2, amount=200),
    encode_operation(Operation.SETTLE, hold_id=2, amount=150),
    encode_operation(Operation.HOLD, account_id=3, hold_id=3, amount=70),
    encode_operation(Operation.RELEASE, hold_id=4),
]
TAIL_COMMANDS = [
    encode_operation(Operation.SETTLE, hold_id=2**100, amount=120),
    encode_operation(Operation.HOLD, account_id=2, hold_id=4, amount=1),  # Declined after the early release.
    encode_operation(Operation.HOLD, account_id=2, hold_id=5, amount=50),
    encode_operation(Operation.RELEASE, hold_id=5),
    encode_operation(Operation.DEPOSIT, account_id=4, amount=44),
]


def run_json_command(cluster: LocalCluster, *arguments: str) -> list[Any]:
    """Returns the lines that the command prints. Raises if it fails."""
    result = cluster.run_command(*arguments, "--json")
    if result.returncode != 0:
        raise RuntimeError(f"flatlog {arguments} exited with status {result.returncode}: {result.stderr}")
    return [json.loads(line) for line in result.stdout.splitlines()]


def execute_request(
    cluster: LocalCluster, request_type: int, payload: bytes, session_id: int = 0, sequence: int = 0, mark: int = 1
) -> Reply:
    """Sends one attempt to the leader. With the default `mark`, the session keeps every result."""
    leader_id = cluster.wait_for_leader().node_id

    async def exchange_frames() -> Reply:
        reader, writer = await cluster.file.open_channel(leader_id, Channel.CLIENT)
        try:
            writer.write(encode_request(request_type, session_id, sequence, min(sequence, mark), payload))
            return decode_reply(await asyncio.wait_for(read_frame(reader), TIMEOUT_S))
        finally:
            writer.transport.abort()

    reply = asyncio.run(exchange_frames())
    if reply.status != Status.OK:
        raise RuntimeError(f"session_id={session_id} sequence={sequence} was refused: {reply}")
    return reply


def record_command(cluster: LocalCluster, session_id: int, sequence: int, payload: bytes) -> dict[str, Any]:
    reply = execute_request(cluster, RequestType.COMMAND, payload, session_id, sequence)
    return {"payload_hex": payload.hex(), "index": reply.log_index, "result_hex": reply.payload.hex()}


def fetch_role(cluster: LocalCluster, node_id: int) -> str | None:
    lines = cluster.run_command("status", "--json").stdout.splitlines()
    replicas = [each for line in lines for each in json.loads(line)["replicas"]]
    return next((each.get("role") for each in replicas if each["id"] == node_id), None)


def remove_last_replica(cluster: LocalCluster) -> int:
    """Returns its id, after it has recorded its removal and has been killed."""
    node_id = cluster.voter_ids.pop()
    cluster.retry_admin_command("remove", f"--replica={node_id}")
    cluster.wait_until(lambda: fetch_role(cluster, node_id) == "removed", "the replica knows of its removal")
    cluster.wait_until(lambda: list(cluster.file.path.parent.glob(".*.removed")), "the replica records its removal")
    cluster.stop_nodes([node_id])
    return node_id


def restart_with_larger_ring(cluster: LocalCluster, node_id: int) -> None:
    """The replica then stores the smallest ring size of all members."""
    text = cluster.file.path.read_text()
    cluster.stop_nodes([node_id])
    cluster.file.path.write_text(text.replace("ring_size_mib = 2", "ring_size_mib = 4"))
    cluster.start_stopped_nodes()
    cluster.wait_until(lambda: list(cluster.file.path.parent.glob("*/metadata.min_ring")), "it stores the ring size")
    cluster.file.path.write_text(text)


def record_archive_report(cluster: LocalCluster, directory: Path) -> None:
    """Only an archiver without --to reports to the nodes."""
    command = [str(cluster.executable), "archive", f"--config={cluster.file.path}", f"--directory={directory}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as archiver:
        try:
            cluster.wait_until(lambda: list(directory.parent.glob("*/metadata.archive")), "a node stores the report")
        finally:
            archiver.terminate()
    shutil.rmtree(directory)


def write_restored_cluster(executable: Path, directory: Path, last_index: int) -> None:
    config_path = create_cluster(executable, directory / "restored", ["--replicas=3"], dict(SETTINGS))
    cluster = LocalCluster(executable, config_path)
    try:
        for node_id in cluster.voter_ids:
            source = f"--from={directory / 'backup'}"
            run_json_command(cluster, "restore", source, f"--to={last_index}", f"--replica={node_id}")
        cluster.start_stopped_nodes()
        cluster.wait_until_recovered()
    finally:
        cluster.kill_nodes_and_remove_markers()
    for path in config_path.parent.glob("*.log"):
        path.unlink()


def write_files(executable: Path, directory: Path) -> None:
    config_path = create_cluster(executable, directory, ["--replicas=4", "--observers=1"], dict(SETTINGS))
    with LocalCluster(executable, config_path) as cluster:
        cluster.wait_until_recovered()
        removed_id = remove_last_replica(cluster)
        restart_with_larger_ring(cluster, 3)
        cluster.wait_until_recovered()
        registration = execute_request(cluster, RequestType.REGISTER_SESSION, struct.pack("<Q", 64))
        (session_id,) = struct.unpack_from("<Q", registration.payload)
        commands = []
        for sequence, payload in enumerate(SNAPSHOT_COMMANDS + TAIL_COMMANDS, start=1):
            commands.append(record_command(cluster, session_id, sequence, payload))
            if sequence == len(SNAPSHOT_COMMANDS):
                run_json_command(cluster, "admin", "snapshot")
        (checksums,) = run_json_command(cluster, "admin", "checksum")
        last_index = checksums["index"]
        run_json_command(cluster, "backup", f"--directory={directory / 'backup'}")
        run_json_command(cluster, "archive", f"--directory={directory / 'archive'}", f"--to={last_index}")
        record_archive_report(cluster, directory / "reported_archive")
        tail = run_json_command(cluster, "tail", "--from=1", f"--to={last_index}")
    write_restored_cluster(executable, directory, last_index)
    expected = {
        "removed_id": removed_id,
        "session_id": session_id,
        "commands": commands,
        "last_index": last_index,
        "state_checksum": checksums["replicas"][0]["state_checksum"],
        "tail": tail,
        "inspect": run_json_command(cluster, "inspect", "--replica=1")[0],
    }
    (directory / "expected.json").write_text(json.dumps(expected, indent=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="flatlog, built from the release's commit")
    parser.add_argument("output", type=Path, help="the .tar.xz file to write")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        write_files(arguments.executable, Path(directory))
        with tarfile.open(arguments.output, "w:xz") as archive:
            for path in sorted(Path(directory).iterdir()):
                if path.suffix != ".log":
                    archive.add(path, path.name)


if __name__ == "__main__":
    main()
