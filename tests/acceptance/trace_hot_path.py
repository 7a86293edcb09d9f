"""Confirms, from outside the process, that hot threads neither allocate, page-fault nor block under load.

It starts a cluster in dedicated mode, so it needs 16 idle CPUs, and root for `perf`. Page faults and voluntary
context switches come from /proc. Hardware breakpoints count the calls of the allocator's entry points. The other
threads are the positive control: each counter must be above zero for them. A `disk-log` thread may block in a write
submission, so its switches come from perf, without those whose kernel stack shows one.
"""

import argparse
import re
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from local_cluster import LocalCluster, create_cluster

# The executable's other allocation functions call these. A thread has four breakpoint registers.
ALLOCATOR_SYMBOLS = ("__libc_malloc", "__libc_calloc", "__libc_realloc", "__libc_memalign")
SUBMISSION_SYMBOLS = ("io_submit_sqes", "sys_io_submit")
COUNTER_NAMES = ("allocations", "page_faults", "blocking_switches")


def find_allocator_addresses(process_id: int) -> list[int]:
    mapping = next(line for line in Path(f"/proc/{process_id}/maps").read_text().splitlines() if "/libc.so" in line)
    symbols = subprocess.run(["nm", "-D", mapping.split()[-1]], capture_output=True, text=True, check=True).stdout
    offsets = {name: int(offset, 16) for offset, name in re.findall(r"^(\w+) \w (\w+)", symbols, re.MULTILINE)}
    return [int(mapping.split("-")[0], 16) + offsets[name] for name in ALLOCATOR_SYMBOLS]


def read_thread_counters(process_id: int) -> Counter[tuple[int, str]]:
    """The keys are a thread id and a counter name."""
    counters: Counter[tuple[int, str]] = Counter()
    for task in Path(f"/proc/{process_id}/task").iterdir():
        fields = (task / "stat").read_text().rpartition(")")[2].split()
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        counters[int(task.name), "page_faults"] = int(fields[7]) + int(fields[9])
        counters[int(task.name), "blocking_switches"] = int(status["voluntary_ctxt_switches"])
    return counters


def start_allocation_counter(process_id: int, duration_s: int) -> subprocess.Popen[str]:
    events = [f"--event=mem:{address:#x}:x" for address in find_allocator_addresses(process_id)]
    command = ["perf", "stat", "-x,", "--per-thread", f"--pid={process_id}", *events, "--", "sleep", str(duration_s)]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def start_switch_recorder(process_id: int, duration_s: int, output_path: Path) -> subprocess.Popen[bytes]:
    """Records the context switches of the `disk-log` thread, with their stacks."""
    tasks = Path(f"/proc/{process_id}/task").iterdir()
    thread_id = next(task.name for task in tasks if (task / "comm").read_text() == "disk-log\n")
    options = ["-qg", "--event=context-switches", "--count=1", "--switch-events", f"--output={output_path}"]
    return subprocess.Popen(["perf", "record", *options, f"--tid={thread_id}", "--", "sleep", str(duration_s)])


