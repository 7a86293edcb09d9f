"""Starts, signals and administers the `flatlog serve` processes of a cluster on this host."""

import asyncio
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from itertools import takewhile
from pathlib import Path
from typing import TypeVar

from wire import ClusterFile, NodeStatus

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(os.environ.get("FLATLOG_EXECUTABLE", REPOSITORY_ROOT / "build/release/flatlog"))
# Bounds a wait for something that must happen. It is not a latency limit.
TIMEOUT_S = 60

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], poll_interval_s: float = 0.02) -> T:
    """Returns the first true result of `get_value`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"the condition was not met in {TIMEOUT_S} s")
        time.sleep(poll_interval_s)
    return value


def run_flatlog(*arguments: object, check: bool = True, executable: Path = EXECUTABLE) -> str:
    """Returns the standard output."""
    return subprocess.run([executable, *map(str, arguments)], check=check, stdout=subprocess.PIPE, text=True).stdout


def create_cluster(executable: Path, directory: Path, options: list[str], settings: dict[str, object]) -> Path:
    """Runs `flatlog init` on free ports, and returns the path of cluster.toml."""
    assignments = [f"--set={key}={value}" for key, value in settings.items()]
    run_flatlog("init", f"--directory={directory}", "--base-port=0", *options, *assignments, executable=executable)
    return directory / "cluster.toml"


class LocalCluster:
    """A context manager that formats and starts the founding members and observers, and finally kills all nodes."""

    def __init__(self, executable: Path, config_path: Path) -> None:
        self.executable = executable
        self.config_path = config_path
        self.file = ClusterFile(config_path)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.voter_ids = [each for each in self.file.replica_ids if self.file.nodes[each].get("founding_member", True)]

    def __enter__(self) -> "LocalCluster":
        self.format_voters()
        self.start_stopped_nodes()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_nodes_and_remove_markers()

    def reload_config(self) -> None:
        self.file = ClusterFile(self.config_path)

    def format_voters(self) -> None:
        # `format` refuses a file that lists spare replicas.
        tables = self.file.path.read_text().split("\n[[")
        founders_path = self.file.path.with_name("founders.toml")
        founders_path.write_text("\n[[".join(takewhile(lambda table: "\nfounding_member = false" not in table, tables)))
        for node_id in self.voter_ids:
            command = [str(self.executable), "format", f"--config={founders_path}", f"--replica={node_id}"]
            subprocess.run(command, capture_output=True, check=True)

    def kill_nodes(self) -> None:
        self.stop_nodes(list(self.processes))

    def kill_nodes_and_remove_markers(self) -> None:
        self.kill_nodes()
        for node_id in self.file.nodes:
            self.file.get_marker_path(node_id).unlink(missing_ok=True)
        for path in Path("/var/tmp").glob(f"flatlog-{self.file.values['cluster_id']}-*.rebuild"):
            path.unlink(missing_ok=True)

    def reboot_nodes(self) -> None:
        """Restarts all nodes without their markers, and waits until they have recovered."""
        self.kill_nodes_and_remove_markers()
        self.start_stopped_nodes()
        self.wait_until_recovered()

    def run(self, *arguments: object, check: bool = True) -> str:
        """Returns the standard output."""
        return run_flatlog(*arguments, "--config", self.config_path, check=check, executable=self.executable)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.executable), *arguments, f"--config={self.file.path}"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def retry_admin_command(self, *arguments: str) -> None:
        self.wait_until(lambda: self.run_command("admin", *arguments).returncode == 0, f"admin {arguments} succeeds")

    def get_log_path(self, node_id: int) -> Path:
        return self.file.path.parent / f"node-{node_id}.log"

    def print_logs(self) -> None:
        for path in sorted(self.config_path.parent.glob("node-*.log")):
            print(f"{path.name}:\n{path.read_text(errors='replace')}")

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        for node_id in node_ids:
            with self.get_log_path(node_id).open("ab") as log:
                command = [str(self.executable), "serve", f"--config={self.file.path}", f"--replica={node_id}"]
                self.processes[node_id] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_stopped_nodes(self) -> None:
        self.start_nodes(each for each in self.voter_ids + self.file.observer_ids if each not in self.processes)

    def send_signal(self, node_ids: Iterable[int], signal_number: signal.Signals) -> None:
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)

    def stop_nodes(self, node_ids: list[int], signal_number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(node_ids, signal_number)
        exit_statuses = {node_id: self.processes.pop(node_id).wait(TIMEOUT_S) for node_id in node_ids}
        if not set(exit_statuses.values()) <= {0 if signal_number == signal.SIGTERM else -signal_number}:
            raise RuntimeError(f"unexpected exit statuses by node id after {signal_number.name}: {exit_statuses}")

    def fetch_statuses(self) -> dict[int, NodeStatus]:
        async def fetch_all() -> list[NodeStatus | None]:
            return await asyncio.gather(*map(self.file.fetch_status, self.processes))

        return {status.node_id: status for status in asyncio.run(fetch_all()) if status}

    def wait_until(self, get_value: Callable[[], T | None], description: str, poll_interval_s: float = 0.03) -> T:
        """Returns the first true result of `get_value`. Raises if a node exits or the wait times out."""

        def get_value_or_raise() -> T | None:
            if value := get_value():
                return value
            for node_id, process in self.processes.items():
                if process.poll() is not None:
                    raise RuntimeError(f"node_id={node_id} exited with status {process.returncode}")
            return None

        try:
            return wait_until(get_value_or_raise, poll_interval_s)
        except TimeoutError as error:
            status = self.run_command("status").stdout
            raise TimeoutError(f"timed out waiting until {description}:\n{status}") from error

    def wait_for_leader(self, condition: Callable[[NodeStatus], bool] = lambda _: True) -> NodeStatus:
        def find_leader() -> NodeStatus | None:
            return next((each for each in self.fetch_statuses().values() if each.is_serving and condition(each)), None)

        return self.wait_until(find_leader, "a leader serves and makes progress")

    def wait_for_commits(self, entry_count: int) -> None:
        target_index = self.wait_for_leader().commit_index + entry_count
        self.wait_for_leader(lambda leader: leader.commit_index >= target_index)

    def wait_until_recovered(self) -> int:
        """Waits until every running replica is verified, and every running node has the current commit index.

        Returns the leader's id.
        """
        commit_index = self.wait_for_leader().commit_index

        def is_recovered(status: NodeStatus) -> bool:
            is_trusted = status.is_verified or status.node_id in self.file.observer_ids
            return is_trusted and status.applied_index >= commit_index

        self.wait_until(
            lambda: sum(map(is_recovered, self.fetch_statuses().values())) == len(self.processes), "all nodes recover"
        )
        return self.wait_for_leader().node_id
