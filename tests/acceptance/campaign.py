"""Runs the nemesis, the recorder and the checker on one new local cluster per seed. Even seeds use TLS.

The seed fixes the faults and the workload's distribution, but not the timing. A failed run keeps its directory.
"""

import argparse
import contextlib
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from local_cluster import create_cluster
from wire import ClusterFile

# Small enough that the ring and the log wrap within seconds, and that each buffer can fill.
SETTINGS: dict[str, object] = {
    "fault_injection": "true",
    "thread_mode": "compact",
    "ring_size_mib": 1,
    "segment_size_mib": 1,
    "segment_count": 4,
    "queue_size_kib": 256,
    "transfer_size_kib": 32,
    "max_connections": 256,
    "max_sessions": 1024,
    "max_window_slots": 16384,
    "max_accounts": 1000,
    "max_holds": 400_000,
}
SPARE_SETTINGS: dict[str, object] = {f"replica.{replica_id}.founding_member": "false" for replica_id in (6, 7, 8)}
# Three of the five voters can move to the spare replicas.
STANDBY_SETTINGS: dict[str, object] = {
    f"replica.{replica_id}.site": "east" if replica_id < 6 else "west" for replica_id in (1, 2, 3, 6, 7, 8)
}
# Spare replicas would take the CPUs of the leader's client threads.
OVERLOAD_SETTINGS: dict[str, object] = {"thread_mode": "dedicated", "max_connections": 1024}
# 2 + 2 + 1 voters that are 1 ms apart.
SITE_SETTINGS: dict[str, object] = {"emulated_site_round_trip_us": 1000, "leader_return_delay_ms": 200}
# By seed, the card table is never full, sometimes full, or mostly full.
CARD_RECORD_COUNTS = (100_000, 2000, 300)
FLOOD_PROCESS_COUNT = 6
PORT_SELECTION_LOCK = threading.Lock()


@dataclass
class RunOptions:
    executable: Path
    fault_count: int
    rate_per_s: int
    previous_executable: Path | None = None
    is_overloaded: bool = False
    settings: dict[str, object] = field(default_factory=dict)
    fault_names: list[str] = field(default_factory=list)  # Empty: all kinds.
    has_product_clients: bool = False
    has_sites: bool = False
    has_standby_site: bool = False


def add_features_by_seed(options: RunOptions, seed: int) -> RunOptions:
    """A third of the seeds have three sites, a third a standby site, and two of five the fast handover."""
    if options.previous_executable or options.is_overloaded:
        return options
    settings: dict[str, object] = {"handover_timeout_us": 20_000} if seed % 5 < 2 else {}
    is_free = not options.has_sites and not options.fault_names
    return replace(options, settings=settings | options.settings, has_standby_site=is_free and seed % 3 == 2,
                   has_sites=options.has_sites or (is_free and seed % 3 == 1))


def build_command(program: str, *arguments: str) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name(program)), *arguments]


@contextlib.contextmanager
def run_query_flood(config_path: Path, process_count: int) -> Iterator[None]:
    command = build_command("query_flood.py", f"--config={config_path}")
    with contextlib.ExitStack() as stack:
        for _ in range(process_count):
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        yield


