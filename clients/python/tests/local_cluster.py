"""A small cluster of `flatlog serve` processes on free loopback ports."""

import json
import os
import subprocess
import time
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
EXECUTABLE = os.environ.get("FLATLOG_EXECUTABLE", REPOSITORY_ROOT / "build/release/flatlog")
TIMEOUT_S = 60

SETTINGS = {
    "thread_mode": "compact",
    "allow_volatile_storage": "true",
    "ring_size_mib": 2,
    "queue_size_kib": 256,
    "segment_size_mib": 1,
    "segment_count": 8,
    "max_write_kib": 256,
    "max_connections": 128,
    "max_subscribers": 16,
    "max_sessions": 64,
    "max_window_slots": 16384,
    "heartbeat_interval_ms": 20,
    "election_timeout_ms": 300,
    "disk_stall_timeout_ms": 30000,
}
LEDGER_SETTINGS = {"max_accounts": 4096, "max_holds": 4096, "max_early_releases": 64}


def wait_until(get_value):
    """Returns the first true value of `get_value()`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline_s, f"the condition was not met in {TIMEOUT_S} s"
        time.sleep(0.02)
    return value


def run_flatlog(*arguments, check=True):
    return subprocess.run([EXECUTABLE, *map(str, arguments)], check=check, stdout=subprocess.PIPE, text=True).stdout


class LocalCluster:
    replica_ids = (1, 2, 3)

    def __init__(self, directory, settings):
        self.config_path = directory / "cluster.toml"
        self.processes = {}
        defaults = SETTINGS if "state_machine" in settings else SETTINGS | LEDGER_SETTINGS
        overrides = [f"--set={key}={value}" for key, value in (defaults | settings).items()]
        run_flatlog("init", "--directory", directory, "--replicas=3", "--base-port=0",
                    f"--set=marker_directory={directory}", *overrides)

    def start(self):
        for replica_id in self.replica_ids:
            self.run("format", "--replica", replica_id)
        for replica_id in self.replica_ids:
            self.start_replica(replica_id)
        self.wait_for_leader()

    def start_after_reboot(self):
        for path in self.config_path.parent.glob("*.marker"):
            path.unlink()
        for replica_id in self.replica_ids:
            self.start_replica(replica_id)
        self.wait_for_leader()

    def stop(self):
        for replica_id in list(self.processes):
            self.kill_replica(replica_id)

    def run(self, *arguments, check=True):
        return run_flatlog(*arguments, "--config", self.config_path, check=check)

    def start_replica(self, replica_id):
        command = [EXECUTABLE, "serve", "--config", self.config_path, "--replica", str(replica_id)]
        self.processes[replica_id] = subprocess.Popen(command)

    def kill_replica(self, replica_id):
        process = self.processes.pop(replica_id)
        process.kill()
        process.wait()

    def get_status(self):
        return json.loads(self.run("status", "--json", check=False))

    def wait_for_leader(self):
        """Returns the leader's id, once all running replicas are verified."""
        def get_leader_id():
            status = self.get_status()
            running_replicas = [replica for replica in status["replicas"] if replica["id"] in self.processes]
            return all(replica["verified"] for replica in running_replicas) and status["leader_id"]

        return wait_until(get_leader_id)
