#!/usr/bin/env python3
"""Runs the peak with production sizes beside an archiver, metric scrapes and session churn, and explains slow commits.

    scripts/measure_long_peak.py --duration-s 900

It needs root, perf, 32 CPUs and 75 GiB of memory. Its storage is emulated, so it is not durable. The sizes are those of
`flatlog init --peak-rate`, with a shorter id retention and smaller segments, so that five replicas fit on one host.

perf interrupts each hot CPU at a fixed interval, which adds to the median. The host explains a slow commit if, for half
of its time, CPUs of the leader, of a majority or of the sender took no such interrupt or ran another thread. Each other
one is listed with the functions that ran. Of the slow commits of one cause in one second, only the slowest is known.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import IO, Any

RATE = 300_000
WARMUP_S = 5
MIN_STALL_US = 1000
SAMPLE_INTERVAL_S = 250e-6
MARGIN_S = 2 * SAMPLE_INTERVAL_S  # Around a stall, for its samples.
HOT_THREAD_PREFIXES = ("hot-", "disk-log", "generator-")
SIZE_KEYS = ("ring_size_mib", "max_window_slots", "max_packed_holds", "max_card_records", "id_retention_s")
SEGMENT_COUNT = 768  # Of the default id retention.
WORKLOAD = """seed = 1
commands = "card"
connection_count = 2000
account_count = {accounts}
initial_hold_count = {holds}
hold_timeout_ms = 604800000
warmup_s = {warmup_s}

