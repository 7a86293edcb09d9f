#!/usr/bin/env python3
"""Plots the JSON reports of `flatlog bench`. Needs matplotlib (Debian: python3-matplotlib)."""

import argparse
import json
import math
import sys
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import]

Report = dict[str, Any]

TIMELINE_SERIES = {"p50": "p50", "p99": "p99", "max": "maximum"}


def load_report(path: Path) -> Report:
    """Exits with a message if `path` is not a report."""
    try:
        report = json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        sys.exit(f"cannot read {path}: {error}; create it with `flatlog bench --json`")
    if not isinstance(report, dict) or "percentile_curve" not in report:
        sys.exit(f"{path} has no percentile_curve; create it with `flatlog bench --json`")
    return report


def configure_latency_axis(axes: Any) -> None:
    axes.set_yscale("log")
    axes.set_ylabel("Latency, µs")
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(True, which="both", alpha=0.25)
    axes.legend(loc="upper left", fontsize="small")


def plot_percentiles(reports: list[tuple[str, Report]]) -> Any:
    """Returns a figure with each report's client and commit latency by percentile."""
    figure, axes = plt.subplots(figsize=(9, 5), layout="constrained")
    for report_index, (name, report) in enumerate(reports):
        for series, line_style in (("client", "-"), ("commit", "--")):
            points = report["percentile_curve"][series]
            axes.plot(
                [-math.log10(1 - quantile) for quantile, _ in points],
                [latency_us for _, latency_us in points],
                line_style,
                color=f"C{report_index}",
                label=f"{name} ({report['profile']}): {series}",
            )
    nine_counts = range(1, math.floor(axes.get_xlim()[1]) + 1)
    axes.set_xticks(
        [math.log10(2), *nine_counts],
        ["50%", *(f"{100 - 10 ** (2 - count):.{max(count - 2, 0)}f}%" for count in nine_counts)],
    )
    axes.set_xlabel("Percentile")
    configure_latency_axis(axes)
    return figure


def mark_faults(axes: Any, faults: list[Report]) -> None:
    for fault in faults:
        axes.axvspan(fault["start_s"], fault["start_s"] + fault["duration_s"], color="gray", alpha=0.2)
        axes.text(
            fault["start_s"],
            0.98,
            f"{fault['kind']} {fault['target']}",
            transform=axes.get_xaxis_transform(),
            rotation=90,
            horizontalalignment="right",
            verticalalignment="top",
            fontsize="small",
        )


def plot_timelines(reports: list[tuple[str, Report]]) -> Any:
    """Returns a figure with one panel per report: client latency in each 100 ms, with the faults shaded."""
    figure, panels = plt.subplots(len(reports), figsize=(9, 4 * len(reports)), layout="constrained", squeeze=False)
    for (axes,), (name, report) in zip(panels, reports):
        windows = [window for window in report["timeline"] if window["request_count"] > 0]
        times_s = [window["start_s"] for window in windows]
        for key, label in TIMELINE_SERIES.items():
            axes.plot(times_s, [window["client_us"][key] for window in windows], label=label, linewidth=1)
        mark_faults(axes, report["faults"])
        axes.set_title(f"{name} ({report['profile']}): {report['miss_count']:,} misses")
        axes.set_xlabel("Time after warmup, s")
        configure_latency_axis(axes)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["percentiles", "timeline"], help="the plot to draw")
    parser.add_argument("reports", nargs="+", type=Path, help="JSON reports; their file names become the labels")
    parser.add_argument("--output", required=True, type=Path, help="the .png or .svg file to write")
    arguments = parser.parse_args()
    reports = [(path.stem, load_report(path)) for path in arguments.reports]
    plt.switch_backend("agg")
    figure = plot_percentiles(reports) if arguments.kind == "percentiles" else plot_timelines(reports)
    try:
        figure.savefig(arguments.output, dpi=110)
    except (OSError, ValueError) as error:
        sys.exit(f"cannot write {arguments.output}: {error}")


if __name__ == "__main__":
    main()
