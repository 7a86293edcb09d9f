"""Confirms, from kernel tracepoints, that a majority has synced each command before the client has its reply.

It starts a cluster and sends commands from concurrent callers, so that log writes can overlap. Half of them use
datagrams, and send some requests twice. `perf` records the completion of each direct write, which for a synchronous
write follows the cache flush. The batch headers on disk say which entries each write held. It needs root, `perf`, and
ext4, whose tracepoints show the fdatasync of a follower that has fallen behind.

With --split-writes, pairs of followers are paused in turn. Replies then depend on followers that
write their backlog in parts, and such a batch counts from the end of an fdatasync that started after its last part.
"""

import argparse
import asyncio
import bisect
import itertools
import json
import re
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from checker import iterate_replies
from history import History
from local_cluster import LocalCluster, create_cluster
from recording_client import Gateway, Workload
from wire import RequestType, Status

COMPLETION = re.compile(r"(\d+\.\d+): .* ino (0x\w+) .* offset (0x\w+) flags (\S+) .* error 0 ret (\d+)")
FILE_SYNC = re.compile(r"(\d+) +(\d+\.\d+): +ext4:ext4_sync_file_(enter|exit): dev \S+ ino (\d+) (.*)")
MAJORITY = 3
CALLER_COUNT = 4
PAUSE_DURATION_S = 0.06
DATAGRAM_FAULT_RATE = 0.05


class Batch(NamedTuple):
    offset: int
    end_offset: int
    indexes: range


class Write(NamedTuple):
    time_ns: int
    size_bytes: int
    flags: list[str]


class Sync(NamedTuple):
    time_ns: int
    is_split: bool


def read_batches(path: Path) -> Iterator[Batch]:
    """Yields the batches of a segment that was written once."""
    content, offset = path.read_bytes(), 0
    while content[offset + 8 : offset + 12] == b"FLBA":
        size_bytes, first_index, last_index = struct.unpack_from("<I36xQQ", content, offset + 24)
        if size_bytes == 0:
            return
        yield Batch(offset, offset + size_bytes, range(first_index, last_index + 1))
        offset += size_bytes


async def pause_followers_in_turn(cluster: LocalCluster, leader_id: int) -> None:
    follower_ids = [each for each in cluster.voter_ids if each != leader_id]
    try:
        while True:
            cluster.send_signal(follower_ids[:2], signal.SIGSTOP)
            await asyncio.sleep(0.005)  # The commands that are sent meanwhile need the resumed pair.
            cluster.send_signal(follower_ids[2:], signal.SIGCONT)
            await asyncio.sleep(PAUSE_DURATION_S)
            follower_ids.reverse()
    finally:
        cluster.send_signal(follower_ids, signal.SIGCONT)


