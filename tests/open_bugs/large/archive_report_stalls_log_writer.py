"""Each saved archiver report makes every replica's log writer look up all segment files before it acknowledges."""
# Extended: its segments take 5 GiB of memory.
import re
import signal
import time
from pathlib import Path

from harness import (COMMAND, EXECUTABLE, SMALL_SETTINGS, Cluster, Connection, parse_arguments, report_result,
                     wait_until)


def add_arguments(parser):
    parser.add_argument("--segment-count", type=int, default=1644, help="by default, that of the manual's example")
    parser.add_argument("--no-trace", action="store_true", help="print the latencies without strace, and exit with 0")


def find_log_writer(node_id):
    tasks = Path(f"/proc/{cluster.processes[node_id].pid}/task").iterdir()
    return next(task.name for task in tasks if (task / "comm").read_text().startswith("disk-log"))


def send_commands(duration_s):
    """Sends one command at a time. Returns each one's wall time and latency."""
    global sequence
    samples = []
    end_s = time.time() + duration_s
    while (start_s := time.time()) < end_s:
        sequence += 1
        status = connection.execute_request(COMMAND, session_id, sequence, sequence, b"command")[0]
        if status != "ok":
            raise RuntimeError(f"sequence={sequence} got {status}")
        samples.append((start_s, time.time() - start_s))
        time.sleep(0.001)
    return samples


arguments = parse_arguments(__doc__, add_arguments)
settings = SMALL_SETTINGS | {"thread_mode": "compact", "election_timeout_ms": 3000, "recovery_timeout_ms": 3000,
                             "disk_stall_timeout_ms": 10000, "segment_size_mib": 1,
                             "segment_count": arguments.segment_count}
with Cluster(settings) as cluster:
    connection = Connection(cluster, cluster.start_all())
    session_id, sequence = connection.register_session(), 0
    send_commands(2)
    traced_ids = [] if arguments.no_trace else cluster.replica_ids
    for node_id in traced_ids:
        cluster.start_program(f"strace-{node_id}", ["strace", "-e", "trace=%%stat", "-p", find_log_writer(node_id)])
        wait_until(lambda: "attached" in cluster.read_log(f"strace-{node_id}"))
    if not arguments.control:
        # Nodes save its first report at once, and then one every 10 minutes.
        cluster.start_program("archive", [EXECUTABLE, "archive", f"--config={cluster.config_path}",
                                          f"--directory={cluster.directory / 'archive'}"])
    samples = send_commands(6)
    if not arguments.control:
        save_times_s = [(cluster.directory / f"replica-{node_id}/metadata.archive").stat().st_mtime
                        for node_id in cluster.replica_ids]
        near_ms = [round(latency_s * 1000, 1) for start_s, latency_s in samples
                   if min(save_times_s) - 0.01 <= start_s <= max(save_times_s) + 0.02]
        print(f"the replicas saved the report within {(max(save_times_s) - min(save_times_s)) * 1000:.0f} ms; "
              f"latencies_ms={near_ms}")
    latencies_ms = sorted(latency_s * 1000 for _, latency_s in samples)
    print(f"p50_ms={latencies_ms[len(samples) // 2]:.2f} p99_ms={latencies_ms[len(samples) * 99 // 100]:.2f}")
    file_counts = []
    for node_id in traced_ids:
        cluster.stop_process(f"strace-{node_id}", signal.SIGINT)
        file_counts.append(len(set(re.findall(r"segment-\d+", cluster.read_log(f"strace-{node_id}")))))
report_result(max(file_counts, default=0) < arguments.segment_count // 2,
              "log writers that look up only the few segments that they write",
              f"lookups of {file_counts} of {arguments.segment_count} files")
