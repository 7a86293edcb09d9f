#!/usr/bin/env python3
"""Temporary: names the cause of each stall of a benchmark. Usage: explain_stalls.py REPORT GAP_FILE"""
import collections
import json
import statistics
import struct
import sys

MIN_LATENCY_US = 500
report = json.load(open(sys.argv[1]))
data = open(sys.argv[2], "rb").read()
Gap = collections.namedtuple("Gap", "start end pid cpu thread label lost details")
stalls = [stall for stall in report["slowest"]["stalls"] if stall["latency_us"] > MIN_LATENCY_US]
start_ns = report["slowest"]["stalls"][0]["monotonic_ns"] - report["slowest"]["stalls"][0]["at_s"] * 1e9
gaps = []
for index in range(1, min(struct.unpack_from("q", data)[0] + 1, 1 << 19)):
    *numbers, thread, label, details, lost = struct.unpack_from("qqii16s16s64sq", data, 128 * index)
    if start_ns < numbers[0] < start_ns + report["duration_s"] * 1e9:
        gaps.append(Gap(*numbers, thread.rstrip(b"\0").decode().replace("hot-", "")[:4],
                        label.rstrip(b"\0").decode().lstrip("0123456789")[:4], lost, struct.unpack("16i", details)))
leader_pid = collections.Counter(gap.pid for gap in gaps if gap.thread == "clie").most_common(1)[0][0]


def get_name(gap):
    return ("" if gap.thread == "gene" else "L" if gap.pid == leader_pid else "F") + gap.thread


def is_stolen(gap):
    return gap.lost > 0.5 * (gap.end - gap.start)


def describe_poll(gap):
    phases = [later - earlier for earlier, later in zip((0, *gap.details), gap.details[:7])]
    return ("".join(f"{name}{value // 1000}" for name, value in zip("FATRPSE", phases) if value > 25e3)
            + f"{'!' * is_stolen(gap)}/{gap.details[10]},{gap.details[9]}")


client = report["client_us"]
print(f"{client['p50']:.0f}/{client['p99']:.0f}/{client['p9999']:.0f}/{client['max']:.0f} steal={report['host_steal_ms']}"
      f" ok={report['verified']} miss={report['miss_count']} stalls={len(stalls)} hot={report['hot_path_page_faults']}"
      f"/{report['hot_path_blocking_switches']} gaps={len(gaps)}")
counts = collections.defaultdict(lambda: [0, 0])
for gap in gaps:
    if gap.end - gap.start > 250e3:
        counts[f"{get_name(gap)}:{gap.label}"][not is_stolen(gap)] += 1
long_polls = [gap for gap in gaps if gap.pid == leader_pid and gap.label == "Sequ" and not is_stolen(gap)]
print("long polls", *collections.Counter(max(zip((b - a for a, b in zip((0, *gap.details), gap.details[:7])), "FATRPSE"))[1] for gap in long_polls).items())
classes, lines = collections.defaultdict(list), []
for stall in stalls:
    begin, end = stall["monotonic_ns"], stall["monotonic_ns"] + stall["latency_us"] * 1e3
    totals = collections.defaultdict(lambda: [0, 0, 0])
    for gap in gaps:
        if (overlap := min(gap.end, end) - max(gap.start, begin - 50e3)) > 0:
            total = totals[get_name(gap), gap.cpu]
            total[0] += overlap
            total[1] += overlap * is_stolen(gap)
            total[2] += 1
    found = sorted(totals.items(), key=lambda item: -item[1][0])
    long = [item for item in found if item[1][0] > 0.3 * (end - begin - 100e3)]
    name = "none" if not long else "many" if len(long) > 2 else "+".join(sorted(item[0][0] for item in long))
    is_host = bool(long) and sum(item[1][1] for item in long) > 0.5 * sum(item[1][0] for item in long)
    classes[name + ("" if is_host else "!")].append((stall["latency_us"], long[0][1][0] / 1e3 if long else 0))
    polls = [gap for gap in gaps if gap.pid == leader_pid and gap.label == "Sequ" and gap.end > begin - 300e3 and gap.start < end]
    if polls and "Lsequ" in name:
        lines.append(f"{stall['at_s']:.2f} {stall['latency_us']:.0f}: " + " ".join(map(describe_poll, polls[:7])))
print(*(f"{name}={len(values)}(max {max(values)[0]:.0f} extra {statistics.median(a - b for a, b in values):.0f})"
        for name, values in sorted(classes.items(), key=lambda item: -len(item[1]))))
print(*lines, sep="\n")