async def send_commands(cluster: LocalCluster, command_count: int, leader_id: int | None) -> dict[int, int]:
    """Returns the time of the first reply, by index. With `leader_id`, its followers are paused in turn."""
    history, workload = History(), Workload(seed=1)
    gateways = (Gateway(cluster.file, history), Gateway(cluster.file, history, DATAGRAM_FAULT_RATE))

    async def run_caller(gateway: Gateway) -> None:
        registration = await gateway.retry_until_ok(RequestType.REGISTER_SESSION, struct.pack("<Q", 64))
        (session_id,) = struct.unpack_from("<Q", registration.payload)
        for sequence in range(1, command_count // CALLER_COUNT + 1):
            await gateway.call_leader(RequestType.COMMAND, workload.create_command(), session_id, sequence, sequence)

    pause_task = asyncio.create_task(pause_followers_in_turn(cluster, leader_id)) if leader_id else None
    await asyncio.gather(*(run_caller(gateways[index % 2]) for index in range(CALLER_COUNT)))
    if pause_task:
        pause_task.cancel()
    datagram_count = sum(attempt.request_number > 0 for attempt in history.attempts)
    print(f"Attempts in datagrams: {datagram_count}")
    if not datagram_count:
        sys.exit("no command was sent in a datagram, so the trace proves nothing about that transport")
    reply_times_ns: dict[int, int] = {}
    for attempt, reply in itertools.chain.from_iterable(map(iterate_replies, history.attempts)):
        if attempt.request_type == RequestType.COMMAND and reply.status == Status.OK:
            reply_times_ns[reply.log_index] = min(attempt.reply_time_ns, reply_times_ns.get(reply.log_index, 2**64))
    return reply_times_ns


def trace_commands(
    cluster: LocalCluster, inodes: list[int], command_count: int, splits_writes: bool
) -> tuple[dict[int, int], str]:
    """Returns the reply times and the text of the trace."""
    trace_path = cluster.file.path.with_name("perf.data")
    event_filter = " || ".join(f"ino == {inode}" for inode in inodes)
    command = ["perf", "record", "-qa", "-k", "CLOCK_MONOTONIC", "-o", str(trace_path)]
    # Each CPU's buffer holds the whole trace, so no event is lost if perf gets no CPU time.
    command += ["--mmap-pages=8M", "--no-buildid", "--synth=no"]
    for event in ["iomap:iomap_dio_complete", "ext4:ext4_sync_file_enter", "ext4:ext4_sync_file_exit"]:
        command += ["-e", event, "--filter", event_filter]
    # perf starts its child once it records. The child prints a line, and exits at the end of its input.
    command += ["--", "sh", "-c", "echo; cat"]
    leader_id = cluster.wait_for_leader().node_id if splits_writes else None
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as perf:
        if not (perf.stdout and perf.stdout.readline()):
            raise RuntimeError("perf record failed")
        reply_times_ns = asyncio.run(send_commands(cluster, command_count, leader_id))
        cluster.wait_until_recovered()
    command = ["perf", "script", "--ns", "-F", "tid,time,event,trace", "-i", str(trace_path)]
    return reply_times_ns, subprocess.run(command, capture_output=True, text=True, check=True).stdout


def parse_time_ns(time_s: str) -> int:
    return int(time_s.replace(".", ""))


def find_file_syncs(trace: str) -> dict[int, list[tuple[int, int]]]:
    """Returns, by inode, the start and end time of each successful fdatasync."""
    # In a PID namespace, all kernel workers have thread id 0. A file's overlapping syncs get the first start.
    start_times_ns: dict[tuple[str, str], list[int]] = defaultdict(list)
    syncs = defaultdict(list)
    for thread_id, time_s, phase, inode, details in FILE_SYNC.findall(trace):
        pending_times_ns = start_times_ns[thread_id, inode]
        if phase == "enter":
            pending_times_ns.append(parse_time_ns(time_s))
        elif pending_times_ns:
            if details == "ret 0":
                syncs[int(inode)].append((pending_times_ns[0], parse_time_ns(time_s)))
            pending_times_ns.pop()
    return syncs


def find_batch_sync(batch: Batch, writes: list[Write], file_syncs: list[tuple[int, int]]) -> Sync | None:
    """`writes` are those that end within `batch`. A volatile write needs an fdatasync that starts after it."""
    # The tracepoint also reports direct reads. Like the parts of the blocking back end, they have neither flag.
    writes = [write for write in writes if "DSYNC" in write.flags or "WRITE" in write.flags] or writes
    if sum(write.size_bytes for write in writes) < batch.end_offset - batch.offset:
        return None
    last_write_time_ns = max(write.time_ns for write in writes)
    if all("DSYNC" in write.flags for write in writes):
        return Sync(last_write_time_ns, is_split=False)
    return min((Sync(end, is_split=True) for start, end in file_syncs if start > last_write_time_ns), default=None)


def find_entry_syncs(trace: str, paths_by_inode: dict[int, Path]) -> dict[int, list[Sync]]:
    """Returns, by index, when the entry became durable on each replica, in order of time."""
    batches = {inode: list(read_batches(path)) for inode, path in paths_by_inode.items()}
    writes: dict[tuple[int, int], list[Write]] = defaultdict(list)  # By inode and batch number.
    for time_s, inode_text, end_offset, flags, size_bytes in COMPLETION.findall(trace):
        # The tracepoint reports the file position after the write.
        inode = int(inode_text, 16)
        number = bisect.bisect_left(batches[inode], int(end_offset, 16), key=lambda batch: batch.end_offset)
        writes[inode, number].append(Write(parse_time_ns(time_s), int(size_bytes), flags.split("|")))
    file_syncs = find_file_syncs(trace)
    syncs_by_index: dict[int, dict[Path, Sync]] = defaultdict(dict)
    for inode, path in paths_by_inode.items():
        for number, batch in enumerate(batches[inode]):
            if sync := find_batch_sync(batch, writes[inode, number], file_syncs[inode]):
                for index in batch.indexes:
                    syncs_by_index[index][path.parent] = sync
    return defaultdict(list, {index: sorted(syncs.values()) for index, syncs in syncs_by_index.items()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--directory", type=Path, help="the parent of the data directories; not on tmpfs")
    parser.add_argument("--disk-backend", default="aio")
    parser.add_argument("--thread-mode", default="compact", help="with dedicated, peers also use datagrams")
    parser.add_argument("--write-depth", type=int, default=0)
    parser.add_argument("--split-writes", action="store_true", help="replies depend on log writes in parts")
    parser.add_argument("--commands", type=int, default=3000, help="at most 4000, so that no segment is reused")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    executable = arguments.executable
    settings = {"thread_mode": arguments.thread_mode, "segment_size_mib": 8}
    settings |= {"disk_backend": arguments.disk_backend, "write_depth": arguments.write_depth}
    if arguments.split_writes:
        settings["transfer_size_kib"] = 8
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        LocalCluster(executable, create_cluster(executable, Path(directory), [], settings)) as cluster,
    ):
        cluster.wait_until_recovered()
        paths_by_inode = {path.stat().st_ino: path for path in Path(directory).glob("replica-*/segment-*")}
        inodes = list(paths_by_inode)
        reply_times_ns, trace = trace_commands(cluster, inodes, arguments.commands, arguments.split_writes)
        syncs = find_entry_syncs(trace, paths_by_inode)
    counts = Counter(sum(sync.time_ns <= time_ns for sync in syncs[index]) for index, time_ns in reply_times_ns.items())
    print("Replies by the number of replicas that had synced the command:", json.dumps(counts, sort_keys=True))
    if not counts or min(counts) < MAJORITY:
        sys.exit("a reply preceded the sync on a majority")
    third_syncs = {index: syncs[index][MAJORITY - 1] for index in reply_times_ns}
    margins_us = [(time_ns - third_syncs[index].time_ns) // 1000 for index, time_ns in reply_times_ns.items()]
    print(f"From the third sync to the reply: minimum {min(margins_us)} µs, median {statistics.median(margins_us)} µs")
    if arguments.split_writes:
        split_count = sum(sync.is_split for sync in third_syncs.values())
        print(f"Replies whose third sync ended a write in parts: {split_count}")
        if not split_count:
            sys.exit("no reply depended on a write in parts, so the trace proves nothing about them")


if __name__ == "__main__":
    main()
