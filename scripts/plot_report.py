#!/usr/bin/env python3
"""Plots the JSON reports of `flatlog bench`. Needs gnuplot 5.4 or later (Debian: gnuplot-nox)."""

import argparse
import json
import math
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

Report = dict[str, Any]
Point = tuple[float, float]

WIDTH_PX = 960
TERMINALS = {".svg": "svg dynamic font 'sans-serif,13'", ".png": "pngcairo font 'sans-serif,10'"}
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"]
REPORT_KEYS = ["profile", "percentile_curve", "timeline", "faults", "miss_count"]


class Series(NamedTuple):
    title: str
    points: list[Point]  # A latency of NaN interrupts the line.
    color_index: int
    is_dashed: bool = False


def load_report(path: Path) -> Report:
    """Exits with a message if `path` is not a report."""
    try:
        report = json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        sys.exit(f"cannot read {path}: {error}; create it with `flatlog bench --json`")
    if not isinstance(report, dict) or any(key not in report for key in REPORT_KEYS):
        sys.exit(f"{path} lacks one of {', '.join(REPORT_KEYS)}; create it with `flatlog bench --json`")
    return report


def quote_text(text: str) -> str:
    """Returns a single-quoted gnuplot string, in which nothing is substituted."""
    return "'" + " ".join(text.split()).replace("'", "''") + "'"


def format_ticks(ticks: Iterable[tuple[str, float]]) -> str:
    """gnuplot reads each label as a printf format."""
    return "(" + ", ".join(f"{quote_text(label.replace('%', '%%'))} {position}" for label, position in ticks) + ")"


def make_plot_commands(all_series: list[Series]) -> list[str]:
    """Draws one panel, with a logarithmic latency axis."""
    all_series = [series for series in all_series if series.points]
    latencies_us = [latency_us for series in all_series for _, latency_us in series.points if latency_us > 0]
    if not latencies_us:
        sys.exit("there is no latency to draw, because no request succeeded")
    min_exponent = math.floor(math.log10(min(latencies_us)))
    max_latency_us = max(1.5 * max(latencies_us), 10.0 ** (min_exponent + 1))
    ticks_us = [10**exponent for exponent in range(min_exponent, math.floor(math.log10(max_latency_us)) + 1)]
    labelled_factors = (2, 5) if len(ticks_us) <= 3 else ()
    lines = [
        f"'-' with lines linewidth 1.6 linecolor rgb '{COLORS[series.color_index % len(COLORS)]}'"
        f" dashtype {2 if series.is_dashed else 1} title {quote_text(series.title)}"
        for series in all_series
    ]
    commands = [
        "set logscale y",
        "set ylabel 'Latency, µs'",
        f"set yrange [{0.9 * ticks_us[0]}:{max_latency_us}]",
        f"set ytics nomirror {format_ticks((f'{tick_us:,}', tick_us) for tick_us in ticks_us)}",
        *(f"set ytics add ('{factor * tick_us:,}' {factor * tick_us})" if factor in labelled_factors else
          f"set ytics add ('' {factor * tick_us} 1)" for tick_us in ticks_us for factor in range(2, 10)),
        f"plot {', '.join(lines)}",
    ]
    for series in all_series:
        commands += [*(f"{position:f} {latency_us:f}" for position, latency_us in series.points), "e"]
    return commands


def plot_percentiles(reports: list[tuple[str, Report]]) -> list[str]:
    """Returns the commands that draw each report's client and commit latency by percentile."""
    all_series = [
        Series(
            f"{name} ({report['profile']}): {kind}",
            [(-math.log10(1 - quantile), latency_us) for quantile, latency_us in report["percentile_curve"][kind]],
            color_index=report_index,
            is_dashed=kind == "commit",
        )
        for report_index, (name, report) in enumerate(reports)
        for kind in ("client", "commit")
    ]
    max_position = max([1.0, *(position for series in all_series for position, _ in series.points)])
    nine_counts = range(1, math.floor(max_position) + 1)
    ticks = [(f"{100 - 10 ** (2 - count):.{max(count - 2, 0)}f}%", count) for count in nine_counts]
    return [
        "set xlabel 'Percentile'",
        f"set xrange [0:{max_position}]",
        f"set xtics nomirror {format_ticks([('50%', math.log10(2)), *ticks])}",
        "set key below Left reverse maxrows 2" if len(reports) <= 3 else "set key below Left reverse maxcols 2",
        *make_plot_commands(all_series),
    ]


