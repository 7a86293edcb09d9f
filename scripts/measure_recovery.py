#!/usr/bin/env python3
"""Times the operations whose cost grows with the state: save, checksum, restore, restart, rebuild and audit.

It generates the state of one replica, takes a backup, and restores that to three replicas on this host. The
backup is kept in the directory, so that a later run, as with another executable, reuses it.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

TIMEOUT_S = 3600
EXPIRY_WORKLOAD = """seed = 1
commands = "{commands}"
connection_count = 16
account_count = 100000
warmup_s = 1

[[phase]]
duration_s = 20
rate = 50000
arrival = "poisson"
account_zipf = 0.99
connection_zipf = 0.0
mix = {{ hold = 50, settle = 50 }}
sizes = [[200, 100]]
duplicate_fraction = 0.0
"""


class Cluster:
    """The replicas of one cluster.toml, as child processes."""

    def __init__(self, executable: Path, directory: Path, replica_count: int, settings: list[str]) -> None:
        self.executable = executable
        self.directory = directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        shutil.rmtree(directory, ignore_errors=True)
        options = [f"--set={setting}" for setting in settings]
        command = [str(executable), "init", f"--directory={directory}", f"--replicas={replica_count}", *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def make_command(self, *arguments: object) -> list[str]:
        return [str(self.executable), *map(str, arguments), f"--config={self.directory / 'cluster.toml'}"]

    def run_command(self, *arguments: object) -> str:
        command = self.make_command(*arguments)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S).stdout

    def start_replica(self, replica_id: int) -> None:
        with open(self.directory / f"replica-{replica_id}.log", "ab") as log:
            command = self.make_command("serve", f"--replica={replica_id}")
            self.processes[replica_id] = subprocess.Popen(command, stderr=log)

    def stop_replica(self, replica_id: int) -> None:
        process = self.processes.pop(replica_id)
        process.terminate()
        process.wait(TIMEOUT_S)

    def get_status(self) -> dict[str, Any]:
        output = subprocess.run(self.make_command("status", "--json", "--timeout-ms=200"), capture_output=True).stdout
        status: dict[str, Any] = json.loads(output or "{}")
        return status

    def wait_until_current(self) -> None:
        """Returns once a leader serves, and all replicas are verified and have applied the same entries."""
        deadline_s = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline_s:
            if any(process.poll() is not None for process in self.processes.values()):
                sys.exit(f"a replica has exited; see the logs in {self.directory}")
            status = self.get_status()
            replicas = status.get("replicas", [])
            if status.get("leader_id") and all(replica["verified"] for replica in replicas):
                if len({replica["applied_index"] for replica in replicas}) == 1:
                    return
            time.sleep(0.05)
        sys.exit(f"the replicas are not current after {TIMEOUT_S} s; see the logs in {self.directory}")

    def start_replicas(self, *replica_ids: int) -> None:
        for replica_id in replica_ids:
            self.start_replica(replica_id)
        self.wait_until_current()


@contextlib.contextmanager
def create_cluster(arguments: argparse.Namespace, name: str, replica_count: int, *overrides: str) -> Iterator[Cluster]:
    spare_count = 1_000_000
    capacity = "reserved_time_ordered_holds" if arguments.commands == "version_2" else "max_card_records"
    settings = [
        "thread_mode=compact",
        f"max_accounts={arguments.accounts + spare_count}",
        f"{capacity}={arguments.holds + 10 * spare_count}",
        "max_holds=1000",
        f"max_remembered_ids={spare_count}",
        "id_retention_s=2",
        "snapshot_mib_per_s=4096",
        "segment_count=8",
        *overrides,
        *arguments.set,
    ]
    cluster = Cluster(arguments.executable, arguments.directory / name, replica_count, settings)
    try:
        yield cluster
    finally:
        for replica_id in list(cluster.processes):
            cluster.stop_replica(replica_id)
    shutil.rmtree(cluster.directory)


def report_duration(name: str, operation: Callable[[], object]) -> None:
    start_s = time.monotonic()
    operation()
    print(f"{name}_s {time.monotonic() - start_s:.1f}", flush=True)


def start_generated_replica(arguments: argparse.Namespace, cluster: Cluster, *generator_options: str) -> None:
    options = [f"--{name}={getattr(arguments, name)}" for name in ("accounts", "holds", "commands")]
    config_option = f"--config={cluster.directory / 'cluster.toml'}"
    subprocess.run([arguments.generator, config_option, *options, *generator_options], check=True)
    report_duration("single_start", lambda: cluster.start_replicas(1))


def measure_expiry(arguments: argparse.Namespace) -> None:
    """Starts a save at the default rate and a load shortly before the holds expire, and prints the load's report."""
    with create_cluster(arguments, "single", 1, "snapshot_mib_per_s=32", "segment_count=64") as cluster:
        expiry_time_s = int(time.time()) + 30 + (arguments.holds + arguments.accounts) * 8 // 10_000_000
        start_generated_replica(
            arguments, cluster, f"--expiring={arguments.expiring}", f"--expiry-time-s={expiry_time_s}"
        )
        if time.time() > expiry_time_s - 4:
            sys.exit("the holds expired before the replica was ready; use a quieter host")
        time.sleep(expiry_time_s - 4 - time.time())
        workload = cluster.directory / "workload.toml"
        workload.write_text(EXPIRY_WORKLOAD.format(commands=arguments.commands.removesuffix("_time_ordered")))
        with subprocess.Popen(cluster.make_command("bench", f"--workload={workload}")):
            time.sleep(2)
            report_duration("save", lambda: cluster.run_command("admin", "snapshot"))
        print("aborted_saves", (cluster.directory / "replica-1.log").read_text().count("begins its snapshot again"))
        print(json.dumps(cluster.get_status()["tables"]))


