#!/usr/bin/env python3
"""Temporary: prints the stages of a benchmark report."""
import json
import sys

report = json.load(open(sys.argv[1]))
def format_pair(value): return f"{value['p50']:.0f}/{value['p99']:.0f}"
print(f"verified={report['verified']} rate={report['achieved_rate']:.0f} miss={report['miss_count']}"
      f" server_busy={report['server_busy_count']} retransmitted={report['retransmitted_count']}"
      f" elections={report['election_count']} steal={report['host_steal_ms']} ok={format_pair(report['ok_us'])}/{report['ok_us']['p9999']:.0f}"
      f" commit={format_pair(report['commit_us'])} allocations={report['hot_path_allocations']}")
print(" stages", *(format_pair(value) for value in report["slowest"]["stages"].values()))
print(" seconds", *(f"{second['achieved_rate'] / 1000:.0f}k:{second['ok_us']['p50'] / 1000:.1f}/{second['ok_us']['p99'] / 1000:.1f}" for second in report["seconds"]))