[[phase]]
duration_s = {duration_s}
rate = {rate}
arrival = "poisson"
account_zipf = 0.6
connection_zipf = 0.5
mix = {{ hold = 42, increment = 2, release = 3, settle = 37, purchase = 10, refund = 2, reverse = 1, read = 3 }}
sizes = [[72, 20], [192, 25], [320, 30], [512, 25]]
duplicate_fraction = 0.001
reconnects_per_s = 20
"""
SESSION_STORM = '\n[[fault]]\nat_s = {}\nkind = "session_storm"\ntarget = "leader"\nduration_ms = 0\n'
Config = dict[str, Any]


@dataclass
class Stall:
    start_s: float
    duration_s: float
    cause: str
    leader_id: int
    # By CPU: the time, the thread and the function of each sample from shortly before it until shortly after it.
    samples: dict[int, list[tuple[float, str, str]]] = field(default_factory=lambda: defaultdict(list))

    def compute_stopped_s(self, cpus: list[int]) -> float:
        """Returns the time during the stall for which any of `cpus` ran no hot thread."""
        end_s = self.start_s + self.duration_s
        gaps = []
        for cpu in cpus:
            times_s = [time_s for time_s, thread, _ in self.samples[cpu] if thread.startswith(HOT_THREAD_PREFIXES)]
            # On average, the CPU has run for half an interval after a sample.
            gaps += [(earlier_s + SAMPLE_INTERVAL_S / 2, min(later_s, end_s))
                     for earlier_s, later_s in pairwise([self.start_s - MARGIN_S, *times_s, end_s + MARGIN_S])
                     if later_s - earlier_s > 1.5 * SAMPLE_INTERVAL_S]
        stopped_s, covered_s = 0.0, self.start_s
        for gap_start_s, gap_end_s in sorted(gaps):
            stopped_s += max(gap_end_s - max(gap_start_s, covered_s), 0)
            covered_s = max(covered_s, gap_end_s)
        return stopped_s

    def list_other_threads(self) -> list[str]:
        threads = {thread for samples in self.samples.values() for _, thread, _ in samples}
        return sorted(thread for thread in threads if not thread.startswith(HOT_THREAD_PREFIXES))

    def describe_cpu(self, cpu: int) -> str:
        counts = Counter(f"{thread} {function[:60]}" for time_s, thread, function in self.samples[cpu]
                         if 0 <= time_s - self.start_s <= self.duration_s)
        return f"cpu={cpu} stopped_us={self.compute_stopped_s([cpu]) * 1e6:.0f} " + ", ".join(
            f"{count}x {name}" for name, count in counts.most_common(2))


def make_bench_command(options: argparse.Namespace, directory: Path) -> list[str]:
    subprocess.run([options.executable, "init", f"--directory={directory / 'sizes'}", f"--peak-rate={RATE}",
                    f"--set=id_retention_s={options.id_retention_s}"], check=True, stdout=subprocess.DEVNULL)
    sizes = dict(re.findall(r"(?m)^(\w+) = (\d+)", (directory / "sizes/cluster.toml").read_text()))
    # The initial holds are opened at ten times the rate, and each has an outcome.
    sizes["max_card_records"] = int(sizes["max_card_records"]) + options.holds * 5 // 4
    sizes["max_window_slots"] = 2 * int(sizes["max_window_slots"])
    settings = [*(f"{key}={sizes[key]}" for key in SIZE_KEYS), f"segment_count={SEGMENT_COUNT}",
                f"segment_size_mib={options.segment_size_mib}", f"stall_threshold_us={MIN_STALL_US // 2}", *options.set]
    storm_times_s = range(options.storm_interval_s // 2, options.duration_s - 1, options.storm_interval_s)
    workload_path = directory / "workload.toml"
    workload_path.write_text(WORKLOAD.format(**vars(options), rate=RATE, warmup_s=WARMUP_S)
                             + "".join(map(SESSION_STORM.format, storm_times_s)))
    return [options.executable, "bench", f"--workload={workload_path}", f"--directory={directory}", "--json", "--tls",
            "--profile=emulated", f"--log-directory={options.output_directory}",
            *(f"--set={setting}" for setting in settings)]


def print_progress(progress: IO[str], last_step: str | None = None) -> None:
    for line in progress:
        print(time.strftime("%X"), line, end="", file=sys.stderr)
        if last_step is not None and line.startswith(last_step):
            return
    if last_step is not None:
        raise SystemExit(f"the benchmark ended before the step '{last_step}'")


def find_config_path(bench_process_id: int) -> Path:
    child_ids = " ".join(path.read_text() for path in Path(f"/proc/{bench_process_id}").glob("task/*/children")).split()
    command_lines = "".join(Path(f"/proc/{child_id}/cmdline").read_text() for child_id in child_ids)
    return Path(re.findall(r"/[^\0]*cluster\.toml", command_lines)[0])


def list_replica_cpus(config: Config) -> dict[int, list[int]]:
    return {replica["id"]: replica["cpus"] for replica in config["replica"]}


def watch_load(options: argparse.Namespace, config_path: Path, archive_directory: Path, end_s: float) -> list[Stall]:
    """Until `end_s`, acts once per second as monitoring and the archive's operator do. Returns the slow commits."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    ports = [replica["metrics_port"] for replica in tomllib.loads(config_path.read_text())["replica"]]
    stalls: dict[tuple[str, str], Stall] = {}
    next_checksum_s = time.time() + options.checksum_interval_s
    while (remaining_s := end_s - time.time()) > 0:
        time.sleep(min(remaining_s, 1))
        command = [options.executable, "stalls", "--json", f"--min-duration-us={MIN_STALL_US}"]
        for row in json.loads(subprocess.check_output([*command, f"--config={config_path}"]))["stalls"]:
            start_s = datetime.fromisoformat(row["time"]).timestamp()
            stalls[row["time"][:19], row["cause"]] = Stall(start_s, row["duration_us"] / 1e6, row["cause"],
                                                           row["leader_id"])
        if remaining_s <= 1:
            break
        for port in ports:
            opener.open(f"http://127.0.0.1:{port}/metrics").read()
        for path in sorted(archive_directory.glob("*.entries"))[:-2]:
            path.unlink()
        if next_checksum_s <= time.time() < end_s - options.checksum_interval_s / 2:
            next_checksum_s += options.checksum_interval_s
            subprocess.run([options.executable, "admin", "checksum", f"--config={config_path}", "--timeout-ms=60000"],
                           check=True, stdout=subprocess.DEVNULL)
    return sorted(stalls.values(), key=lambda stall: stall.start_s)


def load_samples(stalls: list[Stall], samples_path: Path) -> None:
    ranges: list[list[float]] = []
    for stall in stalls:
        if not ranges or ranges[-1][1] < stall.start_s - 2 * MARGIN_S:
            ranges.append([stall.start_s - MARGIN_S, 0])
        ranges[-1][1] = max(ranges[-1][1], stall.start_s + stall.duration_s + MARGIN_S)
    if not ranges:
        return
    time_option = "--time=" + " ".join(f"{begin_s:.6f},{end_s:.6f}" for begin_s, end_s in ranges)
    output = subprocess.check_output(
        ["perf", "script", f"--input={samples_path}", "--fields=comm,cpu,time,ip,sym", time_option], text=True)
    for thread, cpu, time_text, function in re.findall(r"(?m)^ *(.+?) +\[(\d+)\] +([\d.]+): +\w+ (.*)$", output):
        time_s = float(time_text)
        for stall in stalls:
            if -MARGIN_S <= time_s - stall.start_s <= stall.duration_s + MARGIN_S:
                stall.samples[int(cpu)].append((time_s, thread, function.replace("flatlog::", "")))


