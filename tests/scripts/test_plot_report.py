"""scripts/plot_report.py draws the report of a real benchmark run."""

import json
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

from local_cluster import EXECUTABLE

SCRIPT_PATH = Path(__file__).parents[2] / "scripts" / "plot_report.py"
WORKLOAD = """
seed = 1
connection_count = 2
account_count = 100
warmup_s = 0.1

[[phase]]
duration_s = 1
rate = 1000
arrival = "uniform"
account_zipf = 1
mix = { hold = 1, settle = 1 }
sizes = [[64, 1]]

[[fault]]
at_s = 0.3
kind = "pause"
target = "follower"
duration_ms = 40
"""


@pytest.fixture(scope="module")
def report_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("bench")
    (directory / "workload.toml").write_text(WORKLOAD)
    options = ["--profile=emulated", "--replicas=3", "--set=thread_mode=compact", "--json"]
    command = [str(EXECUTABLE), "bench", f"--workload={directory}/workload.toml", f"--directory={directory}", *options]
    (directory / "run.json").write_bytes(subprocess.check_output(command))
    return directory / "run.json"


def run_script(kind: str, report_paths: list[Path], output_path: Path) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(SCRIPT_PATH), kind, *map(str, report_paths), f"--output={output_path}"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def plot_svg_labels(kind: str, report_paths: list[Path], directory: Path) -> list[str]:
    result = run_script(kind, report_paths, directory / "plot.svg")
    assert (result.returncode, result.stderr) == (0, "")
    labels = ElementTree.parse(directory / "plot.svg").iterfind(".//{*}text")
    return ["".join(label.itertext()).strip() for label in labels]


def test_percentiles_have_two_curves_per_report(report_path: Path, tmp_path: Path) -> None:
    other_name = "user's `run` 99%_@a"  # Each of these characters has a meaning in gnuplot.
    other_path = tmp_path / f"{other_name}.json"
    other_path.write_bytes(report_path.read_bytes())
    labels = plot_svg_labels("percentiles", [report_path, other_path], tmp_path)
    titles = [f"{name} (emulated): {kind}" for name in ("run", other_name) for kind in ("client", "commit")]
    assert {"50%", "90%", *titles} <= set(labels)


def test_timeline_marks_each_fault_in_its_own_panel(report_path: Path, tmp_path: Path) -> None:
    report = json.loads(report_path.read_text())
    report["faults"] = []
    report["timeline"][3].update(request_count=0, client_us=dict.fromkeys(report["client_us"], 0))
    (tmp_path / "outage.json").write_text(json.dumps(report))
    labels = plot_svg_labels("timeline", [report_path, tmp_path / "outage.json"], tmp_path)
    assert [labels.count(label) for label in ("pause follower", "p50", "p99", "maximum")] == [1, 2, 2, 2]


@pytest.mark.parametrize("kind", ["percentiles", "timeline"])
def test_suffix_selects_png(report_path: Path, tmp_path: Path, kind: str) -> None:
    assert run_script(kind, [report_path], tmp_path / "plot.png").returncode == 0
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


NULL_REPORT = json.dumps(dict.fromkeys(["profile", "percentile_curve", "timeline", "faults", "miss_count"]))


@pytest.mark.parametrize("content", ["", "[]", '{"profile": "disk"}', NULL_REPORT])
def test_invalid_report_is_refused_with_the_remedy(tmp_path: Path, content: str) -> None:
    (tmp_path / "invalid.json").write_text(content)
    result = run_script("timeline", [tmp_path / "invalid.json"], tmp_path / "plot.svg")
    assert result.returncode == 1 and "flatlog bench --json" in result.stderr
    assert not (tmp_path / "plot.svg").exists()
