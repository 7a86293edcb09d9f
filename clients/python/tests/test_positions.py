"""A saved position tells a rolled-back log from the one that was read."""

import json
import shutil
import subprocess

import pytest
from local_cluster import EXECUTABLE, TIMEOUT_S

from flatlog import ChecksumError, Client, Ledger, Subscription
from flatlog.audit import AuditSubscription, list_ledger


def send_deposits(cluster, count):
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        return [Ledger(client).deposit(1, 1).log_index for _ in range(count)]


def run_reader(*arguments):
    return subprocess.run([EXECUTABLE, *map(str, arguments), "--json"], capture_output=True, text=True)


def test_command_line_readers_refuse_a_rolled_back_log(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.config_path.parent
    cluster.kill_nodes()
    shutil.copytree(directory, tmp_path / "copy")
    cluster.reboot_nodes()

    def get_readers(archive_name, last_index):
        cluster.run("archive", "--directory", tmp_path / archive_name, "--to", last_index)
        sources = (["tail", "--config", cluster.config_path], ["read-archive", "--directory", tmp_path / archive_name])
        return [[*source, *option, "--to", last_index] for source in sources for option in ([], ["--results"])]

    indexes = send_deposits(cluster, 10)
    line = json.loads(cluster.run("tail", "--from", indexes[4], "--to", indexes[4]))
    position = ["--from", line["index"] + 1, "--previous-checksum", line["checksum"]]
    for reader in get_readers("old", indexes[-1]):
        assert [json.loads(text)["index"] for text in run_reader(*reader, *position).stdout.splitlines()] == indexes[5:]

    cluster.kill_nodes()
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", directory)
    cluster.reboot_nodes()
    for reader in get_readers("new", send_deposits(cluster, 30)[-1]):
        process = run_reader(*reader, *position)
        assert process.returncode != 0 and process.stdout == "" and "rolled back" in process.stderr


@pytest.mark.parametrize("options", [[], ["--results"]])
def test_tail_verifies_a_position_at_the_end_of_the_log(start_cluster, options):
    cluster = start_cluster()
    send_deposits(cluster, 1)
    index = json.loads(cluster.run("ledger", "list").splitlines()[-1])["index"]
    process = run_reader("tail", "--config", cluster.config_path, "--from", index + 1, "--to", index + 1,
                         "--previous-checksum", "0123456789abcdef", *options)
    assert (process.returncode, json.loads(process.stderr)["error"]) == (5, "log_conflict")


def test_audit_continues_a_listing_and_its_own_position(start_cluster):
    cluster = start_cluster()
    indexes = send_deposits(cluster, 3)
    *_, total = list_ledger(cluster.config_path, indexes[0], executable=EXECUTABLE)

    # The leader's own entries may lie between two deposits, and have no event.
    def read_deposit(first_index, deposit_index, previous_checksum):
        with AuditSubscription(cluster.config_path, first_index, deposit_index, executable=EXECUTABLE,
                               previous_checksum=previous_checksum) as subscription:
            assert [event.log_index for event in subscription.read_events()] == [deposit_index]
            return subscription.next_index, subscription.previous_checksum

    next_index, checksum = read_deposit(total.log_index + 1, indexes[1], total.checksum)
    read_deposit(next_index, indexes[2], checksum)
    with pytest.raises(ChecksumError):
        read_deposit(next_index, indexes[2], checksum ^ 1)


def test_position_has_its_checksum_in_the_middle_of_a_batch(start_cluster):
    cluster = start_cluster()
    indexes = send_deposits(cluster, 5)
    with Subscription(cluster.config_path, 1, indexes[-1]) as subscription:
        command = next(subscription)
        assert (subscription.next_index, subscription.previous_checksum) == (indexes[1], command.checksum)