def print_stalls(stalls: list[Stall], config: Config, load_start_s: float) -> None:
    replica_cpus = list_replica_cpus(config)
    unexplained_count = 0
    for stall in stalls:
        # Over loopback, the sender's CPU takes a request's arrival time, and then puts it in the leader's socket.
        sender_cpus = config["generator_cpus"] if stall.cause in ("leader_queue", "client_network") else []
        stopped_s = {"leader": stall.compute_stopped_s([*replica_cpus[stall.leader_id], *config["leader_cpus"]]),
                     "majority": statistics.median_low(map(stall.compute_stopped_s, replica_cpus.values())),
                     "sender": max((stall.compute_stopped_s([cpu]) for cpu in sender_cpus), default=0)}
        is_explained = max(stopped_s.values()) >= stall.duration_s / 2
        unexplained_count += not is_explained
        print(f"at_s={stall.start_s - load_start_s:.3f} duration_us={stall.duration_s * 1e6:.0f} cause={stall.cause} "
              f"leader_id={stall.leader_id} host_explains={is_explained} other_threads={stall.list_other_threads()}",
              *(f"{name}_stopped_us={time_s * 1e6:.0f}" for name, time_s in stopped_s.items()))
        for cpu in [] if is_explained else sorted(stall.samples):
            print("   ", stall.describe_cpu(cpu))
    print(f"slow_commit_count={len(stalls)} unexplained_count={unexplained_count}", flush=True)


def print_report(report: dict[str, Any]) -> None:
    keys = ("verified", "miss_count", "election_count", "snapshot_count", "host_steal_ms", "commit_us", "client_us")
    print(*(f"{key}={value}" for key, value in report.items() if key in keys or key.startswith("hot_path_")))


def run_benchmark(options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    def start_process(command: list[str], **arguments: Any) -> subprocess.Popen[str]:
        process = stack.enter_context(subprocess.Popen(command, text=True, **arguments))
        stack.callback(process.terminate)
        return process

    report_path = options.output_directory / "report.json"
    bench = start_process(make_bench_command(options, directory), stdout=stack.enter_context(report_path.open("w")),
                          stderr=subprocess.PIPE)
    assert bench.stderr is not None
    print_progress(bench.stderr, "Funding")
    config_path = find_config_path(bench.pid)
    config = tomllib.loads(config_path.read_text())
    os.sched_setaffinity(0, config["background_cpus"])
    archive_directory = directory / "archive"
    archiver = start_process(
        [options.executable, "archive", f"--config={config_path}", f"--directory={archive_directory}", "--allow-gap"],
        stdout=subprocess.DEVNULL, stderr=stack.enter_context((options.output_directory / "archive.log").open("w")))
    print_progress(bench.stderr, "Running")
    load_start_s = time.time() + WARMUP_S
    end_s = load_start_s + options.duration_s
    hot_cpus = sum(list_replica_cpus(config).values(), config["leader_cpus"] + config["generator_cpus"])
    perf = start_process(["perf", "record", "--quiet", "--event=cpu-clock", f"--count={SAMPLE_INTERVAL_S * 1e9:.0f}",
                          f"--cpu={','.join(map(str, hot_cpus))}", "--clockid=CLOCK_REALTIME", "--no-buildid",
                          "--no-bpf-event", f"--output={directory / 'samples'}"])
    stalls = [stall for stall in watch_load(options, config_path, archive_directory, end_s)
              if load_start_s <= stall.start_s < end_s]
    if archiver.poll() is not None or perf.poll() is not None:
        raise SystemExit(f"a process ended early: archiver={archiver.returncode} perf={perf.returncode}")
    for process in (archiver, perf):
        process.terminate()
        process.wait()
    load_samples(stalls, directory / "samples")
    print_stalls(stalls, config, load_start_s)
    print_progress(bench.stderr)  # The verification can take as long as the load.
    if bench.wait() != 0:
        raise SystemExit(f"the benchmark failed; see {options.output_directory}")
    print_report(json.loads(report_path.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration-s", type=int, default=900)
    parser.add_argument("--executable", default=str(Path(__file__).resolve().parent.parent / "build/release/flatlog"))
    parser.add_argument("--output-directory", type=Path, default=Path("long-peak"), help="for the report and the logs")
    parser.add_argument("--accounts", type=int, default=10_000_000)
    parser.add_argument("--holds", type=int, default=5_000_000, help="opened before the load")
    parser.add_argument("--id-retention-s", type=int, default=60)
    parser.add_argument("--segment-size-mib", type=int, default=5)
    parser.add_argument("--storm-interval-s", type=int, default=20, help="between openings of 2,000 more sessions")
    parser.add_argument("--checksum-interval-s", type=int, default=300, help="beside the cluster's own state checks")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `flatlog bench`")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ExitStack() as stack:
        run_benchmark(options, Path(directory), stack)


if __name__ == "__main__":
    main()
