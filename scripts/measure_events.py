#!/usr/bin/python3
"""Runs `flatlog events` beside `flatlog bench`, and prints its rate, lag, CPU use and consumers' shares as JSON.

The three replicas use emulated storage in /dev/shm. The events go to --directory. Needs kcat.
"""

import argparse
import json
import multiprocessing
import os
import re
import statistics
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

from confluent_kafka import OFFSET_END, Consumer, TopicPartition  # type: ignore[import]

KAFKA_ADDRESS = "127.0.0.1:19092"
METRICS_PORT = 19093
SAMPLE_INTERVAL_S = 0.25
WINDOW_SAMPLE_COUNT = 20


class Sample(NamedTuple):
    time_s: float
    cpu_s: float
    metrics: dict[str, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--rate", type=int, required=True, help="replaces the workload's")
    parser.add_argument("--duration-s", type=int, default=8)
    parser.add_argument("--history", action="store_true")
    parser.add_argument("--consumers", type=int, default=0, help="the kcat processes of one group")
    parser.add_argument("--lag", action="store_true", help="measures the lag of a Python consumer of one partition")
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    return parser.parse_args()


def find_config_paths(bench_id: int) -> list[str]:
    """Returns the configuration of each replica that the benchmark has started."""
    commands = subprocess.run(["ps", "--ppid", str(bench_id), "-ww", "-o", "args="], capture_output=True, text=True)
    return re.findall(r"--config[ =](\S+)", commands.stdout)


def read_sample(process_id: int) -> Sample:
    with urllib.request.urlopen(f"http://127.0.0.1:{METRICS_PORT}/metrics", timeout=10) as response:
        lines = re.findall(r"(?m)^flatlog_(\w+) (\S+)$", response.read().decode())
    tick_count = sum(map(int, Path(f"/proc/{process_id}/stat").read_text().split()[13:15]))
    return Sample(time.time(), tick_count / os.sysconf("SC_CLK_TCK"), {name: float(value) for name, value in lines})


def record_lags(path: Path) -> None:
    """Writes the arrival time and the age of each event of one partition."""
    consumer = Consumer({"bootstrap.servers": KAFKA_ADDRESS, "group.id": "lag", "enable.auto.commit": False})
    consumer.assign([TopicPartition("events", 0, OFFSET_END)])
    with path.open("w") as output:
        while True:
            value = consumer.poll().value()
            now_ns = time.time_ns()
            start = value.index(b'"timestamp_ns":"') + 16
            output.write(f"{now_ns} {now_ns - int(value[start:start + 19])}\n")


def measure_start(*options: str) -> dict[str, float]:
    """Returns the time until a new kcat process prints an event, and its peak memory until then."""
    start_s = time.monotonic()
    with subprocess.Popen(["kcat", "-b", KAFKA_ADDRESS, "-q", "-u", *options], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None and process.stdout.readline()
        duration_ms = round(1000 * (time.monotonic() - start_s))
        peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])
        process.kill()
    return {"ms": duration_ms, "mib": peak_kib // 1024}


def summarize_samples(samples: list[Sample], rate: int, lag_path: Path) -> dict[str, Any]:
    """Uses the last 5 s at the full rate."""
    def get_rate(first: Sample, last: Sample, name: str) -> int:
        return round((last.metrics[name] - first.metrics[name]) / (last.time_s - first.time_s))

    end = max(index for index in range(1, len(samples))
              if get_rate(samples[index - 1], samples[index], "events_last_index") > 0.6 * rate)
    window = samples[end - WINDOW_SAMPLE_COUNT - 1:end]
    first, last = window[0], window[-1]
    result: dict[str, Any] = {
        "entries_per_s": get_rate(first, last, "events_last_index"),
        "events_per_s": get_rate(first, last, "events_published_total"),
        "stored_mb_per_s": get_rate(first, last, "events_stored_bytes") // 10**6,
        "cores": round((last.cpu_s - first.cpu_s) / (last.time_s - first.time_s), 2),
        "max_source_age_ms": round(1000 * max(sample.metrics["events_source_age_seconds"] for sample in window))}
    if "history_complete_index" in last.metrics:
        result["max_history_lag_entries"] = max(
            sample.metrics["events_last_index"] - sample.metrics["history_complete_index"] for sample in window)
    if lag_path.exists():
        rows = (line.split() for line in lag_path.read_text().splitlines()[:-1])
        lags_ms = [int(lag) / 1e6 for arrival, lag in rows if first.time_s <= int(arrival) / 1e9 <= last.time_s]
        percentiles = statistics.quantiles(lags_ms, n=100)
        result["lag_ms"] = {"min": round(min(lags_ms), 2), "p50": round(percentiles[49], 2),
                            "p99": round(percentiles[98], 2)}
    return result


def run_measurement(arguments: argparse.Namespace, cleanup: ExitStack) -> dict[str, Any]:
    def start_process(*command: object, **options: Any) -> subprocess.Popen[bytes]:
        process = cleanup.enter_context(subprocess.Popen([str(part) for part in command], **options))
        cleanup.callback(process.terminate)
        return process

    scratch, directory = (Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent)))
                          for parent in ("/dev/shm", arguments.directory))
    workload = re.sub(r"(?m)^rate = .*", f"rate = {arguments.rate}", arguments.workload.read_text())
    workload = re.sub(r"(?m)^duration_s = .*", f"duration_s = {arguments.duration_s}", workload)
    (scratch / "workload.toml").write_text(re.sub(r"(?m)^warmup_s = .*", "warmup_s = 2", workload))
    bench = start_process(arguments.executable, "bench", "--workload", scratch / "workload.toml", "--directory",
                          scratch, "--profile=emulated", "--replicas=3", stdout=subprocess.DEVNULL)
    while not (config_paths := find_config_paths(bench.pid)):
        assert bench.poll() is None
        time.sleep(0.05)
    server = start_process(arguments.executable, "events", "--config", config_paths[0], "--directory", directory,
                           "--kafka-address", KAFKA_ADDRESS, "--metrics-port", METRICS_PORT,
                           *(["--http-address=127.0.0.1:19094"] if arguments.history else []))
    samples: list[Sample] = []
    counters: list[subprocess.Popen[bytes]] = []
    consumers: list[subprocess.Popen[bytes]] = []
    has_consumers = False
    while bench.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        try:
            samples.append(read_sample(server.pid))
        except urllib.error.URLError:
            assert server.poll() is None
        if not has_consumers and samples and samples[-1].metrics["events_last_index"]:
            has_consumers = True
            for _ in range(arguments.consumers):
                consumers.append(start_process("kcat", "-b", KAFKA_ADDRESS, "-q", "-f", r"%S\n", "-G", "group",
                                               "-Xheartbeat.interval.ms=100", "events", stdout=subprocess.PIPE))
                counters.append(start_process("awk", "{ sum += $1 } END { print sum }", stdin=consumers[-1].stdout,
                                              stdout=subprocess.PIPE))
            if arguments.lag:
                probe = multiprocessing.Process(target=record_lags, args=[scratch / "lags"])
                probe.start()
                cleanup.callback(probe.kill)

    result = summarize_samples(samples, arguments.rate, scratch / "lags") | {"bench_status": bench.returncode}
    if consumers:
        for consumer in consumers:
            consumer.terminate()
        sizes = [float(counter.communicate()[0]) for counter in counters]
        result["byte_shares"] = [round(size / sum(sizes), 3) for size in sizes]
        result["start"] = measure_start("-C", "-t", "events", "-o", "beginning")
        result["group_start"] = measure_start("-G", "new", "-Xauto.offset.reset=earliest", "events")
    return result


if __name__ == "__main__":
    with ExitStack() as stack:
        print(json.dumps(run_measurement(parse_arguments(), stack)))