def record_run(options: RunOptions, directory: Path, seed: int) -> Path:
    """Returns the path of the history. Raises RuntimeError if the cluster did not recover from a fault."""
    init_options = [f"--replicas={5 if options.is_overloaded else 8}", "--observers=1"] + ["--tls"] * (seed % 2 == 0)
    settings = SETTINGS | (OVERLOAD_SETTINGS if options.is_overloaded else SPARE_SETTINGS) | options.settings
    if options.has_sites:
        init_options.append("--sites=a,b,c")
        settings = SITE_SETTINGS | settings
    elif options.has_standby_site or "switch_site" in options.fault_names:
        settings = STANDBY_SETTINGS | settings
    settings.setdefault("max_remembered_ids", 256)
    if not options.previous_executable:  # 0.3.0 refuses these keys.
        settings = {"max_card_records": CARD_RECORD_COUNTS[seed % 3], "id_retention_s": 2} | settings
        settings.setdefault("replication_mode", "relayed" if seed % 4 in (1, 2) else "auto")
        settings.setdefault("max_packed_holds", 0 if seed % 4 == 3 else 1000)
    first_executable = options.previous_executable or options.executable
    with PORT_SELECTION_LOCK:
        config_path = create_cluster(first_executable, directory, init_options, settings)
        # Binding the last of the cluster's 100 ports keeps concurrent runs from selecting the same range.
        port_reservation = socket.create_server(("127.0.0.1", ClusterFile(config_path).nodes[1]["port"] + 99))
    arguments = (f"--config={config_path}", f"--seed={seed}")
    history_path = directory / "history.pickle"
    nemesis_options = [f"--executable={options.executable}", f"--fault-count={options.fault_count}"]
    nemesis_options += [f"--fault={name}" for name in options.fault_names]
    if options.previous_executable:
        nemesis_options.append(f"--previous-executable={options.previous_executable}")
    nemesis_command = build_command("nemesis.py", *arguments, *nemesis_options)
    recorder_options = [f"--output={history_path}", f"--rate={options.rate_per_s}"]
    recorder_options.append(f"--audit-executable={options.executable}")
    if options.has_product_clients:
        recorder_options.append(f"--executable={options.executable}")
    recorder_command = build_command("recorder.py", *arguments, *recorder_options)
    with (
        port_reservation,
        subprocess.Popen(nemesis_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as nemesis,
        subprocess.Popen(recorder_command) as recorder,
        (directory / "nemesis.log").open("w", buffering=1) as log,
    ):
        try:
            assert nemesis.stdout
            with run_query_flood(config_path, FLOOD_PROCESS_COUNT if options.is_overloaded else 0):
                for line in iter(nemesis.stdout.readline, "done\n"):
                    if not line:
                        raise RuntimeError(f"the nemesis failed; see {log.name}")
                    log.write(line)
            recorder.terminate()
            recorder.wait()
        finally:
            recorder.kill()
    if nemesis.returncode or recorder.returncode:
        raise RuntimeError(f"exit statuses: nemesis {nemesis.returncode}, recorder {recorder.returncode}")
    return history_path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--directory", type=Path, help="the parent of the data directories; not on tmpfs")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=16)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs; each uses about 3 cores")
    parser.add_argument("--fault-count", type=int, default=46, help="per run")
    parser.add_argument("--fault", action="append", default=[], help="inject only this kind; may be repeated")
    parser.add_argument("--rate", type=int, default=5000, help="the callers' commands per second, at most")
    parser.add_argument("--previous-executable", type=Path, help="each run starts with a rolling upgrade from this one")
    parser.add_argument("--overload", action="store_true", help="dedicated threads and a query flood; needs 24 CPUs")
    parser.add_argument("--product-clients", action="store_true", help="also check the C library and the archiver")
    parser.add_argument("--sites", action="store_true", help="every run has three sites, and loses one at a time")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of cluster.toml")
    arguments = parser.parse_args()
    options = RunOptions(
        arguments.executable, arguments.fault_count, arguments.rate, arguments.previous_executable, arguments.overload,
        dict(assignment.split("=", 1) for assignment in arguments.set), arguments.fault, arguments.product_clients,
        arguments.sites,
    )

    def check_seed(seed: int) -> bool:
        directory = Path(tempfile.mkdtemp(prefix=f"flatlog-acceptance-{seed}-", dir=arguments.directory))
        try:
            history_path = record_run(add_features_by_seed(options, seed), directory, seed)
            result = subprocess.run(build_command("checker.py", str(history_path)), stdout=subprocess.PIPE, check=True)
        except (RuntimeError, subprocess.CalledProcessError) as error:
            print(f"seed {seed} FAILED in {directory}: {error}", flush=True)
            return False
        print(f"seed {seed} passed: {result.stdout.decode().strip()}", flush=True)
        shutil.rmtree(directory)
        return True

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_seed, range(arguments.first_seed, arguments.first_seed + arguments.runs)))
    print(f"{sum(results)} of {len(results)} runs passed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