def run_single_replica(arguments: argparse.Namespace, backup_directory: Path) -> None:
    with create_cluster(arguments, "single", 1) as cluster:
        start_generated_replica(arguments, cluster)
        report_duration("save", lambda: cluster.run_command("admin", "snapshot"))
        if arguments.single:
            report_duration("stop", lambda: cluster.stop_replica(1))
            report_duration("restart", lambda: cluster.start_replicas(1))
        else:
            cluster.run_command("backup", f"--directory={backup_directory}")


def measure_recovery(arguments: argparse.Namespace, backup_directory: Path) -> None:
    with create_cluster(arguments, "triple", 3) as cluster:
        report_duration("restore", lambda: cluster.run_command("restore", f"--from={backup_directory}"))
        report_duration("cold_start", lambda: cluster.start_replicas(1, 2, 3))
        follower_id = cluster.get_status()["leader_id"] % 3 + 1
        report_duration("stop", lambda: cluster.stop_replica(follower_id))
        report_duration("restart", lambda: cluster.start_replicas(follower_id))
        resident_pages = int(Path(f"/proc/{cluster.processes[follower_id].pid}/statm").read_text().split()[1])
        print(f"resident_mib {resident_pages // 256}")
        cluster.stop_replica(follower_id)
        shutil.rmtree(cluster.directory / f"replica-{follower_id}")
        report_duration("rebuild", lambda: cluster.start_replicas(follower_id))
        # It fails unless the restored, restarted and rebuilt states are equal.
        report_duration("checksum", lambda: cluster.run_command("admin", "checksum"))
        index = cluster.get_status()["replicas"][0]["applied_index"]
        report_duration("audit", lambda: cluster.run_command("tail", "--results", f"--from={index}", f"--to={index}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the backup and the replicas")
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--generator", type=Path, default=Path("build/release/tests/benchmark/state_generator"))
    parser.add_argument("--single", action="store_true", help="only start, save and restart one replica")
    parser.add_argument("--expiring", type=int, help="only let this many holds expire during a save under load")
    parser.add_argument("--holds", type=int, default=100_000_000)
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--commands", choices=["card", "card_time_ordered", "version_2"], default="card")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of cluster.toml")
    arguments = parser.parse_args()
    if arguments.expiring:
        measure_expiry(arguments)
        return
    backup_directory = arguments.directory / f"backup-{arguments.commands}-{arguments.holds}-{arguments.accounts}"
    if arguments.single or not backup_directory.exists():
        run_single_replica(arguments, backup_directory)
    if not arguments.single:
        measure_recovery(arguments, backup_directory)


if __name__ == "__main__":
    main()