def mark_faults(faults: list[Report]) -> list[str]:
    """Shades each fault from its injection until its target has caught up. The labels alternate between two rows."""
    commands = ["unset object", "unset label"]
    for fault_index, fault in enumerate(faults):
        start_s, end_s = float(fault["start_s"]), float(fault["start_s"] + fault["duration_s"])
        label = quote_text(f"{fault['kind']} {fault['target']}")
        commands += [
            f"set object rectangle from {start_s}, graph 0 to {end_s}, graph 1 behind"
            " fillcolor rgb '#e4e4e4' fillstyle solid border rgb '#c8c8c8'",
            f"set label {label} at {start_s}, graph 1 left offset character 0, {0.6 + fault_index % 2}",
        ]
    return commands


def plot_timelines(reports: list[tuple[str, Report]]) -> list[str]:
    """Returns the commands that draw one panel per report: the client latency of each 100 ms, and the faults."""
    commands = [
        f"set multiplot layout {len(reports)}, 1",
        "set xlabel 'Time after warmup, s'",
        "set xtics nomirror",
        "set key at graph 1, graph -0.1 right top Left reverse horizontal maxcols 3 samplen 2",
        "set margins 13, 4, 4, 4.5",
    ]
    for name, report in reports:
        windows = report["timeline"]
        all_series = [
            Series(title, [(window["start_s"], window["client_us"][key] or math.nan) for window in windows], index)
            for index, (key, title) in enumerate({"p50": "p50", "p99": "p99", "max": "maximum"}.items())
        ]
        title = f"{name} ({report['profile']}): client latency per 100 ms, {report['miss_count']:,} misses"
        commands += [
            f"set title {quote_text(title)} offset 0, 1.2",
            f"set xrange [0:{windows[-1]['start_s'] + 0.1}]",
            *mark_faults(report["faults"]),
            *make_plot_commands(all_series),
        ]
    return [*commands, "unset multiplot"]


def render_image(commands: list[str], suffix: str, height_px: int) -> bytes:
    """Returns the file that gnuplot draws from `commands`, in the format of `suffix`."""
    setup = [
        "set encoding utf8",
        f"set terminal {TERMINALS[suffix]} size {WIDTH_PX}, {height_px} noenhanced background 'white'",
        "set border 3",
        "set grid linetype 1 linecolor rgb '#d0d0d0'",
    ]
    script = "\n".join([*setup, *commands, ""]).encode()
    try:
        result = subprocess.run(["gnuplot", "--default-settings"], input=script, capture_output=True)
    except FileNotFoundError:
        sys.exit("gnuplot is not installed; on Debian, run: apt-get install gnuplot-nox")
    if result.returncode != 0:
        sys.exit(f"gnuplot exited with status {result.returncode}: {result.stderr.decode(errors='replace')}")
    return result.stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["percentiles", "timeline"], help="the plot to draw")
    parser.add_argument("reports", nargs="+", type=Path, help="JSON reports; their file names become the labels")
    parser.add_argument("--output", required=True, type=Path, help="the .png or .svg file to write")
    arguments = parser.parse_args()
    suffix = arguments.output.suffix.lower()
    if suffix not in TERMINALS:
        sys.exit(f"--output={arguments.output} must end in {' or '.join(TERMINALS)}")
    reports = [(path.stem, load_report(path)) for path in arguments.reports]
    try:
        commands = plot_percentiles(reports) if arguments.kind == "percentiles" else plot_timelines(reports)
    except (LookupError, TypeError, ValueError) as error:
        sys.exit(f"a report has a missing or invalid field ({error!r}); create it with `flatlog bench --json`")
    image = render_image(commands, suffix, height_px=540 if arguments.kind == "percentiles" else 420 * len(reports))
    try:
        arguments.output.write_bytes(image)
    except OSError as error:
        sys.exit(f"cannot write {arguments.output}: {error.strerror}")


if __name__ == "__main__":
    main()