def count_switches_outside_submissions(record_path: Path, total_count: int) -> int:
    """Returns `total_count`, the kernel's count of blocking switches, if the record attributes none of them."""
    command = ["perf", "script", f"--input={record_path}", "--show-switch-events", "--fields=tid,ip,sym"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    parts = re.split(r"PERF_RECORD_SWITCH (OUT preempt|OUT|IN)", output)
    stacks = [stack for stack, kind in zip(parts[::2], parts[1::2]) if kind == "OUT"]
    return sum(not any(symbol in stack for symbol in SUBMISSION_SYMBOLS) for stack in stacks) if stacks else total_count


def measure_threads(cluster: LocalCluster, duration_s: int) -> dict[str, Counter[str]]:
    """Returns the counters of each hot thread, and their sum for all "other threads"."""
    process_ids = {node_id: process.pid for node_id, process in cluster.processes.items()}
    initial_counters = {node_id: read_thread_counters(process_id) for node_id, process_id in process_ids.items()}
    perf_processes = {node_id: start_allocation_counter(each, duration_s) for node_id, each in process_ids.items()}
    paths = {node_id: cluster.file.path.with_name(f"switches-{node_id}.data") for node_id in process_ids}
    recorders = {node_id: start_switch_recorder(process_ids[node_id], duration_s, paths[node_id]) for node_id in paths}
    cluster.wait_for_commits(100_000)
    leader_id = cluster.wait_for_leader().node_id
    results: dict[str, Counter[str]] = {}
    for node_id, process_id in process_ids.items():
        output = perf_processes[node_id].communicate()[1]
        if perf_processes[node_id].returncode or "<not supported>" in output:
            raise RuntimeError(f"perf stat failed: {output}")
        if recorders[node_id].wait():
            raise RuntimeError(f"perf record failed for node_id={node_id}")
        counters = read_thread_counters(process_id)
        counters.subtract(initial_counters[node_id])
        for thread_id, count in re.findall(r"^.*-(\d+),(\d+),", output, re.MULTILINE):
            counters[int(thread_id), "allocations"] += int(count)
        for (thread_id, counter_name), count in counters.items():
            name = Path(f"/proc/{process_id}/task/{thread_id}/comm").read_text().strip()
            # A follower's hot-peer and hot-client threads sleep until it leads.
            is_hot = name.startswith("hot-") if node_id == leader_id else name == "hot-sequencer"
            label = f"replica {node_id} {name}" if is_hot or name == "disk-log" else "other threads"
            results.setdefault(label, Counter())[counter_name] += count
        writer = results[f"replica {node_id} disk-log"]
        writer["blocking_switches"] = count_switches_outside_submissions(paths[node_id], writer["blocking_switches"])
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--directory", type=Path, help="the parent of the data directories; not on tmpfs")
    parser.add_argument("--workload", type=Path, default=Path("workloads/peak.toml"))
    parser.add_argument("--duration-s", type=int, default=8, help="shorter than the workload")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--slow-follower", action="store_true", help="one follower lags, and writes its log in parts")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    executable, options = arguments.executable, ["--tls"] * arguments.tls
    settings = {"thread_mode": "dedicated", "max_holds": 5_000_000, "fault_injection": "true"}
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        LocalCluster(executable, create_cluster(executable, Path(directory), options, settings)) as cluster,
    ):
        cluster.wait_until_recovered()
        command = [str(executable), "bench", f"--workload={arguments.workload}", f"--config={cluster.file.path}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
            try:
                cluster.wait_for_commits(1_200_000)  # The warmup: connections, sessions and accounts.
                if arguments.slow_follower:
                    follower_id = min(set(cluster.voter_ids) - {cluster.wait_for_leader().node_id})
                    cluster.retry_admin_command("inject-fault", f"--replica={follower_id}", "--disk-delay-us=20000")
                first_status = cluster.wait_for_leader()
                results = measure_threads(cluster, arguments.duration_s)
                last_status = cluster.wait_for_leader()
                print(f"Entries committed while measuring: {last_status.commit_index - first_status.commit_index}")
            finally:
                load.kill()
    for label, counters in sorted(results.items()):
        print(f"{label:28}", *(f"{name}={counters[name]}" for name in COUNTER_NAMES))
    if last_status.term != first_status.term:
        sys.exit("an election occurred, and a follower's I/O threads sleep, so the measurement proves nothing")
    control = results.pop("other threads")
    if not results or not all(control[name] for name in COUNTER_NAMES):
        sys.exit("no hot thread was found, or a counter of the other threads is 0, so the measurement proves nothing")
    if any(counters.total() for counters in results.values()):
        sys.exit("a hot thread allocated, faulted or blocked")


if __name__ == "__main__":
    main()
