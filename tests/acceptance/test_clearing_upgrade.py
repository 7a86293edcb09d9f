"""Files that the loader of 0.4.0 has booked. scripts/test_upgrade.sh sets FLATLOG_PREVIOUS_EXECUTABLE to it."""

import json
import os
import subprocess

import pytest

from local_cluster import EXECUTABLE, TIMEOUT_S
from small_cluster import start_cluster  # noqa: F401

PREVIOUS_EXECUTABLE = os.environ.get("FLATLOG_PREVIOUS_EXECUTABLE", "")

pytestmark = pytest.mark.skipif(not PREVIOUS_EXECUTABLE, reason="FLATLOG_PREVIOUS_EXECUTABLE is not set")


@pytest.fixture
def cluster(start_cluster):  # noqa: F811
    cluster = start_cluster(segment_size_mib=8)
    for account_id in (1, 2):
        cluster.run("ledger", "set-account", f"--account={account_id}", "--currency=840")
    return cluster


def make_command(cluster, executable, amounts, *options):
    path = cluster.config_path.parent / "clearing.csv"
    path.write_text("account,counterparty,amount,currency,hold_key,reference\n" +
                    "".join(f'1,2,{amount},840,"key {amount} "," Zoë"\n' for amount in amounts))
    return [executable, "ledger", "load", path, "--config", cluster.config_path, "--json", *options]


def load_rows(*arguments):
    return subprocess.run(make_command(*arguments), capture_output=True, text=True, timeout=TIMEOUT_S)


def get_credit(cluster):
    return json.loads(cluster.run("ledger", "get-account", "--account=2", "--json"))["posted"]


@pytest.mark.parametrize("options", [[], ["--batch-name=monday"]])
def test_interrupted_load_is_continued_and_not_booked_again(cluster, options):
    amounts = range(1, 50_001)
    with subprocess.Popen(make_command(cluster, PREVIOUS_EXECUTABLE, amounts, *options)) as process:
        cluster.wait_until(lambda: get_credit(cluster) > 0, "a row is booked")
        process.kill()
    for _ in range(2):
        assert json.loads(load_rows(cluster, EXECUTABLE, amounts, *options).stdout)["earlier_row_count"] > 0
    assert "was loaded before" in load_rows(cluster, EXECUTABLE, amounts, "--batch-name=other").stderr
    assert get_credit(cluster) == sum(amounts)


def test_file_that_was_loaded_without_a_name_is_refused_with_one(cluster):
    assert load_rows(cluster, PREVIOUS_EXECUTABLE, range(10)).returncode == 0
    for amounts in (range(10), range(9), reversed(range(10))):
        assert "was loaded before" in load_rows(cluster, EXECUTABLE, amounts, "--batch-name=monday").stderr
    assert "only in the first 8" in load_rows(cluster, EXECUTABLE, range(20), "--batch-name=tuesday").stderr
    assert get_credit(cluster) == sum(range(10))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.4.0 recorded no content apart from the batch name")
def test_file_that_was_loaded_with_a_name_is_not_booked_again_under_another(cluster):
    load_rows(cluster, PREVIOUS_EXECUTABLE, range(10), "--batch-name=monday").check_returncode()
    load_rows(cluster, EXECUTABLE, range(10), "--batch-name=tuesday")
    assert get_credit(cluster) == sum(range(10))


def test_name_of_two_files_continues_both_and_accepts_no_third(cluster):
    for amounts in (range(10), [100]):
        assert load_rows(cluster, PREVIOUS_EXECUTABLE, amounts, "--batch-name=retry").returncode == 0
    options = ["--batch-name=retry", "--skip-check=earlier-load"]
    assert "other content" in load_rows(cluster, EXECUTABLE, range(9), *options).stderr
    for amounts in (range(10), [100]):
        assert load_rows(cluster, EXECUTABLE, amounts, "--batch-name=retry").returncode == 0
    assert "other content" in load_rows(cluster, EXECUTABLE, [7], *options).stderr
    assert get_credit(cluster) == sum(range(10)) + 100
