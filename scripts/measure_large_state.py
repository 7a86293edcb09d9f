#!/usr/bin/env python3
"""Runs one replica with many open card holds at the peak rate, and then saves, kills, restarts and verifies it.

    scripts/measure_large_state.py --directory DIRECTORY --holds 1000000000 --accounts 100000000 fill run

`fill` creates the replica and its first snapshot, and `run` needs an unused one. This example takes 35 GB of memory
and 45 GB of disk.
"""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build" / "release"
FLATLOG = BUILD_DIRECTORY / "flatlog"
BENCHMARK = BUILD_DIRECTORY / "tests" / "benchmark" / "large_state_benchmark"
ID_RETENTION_S = 30
TIMEOUT_S = 3600


@contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_s = time.monotonic()
    yield
    print(f"{name}_s={time.monotonic() - start_s:.1f}", flush=True)


class Replica:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config_option = f"--config={options.directory / 'cluster.toml'}"
        self.start_time_path = options.directory / "start-time"

    def create_files(self) -> None:
        options = self.options
        packed_count = 0 if options.ids == "arbitrary" else options.holds * 103 // 100
        record_count = options.rate * (ID_RETENTION_S + 2) + max(options.holds - packed_count, 0) * 101 // 100
        settings = [
            f"max_accounts={options.accounts + 100}", f"max_packed_holds={packed_count}",
            f"max_card_records={record_count + 1_000_000}", f"id_retention_s={ID_RETENTION_S}", "max_holds=1",
            "segment_count=32", "snapshot_mib_per_s=4096", "thread_mode=compact", *options.set,
        ]
        subprocess.run([FLATLOG, "init", f"--directory={options.directory}", "--replicas=1", "--base-port=0",
                        *(f"--set={each}" for each in settings)], check=True, stdout=subprocess.DEVNULL)
        self.run_command("format", "--replica=1")
        self.start_time_path.write_text(str(int(time.time())))

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([FLATLOG, *arguments, self.config_option], text=True)

    def make_benchmark_command(self, name: str) -> list[str]:
        options = self.options
        return [
            str(BENCHMARK), self.config_option, f"--ids={options.ids}", f"--accounts={options.accounts}",
            f"--holds={options.holds}", f"--rate={options.rate}", f"--pairs={options.rate * options.duration_s // 2}",
            f"--start-time-s={self.start_time_path.read_text()}", name,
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

    @contextmanager
    def serve_requests(self, name: str, command: list[str] | None = None) -> Iterator[None]:
        """Prints the time until the replica serves, and kills it at the end."""
        command = command or [str(FLATLOG), "serve", "--replica=1", self.config_option]
        log_path = self.options.directory / f"{name}.log"
        with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                with print_duration(name):
                    deadline_s = time.monotonic() + TIMEOUT_S
                    while not self.read_status().get("leader_id"):
                        if process.poll() is not None or time.monotonic() > deadline_s:
                            raise SystemExit(f"the replica did not start; see {log.name}")
                        time.sleep(0.1)
                yield
                self.print_status(process.pid)
            finally:
                process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--holds", type=int, default=100_000_000)
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--ids", choices=("derived", "time-ordered", "arbitrary"), default="derived")
    parser.add_argument("--rate", type=int, default=300_000)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `flatlog init`")
    parser.add_argument("stages", nargs="+", choices=("fill", "run"))
    replica = Replica(options := parser.parse_args())
    if "fill" in options.stages:
        replica.create_files()
        with replica.serve_requests("fill", replica.make_benchmark_command("serve-filled")):
            replica.save_snapshot("idle_save")
    if "run" in options.stages:
        with replica.serve_requests("start"), subprocess.Popen(replica.make_benchmark_command("load")) as load:
            time.sleep(options.duration_s / 6)
            replica.save_snapshot("save_under_load")
            if load.wait() != 0:
                raise SystemExit("the load failed")
        with replica.serve_requests("restart"):
            subprocess.run(replica.make_benchmark_command("verify"), check=True)


if __name__ == "__main__":
    main()
