#!/usr/bin/env python3
"""Runs replicas with many open card holds at the peak rate, and then saves, kills, restarts and verifies them.

    scripts/measure_large_state.py --directory DIRECTORY --holds 1000000000 --accounts 100000000 fill run

`fill` creates the replicas and their snapshots. `run` captures random holds, and needs unused replicas. `bench` runs
`flatlog bench` beside the holds. This example takes 35 GB of memory and 45 GB of disk.
"""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build" / "release"
FLATLOG = BUILD_DIRECTORY / "flatlog"
BENCHMARK = BUILD_DIRECTORY / "tests" / "benchmark" / "large_state_benchmark"
ID_RETENTION_S = 12
SPARE_ACCOUNT_COUNT = 4_000_000  # For the runs of `flatlog bench`.
TIMEOUT_S = 3600


@contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_s = time.monotonic()
    yield
    print(f"{name}_s={time.monotonic() - start_s:.1f}", flush=True)


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config_option = f"--config={options.directory / 'cluster.toml'}"
        self.start_time_path = options.directory / "start-time"
        self.replica_options = [f"--replica={number + 1}" for number in range(options.replicas)]

    def create_files(self) -> None:
        options = self.options
        packed_count = 0 if options.ids == "arbitrary" else options.holds * 103 // 100
        # A run of `flatlog bench` needs its records while those of the previous run remain.
        record_count = options.rate * ID_RETENTION_S * 3 + max(options.holds - packed_count, 0) * 101 // 100
        record_count += min(packed_count, record_count // 3)  # The reserve for closing the packed holds.
        settings = [
            f"max_accounts={options.accounts + SPARE_ACCOUNT_COUNT}", f"max_packed_holds={packed_count}",
            f"max_card_records={record_count + 1_000_000}", f"id_retention_s={ID_RETENTION_S}", "max_holds=1",
            "segment_count=32", "snapshot_mib_per_s=4096", *options.set,
        ]
        subprocess.run([FLATLOG, "init", f"--directory={options.directory}", f"--replicas={options.replicas}",
                        "--base-port=0", *(f"--set={each}" for each in settings)], check=True, capture_output=True)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda option: self.run_command("format", option), self.replica_options))
        self.start_time_path.write_text(str(int(time.time())))

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([FLATLOG, *arguments, self.config_option], text=True)

    def make_benchmark_command(self, *arguments: str) -> list[str]:
        options = self.options
        return [
            str(BENCHMARK), self.config_option, f"--ids={options.ids}", f"--accounts={options.accounts}",
            f"--holds={options.holds}", f"--rate={options.rate}", f"--pairs={options.rate * options.duration_s // 2}",
            f"--start-time-s={self.start_time_path.read_text()}", *arguments,
        ]

    def read_status(self) -> Any:
        status = subprocess.run([FLATLOG, "status", "--json", self.config_option], capture_output=True, check=False)
        return json.loads(status.stdout or "{}")

    def print_status(self, process_id: int) -> None:
        status = self.read_status()
        values = {key: table["used"] for key, table in status["tables"].items() if table["used"]}
        values |= {key: value for key, value in status["replicas"][0].items() if key.startswith(("hot_", "snapshot_"))}
        values["resident_mb"] = int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * 4096 // 10**6
        print(" ".join(f"{key}={value}" for key, value in values.items()), flush=True)

    def save_snapshot(self, name: str) -> None:
        with print_duration(name):
            self.run_command("admin", "snapshot", f"--timeout-ms={TIMEOUT_S * 1000}")

    def count_serving_replicas(self) -> int:
        status = self.read_status()
        return sum(bool(each.get("applied_index")) for each in status["replicas"]) if status.get("leader_id") else 0

    @contextmanager
    def serve_requests(self, name: str) -> Iterator[None]:
        """Prints the time until all replicas serve, and kills them at the end."""
        with ExitStack() as stack, (self.options.directory / f"{name}.log").open("w") as log:
            processes = []
            with print_duration(name):
                for option in self.replica_options:
                    command = [str(FLATLOG), "serve", option, self.config_option]
                    if name == "fill":
                        command = self.make_benchmark_command(option, "serve-filled")
                    processes.append(stack.enter_context(subprocess.Popen(command, stderr=log)))
                    stack.callback(processes[-1].kill)
                deadline_s = time.monotonic() + TIMEOUT_S
                while self.count_serving_replicas() < len(processes):
                    if any(process.poll() is not None for process in processes) or time.monotonic() > deadline_s:
                        raise SystemExit(f"a replica did not start; see {log.name}")
                    time.sleep(0.1)
            yield
            self.print_status(processes[0].pid)

    def run_workload(self, path: Path) -> None:
        command = [str(FLATLOG), "bench", "--json", f"--workload={path}", self.config_option]
        report = json.loads(subprocess.check_output(command))
        keys = ("verified", "miss_count", "snapshot_count", "host_steal_ms")
        values = {key: value for key, value in report.items() if key in keys or key.startswith("hot_")}
        for part in ("during_snapshot", "outside_events"):
            values[part] = {key: report[part][key] for key in ("request_count", "commit_us", "client_us")}
        values["tail_split_us"] = report["slowest"]["tail_split_us"]
        print(json.dumps(values, separators=(",", ":")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--holds", type=int, default=100_000_000)
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--ids", choices=("derived", "time-ordered", "arbitrary"), default="derived")
    parser.add_argument("--rate", type=int, default=300_000)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `flatlog init`")
    parser.add_argument("--workload", type=Path, action="append", default=[], help="for `bench`; may be repeated")
    parser.add_argument("stages", nargs="+", choices=("fill", "bench", "run"))
    cluster = Cluster(options := parser.parse_args())
    if "fill" in options.stages:
        cluster.create_files()
        with cluster.serve_requests("fill"):
            cluster.save_snapshot("idle_save")
    if "bench" in options.stages:
        with cluster.serve_requests("start"):
            cluster.save_snapshot("idle_save")  # Allocates the second file.
            for path in options.workload:
                cluster.run_workload(path)
    if "run" in options.stages:
        with cluster.serve_requests("start"), subprocess.Popen(cluster.make_benchmark_command("load")) as load:
            time.sleep(options.duration_s / 6)
            cluster.save_snapshot("save_under_load")
            if load.wait() != 0:
                raise SystemExit("the load failed")
        with cluster.serve_requests("restart"):
            subprocess.run(cluster.make_benchmark_command("verify"), check=True)


if __name__ == "__main__":
    main()
