#!/usr/bin/env python3
"""Prints where a host's time goes: its CPUs, its network, its disks and its busiest threads.

Run it on each replica and gateway during a load:

    scripts/measure_host.py --duration-s 5

A thread's shares are in percent of one CPU. `runnable` is its wait for a CPU, and `asleep` its wait for input. A
spinning thread counts as `user` or `kernel` even without work.
"""
import argparse
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

Counters = dict[str, Counter[str]]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
MIN_THREAD_PERCENT = 3
PACKET_COUNTS = {"InSegs", "OutSegs", "RetransSegs", "InDatagrams", "OutDatagrams", "RcvbufErrors"}


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_host_counters() -> Counters:
    user, nice, kernel, idle, io_wait, irq, soft_irq, steal = map(int, read_rows("/proc/stat")[0][1:9])
    ticks = {"user": user + nice, "kernel": kernel + irq + soft_irq, "stolen": steal, "idle": idle + io_wait}
    counters: Counters = {"cpus": Counter({f"{name}_percent": 100 * count // TICKS_PER_S
                                           for name, count in ticks.items()})}
    for name, *values in read_rows("/proc/net/dev")[2:]:
        counters[f"link {name}"] = Counter(
            received_packets=int(values[1]), received_kb=int(values[0]) // 1000, sent_packets=int(values[9]),
            sent_kb=int(values[8]) // 1000, dropped_packets=int(values[3]) + int(values[11]))
    rows = read_rows("/proc/net/snmp")
    for (protocol, *names), (_, *counts) in zip(rows[::2], rows[1::2]):
        counters[protocol] = Counter({name: int(count) for name, count in zip(names, counts) if name in PACKET_COUNTS})
    for _, _, name, *values in read_rows("/proc/diskstats"):
        counters[f"disk {name}"] = Counter(writes=int(values[4]), written_kb=int(values[6]) * SECTOR_BYTES // 1000,
                                           busy_percent=int(values[9]) // 10)
    return counters


def read_thread_counters() -> Counters:
    """Returns times in hundredths of a second, so that their rates are percentages."""
    counters: Counters = {}
    for directory in Path("/proc").glob("[0-9]*/task/*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = (directory / "stat").read_text().partition("(")[2].rpartition(")")
            user_ticks, kernel_ticks = map(int, fields.split()[11:13])
            _, runnable_ns, wake_up_count = map(int, (directory / "schedstat").read_text().split())
            counters[f"thread {name} {directory.name}"] = Counter(
                user=100 * user_ticks // TICKS_PER_S, kernel=100 * kernel_ticks // TICKS_PER_S,
                runnable=runnable_ns // 10_000_000, wake_ups=wake_up_count)
    return counters


def compute_rates(before: Counters, after: Counters, duration_s: float) -> Counters:
    return {name: Counter({key: round((value - before[name][key]) / duration_s) for key, value in values.items()})
            for name, values in after.items() if name in before}


def print_rates(name: str, rates: Counter[str]) -> None:
    print(f"{name}:", " ".join(f"{key}={value}" for key, value in rates.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--duration-s", type=float, default=5, help="all counts are per second of this time")
    arguments = parser.parse_args()
    start_s, host_counters, thread_counters = time.monotonic(), read_host_counters(), read_thread_counters()
    time.sleep(arguments.duration_s)
    duration_s = time.monotonic() - start_s
    for name, rates in compute_rates(host_counters, read_host_counters(), duration_s).items():
        if rates.total() > 0:
            print_rates(name, rates)
    for name, rates in sorted(compute_rates(thread_counters, read_thread_counters(), duration_s).items()):
        busy_percent = rates["user"] + rates["kernel"]
        rates["asleep"] = max(100 - busy_percent - rates["runnable"], 0)
        if busy_percent >= MIN_THREAD_PERCENT:
            print_rates(name, rates)


if __name__ == "__main__":
    main()
