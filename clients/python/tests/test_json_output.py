"""The command line's output, as readers with doubles and with non-blocking pipes see it."""

import contextlib
import json
import os
import select
import subprocess

import pytest
from local_cluster import EXECUTABLE, TIMEOUT_S, run_flatlog

from flatlog import Client, Ledger
from flatlog.audit import Account, list_ledger
from flatlog.ledger import generate_id


def parse_exact_integer(text):
    assert abs(int(text)) < 2**53, f"a double may not hold {text}"
    return int(text)


def parse_lines(text):
    return [json.loads(line, parse_int=parse_exact_integer) for line in text.splitlines()]


def test_integers_are_numbers_only_while_a_double_holds_them(start_cluster, tmp_path):
    cluster, account_id, hold_id = start_cluster(), 2**64 - 1, generate_id()
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = Ledger(client)
        ledger.deposit(account_id, 2**53, deposit_id=7)
        index = ledger.hold(account_id, hold_id, 1).log_index

    def run_json(*arguments):
        return parse_lines(cluster.run(*arguments, "--json"))

    deposit, hold = run_json("tail", "--results", "--from=1", f"--to={index}")
    assert (deposit["id"], deposit["account"], deposit["available"]) == ("7", str(account_id), str(2**53))
    assert (hold["hold_id"], hold["available"], hold["index"]) == (str(hold_id), 2**53 - 1, index)
    assert run_json("ledger", "list")[1]["hold_id"] == str(hold_id)
    assert run_json("ledger", "get-hold", "--hold-id", hold_id)[0]["account"] == str(account_id)
    assert int(run_json("status")[0]["replicas"][0]["log_time"]["time_ns"]) > 2**53
    assert next(list_ledger(cluster.config_path, executable=EXECUTABLE)) == Account(account_id, 2**53 - 1, 1)
    assert isinstance(parse_lines(run_flatlog("ledger", "generate-id", "--json"))[0]["id"], str)
    parse_lines(run_flatlog("init", "--directory", tmp_path, "--json"))
    cluster.kill_nodes()
    assert run_json("inspect", "--replica=1") and run_json("inspect", "--replica=1", "--dump")


@pytest.mark.parametrize("arguments, stream, expected_text, expected_status", [
    (["ledger", "generate-id", "--json"], "stdout", b'{"id":', 0),
    (["--help"], "stdout", b"Subcommands", 0),
    (["ledger", "release", "--hold-id=0", "--config=cluster.toml"], "stderr", b"--hold-id 0 is not valid", 1),
])
def test_command_waits_for_a_full_non_blocking_pipe(arguments, stream, expected_text, expected_status):
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, bytes(select.PIPE_BUF))
    with open(read_end, "rb") as output, subprocess.Popen([EXECUTABLE, *arguments], **{stream: write_end}) as process:
        os.close(write_end)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(0.3)
        assert expected_text in output.read()
    assert process.returncode == expected_status
