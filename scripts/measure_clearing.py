#!/usr/bin/env python3
"""Times `flatlog ledger load` on five local replicas: on an idle cluster, and beside the requests of card-day.toml.

    PYTHONPATH=clients/python scripts/measure_clearing.py --directory DIRECTORY idle shared

`shared` prints the client latency of those requests in microseconds, first without a load and then with one.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from flatlog import Client
from flatlog.card import Operation, Request, encode_request

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
CARD_COUNT = 20_000
SHARED_ROW_COUNT = 2_000_000
WORKLOAD_SETTINGS = {"warmup_s": 2, "duration_s": 4, "account_count": 200_000}
CLUSTER_SETTINGS = ["max_card_records=16000000", "max_packed_holds=10000000", "id_retention_s=10", "segment_count=12"]


def create_clearing_file(directory: Path, row_count: int) -> Path:
    """Each row is the final capture of a hold that is not open."""
    path = directory / f"clearing-{row_count}.csv"
    if not path.exists():
        generator = random.Random(1)
        transfers = [f"{generator.randint(1, CARD_COUNT)},0,{generator.randint(1, 50_000)},840" for _ in range(100_003)]
        with path.open("w") as file:
            file.write("account,counterparty,amount,currency,hold_key,final\n")
            file.writelines(f"{transfers[row % len(transfers)]},T{row:015},1\n" for row in range(row_count))
    return path


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory / "cluster"
        self.config_path = self.directory / "cluster.toml"

    def make_command(self, *arguments: object) -> list[str]:
        return [str(each) for each in (self.options.executable, *arguments, "--config", self.config_path, "--json")]

    @contextmanager
    def run_replicas(self) -> Iterator[None]:
        options = [f"--directory={self.directory}", *(f"--set={each}" for each in CLUSTER_SETTINGS + self.options.set)]
        subprocess.run([self.options.executable, "init", "--base-port=0", *options], check=True, capture_output=True)
        command = [self.options.executable, "cluster", options[0]]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                with Client(self.config_path, timeout_s=120) as client:
                    client.execute_commands(
                        encode_request(Request(Operation.SET_ACCOUNT, account_id=account_id, version=1, currency=840))
                        for account_id in range(CARD_COUNT + 1)
                    )
                yield
            finally:
                process.terminate()
        shutil.rmtree(self.directory)

    def measure_idle_load(self) -> None:
        path = create_clearing_file(self.options.directory, self.options.rows)
        load_command = self.make_command("ledger", "load", path, "--batch-name=idle")
        for name, command in (("check", [*load_command, "--check"]), ("load", load_command)):
            start_s = time.monotonic()
            load = subprocess.run(command, check=True, capture_output=True)
            print(f"{name}_s={time.monotonic() - start_s:.1f}", end=" ")
        print(f"applied_count={json.loads(load.stdout)['applied_count']}", flush=True)

    def measure_latency(self, has_load: bool) -> None:
        path = create_clearing_file(self.options.directory, SHARED_ROW_COUNT)
        workload = (REPOSITORY_ROOT / "workloads" / "card-day.toml").read_text()
        for key, value in WORKLOAD_SETTINGS.items():
            workload = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", workload)
        (workload_path := self.directory / "workload.toml").write_text(workload)
        command = self.make_command("bench", "--workload", workload_path)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
            if has_load:
                self.load_during_workload(path, bench)
            report = json.loads(bench.communicate()[0])
        latency = " ".join(f"{key}={report['client_us'][key]:.0f}" for key in ("p50", "p99", "p9999"))
        print(f"has_load={has_load} {latency} miss_count={report['miss_count']} verified={report['verified']}",
              flush=True)

    def load_during_workload(self, path: Path, bench: "subprocess.Popen[bytes]") -> None:
        """The loader would run on another host, so it stays off the CPUs of the spinning threads."""
        def get_record_count() -> int:
            status = subprocess.run(self.make_command("status"), check=False, capture_output=True)
            return int(json.loads(status.stdout)["tables"]["max_card_records"]["used"])

        while get_record_count() < 10_000 and bench.poll() is None:
            time.sleep(0.05)
        cpus = tomllib.loads(self.config_path.read_text()).get("background_cpus")
        command = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        command += self.make_command("ledger", "load", path, "--batch-name=shared", *self.options.load_option)
        load = subprocess.run(command, check=True, capture_output=True, text=True)
        booked_counts = [int(count) for count in re.findall(r"Booked (\d+)", load.stderr)]
        print(f"rows_per_s={(booked_counts[3] - booked_counts[1]) // 2}", end=" ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="for the files and the replicas")
    parser.add_argument("--executable", type=Path, default=REPOSITORY_ROOT / "build" / "release" / "flatlog")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `flatlog init`")
    parser.add_argument("--load-option", action="append", default=[], help="passed to the load of `shared`")
    parser.add_argument("cases", nargs="+", choices=("idle", "shared"))
    cluster = Cluster(options := parser.parse_args())
    options.directory.mkdir(parents=True, exist_ok=True)
    for has_load in (False, True) if "shared" in options.cases else ():
        with cluster.run_replicas():
            cluster.measure_latency(has_load)
    if "idle" in options.cases:
        with cluster.run_replicas():
            cluster.measure_idle_load()


if __name__ == "__main__":
    main()
