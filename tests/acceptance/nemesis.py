"""Runs a new five-voter cluster on this host and injects faults, within the bound of docs/reference/guarantees.md.

It needs a load, such as recorder.py. After each fault the cluster must recover and commit again, and no node may
exit by itself. It prints each fault, then "done", and stops the cluster at the end of its standard input.
"""

import argparse
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from local_cluster import TIMEOUT_S, LocalCluster


class Nemesis:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.spare_ids = [each for each in cluster.file.replica_ids if each not in cluster.voter_ids]
        self.revoked_names: list[str] = []
        self.faults: dict[str, Callable[[], None]] = {
            "kill_minority": self.kill_minority,
            "kill_all": self.kill_all,
            "terminate": lambda: cluster.stop_nodes(self.choose_voters(1), signal.SIGTERM),
            "outlast_retention": self.outlast_retention,
            "pause": self.pause_voters,
            "partition": partial(self.inject_fault, "--partition"),
            "isolate_paused_leader": self.isolate_paused_leader,
            "lossy_network": partial(self.inject_fault, "--network-loss-ppm=50000", "--network-delay-us=5000"),
            "slow_disk": partial(self.inject_fault, "--disk-delay-us=700000"),
            "disk_error": self.fail_disk,
            "wipe": partial(self.damage_minority, self.wipe_disk),
            "corrupt_segments": partial(self.damage_minority, partial(self.corrupt_files, "segment-*")),
            "corrupt_snapshots": partial(self.damage_minority, partial(self.corrupt_files, "snapshot-*")),
            "corrupt_metadata": partial(self.damage_minority, partial(self.corrupt_files, "metadata")),
            "roll_back": partial(self.roll_back_minority, removes_marker=False),
            "roll_back_and_reboot": partial(self.roll_back_minority, removes_marker=True),
            "reboot": self.reboot_voters,
            "reboot_all_with_old_and_empty_disk": self.reboot_all_with_old_and_empty_disk,
            "forget_in_stale_majority": self.forget_in_stale_majority,
            "transfer": lambda: cluster.retry_admin_command("transfer-leadership"),
            "replace_member": self.replace_member,
            "fail_new_leader": self.fail_new_leader,
            "kill_during_catch_up": self.kill_during_catch_up,
            "drain": self.restart_drained_voters,
            "replace": self.run_replace_command,
            "revoke": self.revoke_certificate,
        }
        if any(node.get("site") == "west" for node in cluster.file.nodes.values()):
            # A replacement would use up a replica of that site.
            del self.faults["replace"], self.faults["replace_member"]
            self.faults["switch_site"] = self.switch_site
        if "site" in cluster.file.nodes[1]:
            self.faults["lose_site"] = self.lose_site
        if cluster.file.values.get("handover_timeout_us"):
            self.faults["force_handovers"] = self.force_handovers

    def run_fault(self, name: str) -> None:
        self.faults[name]()
        self.cluster.start_stopped_nodes()
        # A process restart is within the fault bound at any time, so it also interrupts recoveries.
        if self.random.random() < 0.3:
            time.sleep(self.random.uniform(0, 0.3))
            self.cluster.stop_nodes(self.random.sample(sorted(self.cluster.processes), 2))
            self.cluster.start_stopped_nodes()
        self.cluster.wait_until_recovered()
        self.cluster.wait_for_commits(100)
        for name in self.revoked_names:
            self.cluster.wait_until(partial(self.is_rejected_everywhere, name), f"every node rejects {name}")

    def upgrade_nodes(self, executable: Path) -> None:
        """Restarts one node at a time with `executable`. At each step, a node of each version leads."""
        self.cluster.executable = executable
        node_ids = self.random.sample(sorted(self.cluster.processes), len(self.cluster.processes))
        for upgraded_count, node_id in enumerate(node_ids, 1):
            self.cluster.stop_nodes([node_id], signal.SIGTERM)
            self.cluster.wait_for_commits(self.random.choice((100, 5000)))
            self.cluster.start_stopped_nodes()
            self.cluster.wait_until_recovered()
            for same_version_ids in (node_ids[:upgraded_count], node_ids[upgraded_count:]):
                for leader_id in [each for each in same_version_ids if each in self.cluster.voter_ids][-1:]:
                    self.cluster.retry_admin_command("transfer-leadership", f"--replica={leader_id}")
                    self.cluster.wait_for_commits(500)

    def compare_checksums(self) -> bool:
        """Returns False if a node reported none. A difference raises, because a retry could hide a torn view."""
        result = self.cluster.run_command("admin", "checksum")
        if "checksums differ" in result.stderr:
            raise RuntimeError(result.stdout + result.stderr)
        return result.returncode == 0

    def choose_voters(self, count: int) -> list[int]:
        """Returns `count` voters. The first is the leader in most cases."""
        leader_id = self.cluster.wait_for_leader().node_id
        node_ids = self.random.sample(self.cluster.voter_ids, len(self.cluster.voter_ids))
        if self.random.random() < 0.6:
            node_ids.sort(key=lambda node_id: node_id != leader_id)
        return node_ids[:count]

    def sleep_through_election(self) -> None:
        time.sleep(self.random.uniform(0.05, 1.0))

    def remove_markers(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            self.cluster.file.get_marker_path(node_id).unlink()

    def wipe_disk(self, node_id: int) -> None:
        shutil.rmtree(self.cluster.file.get_data_directory(node_id))

    def corrupt_files(self, pattern: str, node_id: int) -> None:
        """Deletes, truncates or changes some bytes of some of the files that match `pattern`."""
        paths = sorted(self.cluster.file.get_data_directory(node_id).glob(pattern))
        for path in self.random.sample(paths, self.random.randint(1, len(paths))):
            content = bytearray(path.read_bytes())
            method = self.random.choices(("delete", "truncate", "change"), weights=(1, 1, 8))[0]
            if method == "delete":
                path.unlink()
            elif method == "truncate":
                path.write_bytes(content[: self.random.randint(0, len(content))])
            elif content:
                for _ in range(self.random.choice((1, 10, 200))):
                    content[self.random.randrange(len(content))] ^= self.random.randint(1, 255)
                path.write_bytes(content)

    def copy_disk(self, node_id: int) -> Callable[[], None]:
        """Copies a running node's data directory. Returns a function that restores the copy."""
        directory = self.cluster.file.get_data_directory(node_id)
        self.cluster.send_signal([node_id], signal.SIGSTOP)
        copy = Path(shutil.copytree(directory, directory.with_suffix(".copy")))
        self.cluster.send_signal([node_id], signal.SIGCONT)

        def restore_copy() -> None:
            # The directory itself stays, as on a disk that rolls back. A replica would recognize a new one as a copy.
            for path in directory.iterdir():
                path.unlink()
            for path in copy.iterdir():
                path.rename(directory / path.name)
            copy.rmdir()

        return restore_copy

    def set_faults(self, node_ids: list[int], *options: str) -> None:
        for node_id in node_ids:
            self.cluster.retry_admin_command("inject-fault", f"--replica={node_id}", *options)

    def kill_minority(self) -> None:
        self.cluster.stop_nodes(self.choose_voters(2))
        self.cluster.wait_for_commits(100)

    def kill_all(self) -> None:
        """Any three voters must then serve without the other two."""
        node_ids = self.choose_voters(5)
        self.cluster.stop_nodes(list(self.cluster.processes))
        self.cluster.start_nodes(node_ids[2:])
        self.cluster.wait_for_commits(100)

    def outlast_retention(self) -> None:
        """Stops a voter and the observers until they need a snapshot."""
        self.cluster.stop_nodes(self.choose_voters(1) + self.cluster.file.observer_ids)
        commit_index = self.cluster.wait_for_leader().commit_index
        self.cluster.wait_for_leader(lambda leader: leader.first_retained_index > commit_index + 200)

    def pause_voters(self) -> None:
        node_ids = self.choose_voters(self.random.randint(1, 3))
        self.cluster.send_signal(node_ids, signal.SIGSTOP)
        self.sleep_through_election()
        self.cluster.send_signal(node_ids, signal.SIGCONT)

    def isolate_paused_leader(self) -> None:
        """The leader resumes with queued queries, and cannot learn that it was replaced."""
        node_ids = [self.cluster.wait_for_leader().node_id]
        self.set_faults(node_ids, "--partition")
        self.cluster.send_signal(node_ids, signal.SIGSTOP)
        self.cluster.wait_for_commits(100)
        self.cluster.send_signal(node_ids, signal.SIGCONT)
        self.sleep_through_election()
        self.set_faults(node_ids)

    def lose_site(self) -> None:
        """Cuts off, freezes or kills the voters of one site. Afterwards, a voter of the highest priority must lead."""
        nodes = self.cluster.file.nodes
        site = nodes[self.choose_voters(1)[0]].get("site")
        node_ids = [each for each in self.cluster.voter_ids if nodes[each].get("site") == site]
        method = self.random.choice(("partition", "pause", "kill"))
        if method == "partition":
            self.set_faults(node_ids, "--partition")
        elif method == "pause":
            self.cluster.send_signal(node_ids, signal.SIGSTOP)
        else:
            self.cluster.stop_nodes(node_ids)
        self.sleep_through_election()
        if len(node_ids) < 3:
            self.cluster.wait_for_commits(100)
        self.cluster.send_signal(self.cluster.processes, signal.SIGCONT)
        self.cluster.start_stopped_nodes()
        self.set_faults(node_ids)
        priorities = {each: nodes[each].get("leader_priority", 1) for each in self.cluster.voter_ids}
        self.cluster.wait_for_leader(lambda leader: priorities.get(leader.node_id) == max(priorities.values()))

    def force_handovers(self) -> None:
        """Pauses each leader for about the handover timeout, so that it resumes during its successor's election."""
        timeout_s = self.cluster.file.values["handover_timeout_us"] / 1e6
        for _ in range(8):
            node_ids = [self.cluster.wait_for_leader().node_id]
            self.cluster.send_signal(node_ids, signal.SIGSTOP)
            time.sleep(timeout_s * self.random.choice((self.random.uniform(0.8, 2), 10)))
            self.cluster.send_signal(node_ids, signal.SIGCONT)
            self.cluster.wait_for_commits(100)

    def fail_new_leader(self) -> None:
        """Slow disks delay a new leader's first commit. It fails while the requests that it accepted wait for that."""
        old_leader = self.cluster.wait_for_leader()
        self.set_faults(self.cluster.voter_ids, f"--disk-delay-us={self.random.choice((20_000, 40_000, 150_000))}")
        self.cluster.stop_nodes([old_leader.node_id], self.random.choice((signal.SIGKILL, signal.SIGTERM)))

        def find_new_leaders() -> list[int]:
            return [each.node_id for each in self.cluster.fetch_statuses().values() if each.is_leader]

        node_ids = self.cluster.wait_until(find_new_leaders, "a new leader is elected", poll_interval_s=0)[:1]
        time.sleep(self.random.uniform(0, 0.02))
        if self.random.random() < 0.5:
            self.cluster.stop_nodes(node_ids)
        else:
            self.cluster.send_signal(node_ids, signal.SIGSTOP)
            self.sleep_through_election()
            self.cluster.send_signal(node_ids, signal.SIGCONT)
        self.set_faults([each for each in self.cluster.voter_ids if each in self.cluster.processes])

    def kill_during_catch_up(self) -> None:
        """Two followers write a backlog in parts while the majority depends on them. They or all voters then crash."""
        leader_id = self.cluster.wait_for_leader().node_id
        follower_ids = [each for each in self.choose_voters(5) if each != leader_id][:4]
        lagging_ids, current_ids = follower_ids[:2], follower_ids[2:]
        self.cluster.send_signal(lagging_ids, signal.SIGSTOP)
        time.sleep(self.random.uniform(0.02, 0.3))
        self.cluster.send_signal(current_ids, signal.SIGSTOP)
        self.cluster.send_signal(lagging_ids, signal.SIGCONT)
        time.sleep(self.random.uniform(0, 0.005))
        node_ids = self.random.choice((lagging_ids, [*follower_ids, leader_id]))
        self.cluster.stop_nodes(node_ids)
        self.cluster.send_signal(self.cluster.processes, signal.SIGCONT)
        if self.random.random() < 0.5:
            self.remove_markers(node_ids)

    def inject_fault(self, *options: str) -> None:
        node_ids = self.choose_voters(self.random.randint(1, 3))
        self.set_faults(node_ids, *options)
        self.sleep_through_election()
        if len(node_ids) < 3:
            self.cluster.wait_for_commits(100)
        self.set_faults(node_ids)

    def fail_disk(self) -> None:
        (node_id,) = self.choose_voters(1)
        # The node may exit before it replies, so the command's status says nothing.
        options = (f"--replica={node_id}", "--disk-error=EIO", "--timeout-ms=3000")
        self.cluster.run_command("admin", "inject-fault", *options)
        exit_status = self.cluster.processes[node_id].wait(TIMEOUT_S)
        del self.cluster.processes[node_id]
        if exit_status != 1:
            raise RuntimeError(f"node_id={node_id} exited with status {exit_status} after a write error, expected 1")

    def damage_minority(self, damage_disk: Callable[[int], None]) -> None:
        node_ids = self.choose_voters(self.random.randint(1, 2))
        self.cluster.stop_nodes(node_ids)
        for node_id in node_ids:
            damage_disk(node_id)
        self.remove_markers(node_ids[: self.random.randint(0, len(node_ids))])

    def roll_back_minority(self, removes_marker: bool) -> None:
        node_ids = self.choose_voters(2)
        restore_functions = [self.copy_disk(node_id) for node_id in node_ids]
        self.cluster.wait_for_commits(self.random.randint(1, 1000))
        self.cluster.stop_nodes(node_ids)
        for restore_copy in restore_functions:
            restore_copy()
        if removes_marker:
            self.remove_markers(node_ids)

    def reboot_voters(self) -> None:
        node_ids = self.choose_voters(self.random.choice((1, 3, 5)))
        self.cluster.stop_nodes(node_ids)
        self.remove_markers(node_ids)
        if len(node_ids) == 5:
            self.cluster.start_nodes(node_ids[1:])
            self.cluster.wait_for_commits(100)

    def reboot_all_with_old_and_empty_disk(self) -> None:
        node_ids = self.choose_voters(5)
        restore_copy = self.copy_disk(node_ids[0])
        self.cluster.wait_for_commits(200)
        self.cluster.stop_nodes(node_ids)
        restore_copy()
        self.wipe_disk(node_ids[1])
        self.remove_markers(node_ids)

    def forget_in_stale_majority(self) -> None:
        """Commits on three voters only. One of them forgets that, and meets the other two. Plain Raft loses data."""
        node_ids = self.choose_voters(5)
        current_ids, forgetful_id, stale_ids = node_ids[:3], node_ids[2], node_ids[3:]
        restore_copy = self.copy_disk(forgetful_id)
        self.set_faults(stale_ids, "--partition")
        self.cluster.wait_for_commits(200)
        self.cluster.stop_nodes(current_ids)
        restore_copy()
        if self.random.random() < 0.3:
            self.wipe_disk(forgetful_id)
        if self.random.random() < 0.7:
            self.remove_markers([forgetful_id])
        self.cluster.start_nodes([forgetful_id])
        self.set_faults(stale_ids)
        time.sleep(self.cluster.file.values["recovery_timeout_ms"] / 1000 + 1)

    def replace_member(self) -> None:
        """Follows the runbook, while the configuration has an unused replica."""
        if not self.spare_ids:
            return
        (old_id,), new_id = self.choose_voters(1), self.spare_ids.pop(0)
        self.cluster.retry_admin_command("add-learner", f"--replica={new_id}")
        self.cluster.start_nodes([new_id])
        self.cluster.wait_until_recovered()
        self.cluster.retry_admin_command("promote", f"--replica={new_id}")
        self.cluster.retry_admin_command("remove", f"--replica={old_id}")
        self.cluster.voter_ids = sorted({*self.cluster.voter_ids, new_id} - {old_id})
        self.sleep_through_election()
        self.cluster.stop_nodes([old_id])

    def resume_admin_command(self, *arguments: str) -> None:
        """Kills the command at a random time, and sometimes a voter too. Then repeats it until it succeeds."""
        command = [str(self.cluster.executable), "admin", *arguments, f"--config={self.cluster.file.path}"]
        node_ids = self.choose_voters(self.random.randint(0, 1))
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            time.sleep(self.random.uniform(0, 0.5))
            process.kill()
        self.cluster.stop_nodes(node_ids)
        self.cluster.start_nodes(node_ids)
        self.cluster.retry_admin_command(*arguments, "--timeout-ms=20000")

    def restart_drained_voters(self) -> None:
        """Two drains must pass and a third must not. The other voters then serve alone."""
        *node_ids, third_id = self.choose_voters(3)
        for node_id in node_ids:
            self.resume_admin_command("drain", f"--replica={node_id}")
        if self.cluster.run_command("admin", "drain", f"--replica={third_id}").returncode == 0:
            raise RuntimeError(f"node_id={third_id} was drained beside {node_ids}")
        self.cluster.stop_nodes(node_ids, signal.SIGTERM)
        self.cluster.wait_for_commits(100)
        self.cluster.start_nodes(node_ids)
        self.cluster.retry_admin_command("wait-healthy", "--timeout-ms=20000")
        for node_id in node_ids:
            self.cluster.retry_admin_command("undrain", f"--replica={node_id}")

    def exchange_voters(self, old_ids: list[int], new_ids: list[int], *arguments: str) -> None:
        self.spare_ids = [each for each in self.spare_ids if each not in new_ids]
        self.cluster.start_nodes(new_ids)
        self.resume_admin_command(*arguments)
        self.cluster.voter_ids = sorted({*self.cluster.voter_ids, *new_ids} - {*old_ids})
        self.cluster.stop_nodes(old_ids)

    def run_replace_command(self) -> None:
        if self.spare_ids:
            old_ids, new_ids = self.choose_voters(1), self.spare_ids[:1]
            self.exchange_voters(old_ids, new_ids, "replace", f"--replica={old_ids[0]}", f"--with={new_ids[0]}")

    def switch_site(self) -> None:
        """Moves the voters of the site east to the spare replicas, once."""
        old_ids, new_ids = ([each for each in node_ids if self.cluster.file.nodes[each].get("site") == site]
                            for node_ids, site in ((self.cluster.voter_ids, "east"), (self.spare_ids, "west")))
        if old_ids:
            self.exchange_voters(old_ids, new_ids, "switch-site", "--from=east", "--to=west")

    def is_rejected_everywhere(self, certificate_name: str) -> bool:
        output = self.cluster.run_command("status", "--json", f"--certificate={certificate_name}").stdout
        return '"reachable":true' not in output and "is revoked" in output

    def revoke_certificate(self) -> None:
        """Needs TLS. A voter that is stopped meanwhile must enforce the revocation once it has recovered."""
        if not self.cluster.file.values["tls"]:
            return
        name = f"gateway-{len(self.revoked_names)}"
        self.cluster.retry_admin_command("issue-certificate", f"--name={name}")
        if self.is_rejected_everywhere(name):
            raise RuntimeError(f"certificate {name} is rejected before its revocation")
        self.cluster.stop_nodes(self.choose_voters(1))
        self.cluster.retry_admin_command("revoke", f"--name={name}")
        self.revoked_names.append(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, required=True, help="the flatlog executable")
    parser.add_argument("--previous-executable", type=Path, help="starts with this one, and upgrades before the faults")
    parser.add_argument("--config", type=Path, required=True, help="a cluster.toml with fault_injection = true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault-count", type=int, default=27, help="every 27 faults include each kind once")
    parser.add_argument("--fault", action="append", help="inject only this kind; may be repeated")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with LocalCluster(arguments.previous_executable or arguments.executable, arguments.config) as cluster:
        nemesis = Nemesis(cluster, arguments.seed)
        cluster.wait_for_commits(500)
        cluster.wait_until_recovered()
        if arguments.previous_executable:
            nemesis.upgrade_nodes(arguments.executable)
        kinds = arguments.fault or list(nemesis.faults)
        names: list[str] = []
        for _ in range(arguments.fault_count):
            names = names or nemesis.random.sample(kinds, len(kinds))
            print(time.strftime("%H:%M:%S", time.gmtime()), names[-1], flush=True)
            nemesis.run_fault(names.pop())
        cluster.wait_until(nemesis.compare_checksums, "all nodes report their state checksum")
        cluster.wait_until(lambda: cluster.run_command("stalls").returncode == 0, "the replicas report their stalls")
        print("done", flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    main()
