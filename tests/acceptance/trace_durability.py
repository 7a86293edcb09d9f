"""Confirms, from kernel tracepoints, that a majority has synced each command before the client has its reply.

It starts a cluster and sends commands from concurrent callers, so that log writes can overlap. `perf` records the
completion of each direct write, which for a synchronous write follows the cache flush. The batch headers on disk say
which entries each write held. It needs root, `perf`, and a file system that uses iomap, such as ext4 or XFS.
"""

import argparse
import asyncio
import bisect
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

from history import History
from local_cluster import LocalCluster, create_cluster
from recording_client import Gateway, Workload
from wire import RequestType, Status

COMPLETION = re.compile(r"(\d+\.\d+): .* ino (0x\w+) .* offset (0x\w+) flags (\S+) .* error 0 ret (\d+)")
MAJORITY = 3
CALLER_COUNT = 4


def read_batches(path: Path) -> Iterator[tuple[int, range]]:
    """Yields the end offset and the entry indexes of each batch of a segment that was written once."""
    content, offset = path.read_bytes(), 0
    while content[offset + 8 : offset + 12] == b"FLBA":
        size_bytes, first_index, last_index = struct.unpack_from("<I36xQQ", content, offset + 24)
        if size_bytes == 0:
            return
        offset += size_bytes
        yield offset, range(first_index, last_index + 1)


async def send_commands(cluster: LocalCluster, command_count: int) -> dict[int, int]:
    """Returns the arrival time of each reply, by index."""
    history, workload = History(), Workload(seed=1)
    gateway = Gateway(cluster.file, history)

    async def run_caller() -> None:
        registration = await gateway.retry_until_ok(RequestType.REGISTER_SESSION, struct.pack("<Q", 64))
        (session_id,) = struct.unpack_from("<Q", registration.payload)
        for sequence in range(1, command_count // CALLER_COUNT + 1):
            await gateway.call_leader(RequestType.COMMAND, workload.create_command(), session_id, sequence, sequence)

    await asyncio.gather(*(run_caller() for _ in range(CALLER_COUNT)))
    return {
        attempt.reply.log_index: attempt.reply_time_ns
        for attempt in history.attempts
        if attempt.request_type == RequestType.COMMAND and attempt.reply and attempt.reply.status == Status.OK
    }


def trace_commands(cluster: LocalCluster, inodes: list[int], command_count: int) -> tuple[dict[int, int], str]:
    """Returns the reply times and the text of the trace."""
    trace_path = cluster.file.path.with_name("perf.data")
    event_filter = " || ".join(f"ino == {inode}" for inode in inodes)
    command = ["perf", "record", "-qa", "-k", "CLOCK_MONOTONIC", "-o", str(trace_path)]
    # perf starts its child once it records. The child prints a line, and exits at the end of its input.
    command += ["-e", "iomap:iomap_dio_complete", "--filter", event_filter, "--", "sh", "-c", "echo; cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as perf:
        if not (perf.stdout and perf.stdout.readline()):
            raise RuntimeError("perf record failed")
        reply_times_ns = asyncio.run(send_commands(cluster, command_count))
        cluster.wait_until_recovered()
    command = ["perf", "script", "--ns", "-F", "time,event,trace", "-i", str(trace_path)]
    return reply_times_ns, subprocess.run(command, capture_output=True, text=True, check=True).stdout


def find_sync_times(trace: str, paths_by_inode: dict[int, Path]) -> dict[int, list[int]]:
    """Returns, by index, the sorted times at which a replica completed a synchronous write of that entry."""
    batches = {inode: dict(read_batches(path)) for inode, path in paths_by_inode.items()}
    times_by_index: dict[int, dict[Path, int]] = defaultdict(dict)
    for time_s, inode, offset, flags, size_bytes in COMPLETION.findall(trace):
        if "DSYNC" in flags.split("|") and int(size_bytes) > 0:
            # The tracepoint reports the file position after the write.
            for index in batches[int(inode, 16)].get(int(offset, 16), []):
                times_by_index[index][paths_by_inode[int(inode, 16)].parent] = int(time_s.replace(".", ""))
    return defaultdict(list, {index: sorted(times.values()) for index, times in times_by_index.items()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--directory", type=Path, help="the parent of the data directories; not on tmpfs")
    parser.add_argument("--disk-backend", default="aio")
    parser.add_argument("--write-depth", type=int, default=0)
    parser.add_argument("--commands", type=int, default=3000, help="at most 4000, so that no segment is reused")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    executable = arguments.executable
    settings = {"thread_mode": "compact", "segment_size_mib": 8}
    settings |= {"disk_backend": arguments.disk_backend, "write_depth": arguments.write_depth}
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        LocalCluster(executable, create_cluster(executable, Path(directory), [], settings)) as cluster,
    ):
        cluster.wait_until_recovered()
        paths_by_inode = {path.stat().st_ino: path for path in Path(directory).glob("replica-*/segment-*")}
        reply_times_ns, trace = trace_commands(cluster, list(paths_by_inode), arguments.commands)
        sync_times_ns = find_sync_times(trace, paths_by_inode)
    counts = Counter(bisect.bisect(sync_times_ns[index], time_ns) for index, time_ns in reply_times_ns.items())
    print("Replies by the number of replicas that had synced the command:", json.dumps(counts, sort_keys=True))
    if not counts or min(counts) < MAJORITY:
        sys.exit("a reply preceded the sync on a majority")
    margins_us = [(time_ns - sync_times_ns[index][MAJORITY - 1]) // 1000 for index, time_ns in reply_times_ns.items()]
    print(f"From the third sync to the reply: minimum {min(margins_us)} µs, median {statistics.median(margins_us)} µs")


if __name__ == "__main__":
    main()
