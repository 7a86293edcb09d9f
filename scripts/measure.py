#!/usr/bin/env python3
"""Runs benchmark cases alternately, and prints one line for each run.

A case is one argument: a workload name, a profile, and then settings or options of `flatlog bench`.

    scripts/measure.py --repeats 3 "peak disk" "peak disk write_depth=2" "peak emulated --tls"

Two more options run a case in a network namespace, which needs root and nftables: --loss-ppm=N drops N packets
in a million, and --block-udp drops all datagrams.

Latencies are p50/p99/p99.9/p99.99/max in microseconds.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

WORKLOAD_DIRECTORY = Path(__file__).resolve().parent.parent / "workloads"
Report = dict[str, Any]


def format_latency(percentiles: dict[str, float]) -> str:
    return "/".join(f"{percentiles[key]:.0f}" for key in ("p50", "p99", "p999", "p9999", "max"))


def format_report(report: Report) -> str:
    hot_counts = "/".join(
        str(report[f"hot_path_{name}"]) for name in ("allocations", "page_faults", "blocking_switches")
    )
    text = (
        f"client {format_latency(report['client_us'])} wire {format_latency(report['wire_us'])}"
        f" commit {format_latency(report['commit_us'])}"
        f" worst-second {report['worst_second']['client_us']['p9999']:.0f}"
        f" rate {report['achieved_rate']:.0f} miss {report['miss_count']} elect {report['election_count']}"
        f" steal {report.get('host_steal_ms')} hot {hot_counts}{'' if report['verified'] else ' NOT VERIFIED'}"
    )
    text += f"\n  session-open-ms {report['session_open_ms']:.0f}"
    for key in ("during_snapshot", "first_after_reconnect"):
        if report[key]["request_count"] > 0:
            text += f" {key.replace('_', '-')} {format_latency(report[key]['client_us'])}"
    if report["faults"]:
        text += f"\n  outside faults {format_latency(report['outside_faults']['client_us'])}"
    for fault in report["faults"]:
        text += (
            f"\n  {fault['kind']} {fault['target']} {format_latency(fault['client_us'])}"
            f" gap {fault['max_commit_gap_ms']:.1f} recovery {fault['recovery_ms']}"
            f" p99.9-ratio {fault['client_us']['p999'] / max(report['outside_faults']['client_us']['p999'], 1):.2f}"
        )
        if "session_open_ms" in fault:
            text += f" session-open-ms {fault['session_open_ms']:.0f}"
    if len(report["phases"]) > 1:
        for phase in report["phases"]:
            text += (
                f"\n  phase {format_latency(phase['client_us'])} rate {phase['achieved_rate']:.0f}"
                f" ok {format_latency(phase.get('ok_us', phase['client_us']))}"
                f" miss {phase['miss_count']} busy {format_latency(phase['busy_us'])}"
                f" server-busy {phase['server_busy_count']}"
                f" all-busy {format_latency(phase.get('all_busy_us', phase['busy_us']))}"
            )
            others = phase.get("not_reconnecting", phase)
            if others["request_count"] < phase["request_count"]:
                text += f" not-reconnecting {format_latency(others['client_us'])}"
            for second in report["seconds"]:
                if phase["start_s"] > 0 and second["start_s"] == phase["start_s"] + 1:
                    text += f" after-1-s p99 {second['client_us']['p99']:.0f} miss {second['miss_count']}"
    return text


def get_namespace_prefix(network_options: list[str]) -> list[str]:
    if not network_options:
        return []
    script = "ip link set lo up; nft add table inet loss"
    script += "; nft add chain inet loss input '{ type filter hook input priority 0; }'"
    for option in network_options:
        loss_ppm = option.partition("=")[2]
        match = f"numgen random mod 1000000 lt {int(loss_ppm)}" if loss_ppm else "meta l4proto udp"
        script += f"; nft add rule inet loss input {match} drop"
    return ["unshare", "--net", "sh", "-ec", f'{script}; exec "$@"', "sh"]


def run_case(case: str, options: argparse.Namespace) -> subprocess.CompletedProcess[str]:
    workload_name, profile, *extras = case.split()
    network_options = [extra for extra in extras if extra.startswith(("--loss-ppm=", "--block-udp"))]
    extras = [extra for extra in extras if extra not in network_options]
    text = (WORKLOAD_DIRECTORY / f"{workload_name}.toml").read_text(encoding="utf-8")
    if options.duration_s is not None:
        text = re.sub(r"(?m)^duration_s = .*", f"duration_s = {options.duration_s}", text)
    if options.rate is not None:
        text = re.sub(r"(?m)^rate = .*", f"rate = {options.rate}", text)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        workload_path = Path(directory) / "workload.toml"
        workload_path.write_text(text, encoding="utf-8")
        command = [options.executable, "bench", "--json", "--workload", workload_path, "--directory", directory]
        command += ["--profile", profile] + [extra if extra.startswith("--") else f"--set={extra}" for extra in extras]
        return subprocess.run(
            get_namespace_prefix(network_options) + command, capture_output=True, text=True, check=False
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--duration-s", type=int, help="replaces the duration of every phase")
    parser.add_argument("--rate", type=int, help="replaces the rate of every phase")
    parser.add_argument("--executable", default="build/release/flatlog")
    parser.add_argument("--directory", default="/var/tmp", help="a directory on the disk to measure")
    parser.add_argument("--report-directory", type=Path, help="keeps each run's JSON report")
    options = parser.parse_args()
    if options.report_directory is not None:
        options.report_directory.mkdir(parents=True, exist_ok=True)
    failure_count = 0
    for repeat_index in range(options.repeats):
        for case in options.cases:
            result = run_case(case, options)
            failure_count += result.returncode != 0
            summary = format_report(json.loads(result.stdout)) if result.stdout else result.stderr[-400:]
            print(f"{case}: {summary}", flush=True)
            if options.report_directory is not None:
                name = re.sub(r"\W+", "-", case)
                (options.report_directory / f"{name}-{repeat_index}.json").write_text(result.stdout, encoding="utf-8")
    return 1 if failure_count else 0


if __name__ == "__main__":
    raise SystemExit(main())
