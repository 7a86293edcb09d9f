#!/usr/bin/env python3
"""Temporary: samples the files of base/time_trace.h. Usage: report_trace.py SECONDS FILE..."""
import bisect
import mmap
import struct
import sys
import time
from pathlib import Path

EVENT_OFFSET = 4096
EVENT_COUNT = 16 << 20


def read_threads(data):
    return [struct.unpack_from("7q", data, 128 * (index + 1)) for index in range(struct.unpack_from("Q", data)[0])]


def format_quantiles(values):
    values = sorted(values)
    return "/".join(str(values[int(len(values) * quantile)] // 1000) for quantile in (0.5, 0.9, 0.99))


def report_events(data, first, end):
    indexes, times = {}, {}
    for position in range(first, end):
        time_ns, value = struct.unpack_from("qQ", data, EVENT_OFFSET + 16 * (position % EVENT_COUNT))
        indexes.setdefault(value >> 56, []).append(value & (1 << 56) - 1)
        times.setdefault(value >> 56, []).append(time_ns)
    replica_ids = sorted(indexes)[1:]
    last_index = min(values[-1] for values in indexes.values())
    rows = []
    for index in range(indexes[0][0] + 1, last_index, 23):
        row = [times[key][bisect.bisect_left(indexes[key], index)] for key in [0, *replica_ids]]
        rows.append([time_ns - row[0] for time_ns in row[1:]])
    print("entries", indexes[0][-1] - indexes[0][0], "rank us p50/p90/p99:",
          *(format_quantiles(column) for column in zip(*map(sorted, rows))))
    for position, replica_id in enumerate(replica_ids):
        last_percent = 100 * sum(row[position] == max(row) for row in rows) // len(rows)
        print(f" replica {replica_id} {format_quantiles(row[position] for row in rows)} last={last_percent}%"
              f" acks={len(indexes[replica_id])}")


duration_s = float(sys.argv[1])
files = [mmap.mmap(file.fileno(), 0) for file in [open(path, "r+b") for path in sys.argv[2:]]]
before = [(read_threads(data), struct.unpack_from("Q", data, 8)[0]) for data in files]
time.sleep(duration_s)
after = [(read_threads(data), struct.unpack_from("Q", data, 8)[0]) for data in files]
lines = []
for (old_threads, first), (new_threads, end) in zip(before, after):
    lines.append("leader" if end > first else "follower")
    for old, new in zip(old_threads, new_threads):
        work, send, receive, submit, sleep, _ = ((b - a) / duration_s / 1e7 for a, b in zip(old[1:], new[1:]))
        if work > 1:
            lines.append(f" {Path(f'/proc/{new[0]}/comm').read_text().strip()} compute={work - send - receive - submit:.0f}"
                         f" send={send:.0f} receive={receive:.0f} submit={submit:.0f}"
                         f" empty={100 - work - sleep:.0f} sleep={sleep:.0f}")
print("\n".join(lines))
for data, (_, first), (_, end) in zip(files, before, after):
    if end > first:
        time.sleep(1)
        report_events(data, first, end)
