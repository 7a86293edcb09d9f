"""`flatlog ledger load`, and the defaults of the card subcommands."""

import csv
import io
import json
import random
import re
import subprocess
import time
import unicodedata

import pytest
from local_cluster import EXECUTABLE, TIMEOUT_S, run_flatlog, wait_until

from flatlog import CardLedger, Client
from flatlog.audit import AuditSubscription
from flatlog.card import AccountStatus, MessageId, derive_id

HEADER = "account,counterparty,amount,currency\n"
ROWS = [["account", "counterparty", "amount", "currency", "hold_key", "final", "reference"],
        ["1", "2", "300", "840", "order 7", "true", 'Café "Zoë", 1\n2'],
        ["2", "1", "50", "840", "", "", ""],
        *[["3", "2", str(amount), "840", "", "false", f"r{amount}"] for amount in range(1, 9)]]


def format_csv(rows, **options):
    output = io.StringIO()
    csv.writer(output, **{"lineterminator": "\n", **options}).writerows(rows)
    return output.getvalue()


def run_ledger(config_path, *arguments):
    return subprocess.run([EXECUTABLE, "ledger", *map(str, arguments), "--config", config_path, "--json"],
                          capture_output=True, text=True, timeout=TIMEOUT_S)


def load_bytes(config_path, content, *options):
    path = config_path.parent / "clearing.csv"
    path.write_bytes(content)
    return run_ledger(config_path, "load", path, *options)


@pytest.fixture
def open_ledger(start_cluster):
    clients = []

    def open_accounts(**settings):
        cluster = start_cluster(**settings)
        clients.append(Client(cluster.config_path, timeout_s=TIMEOUT_S))
        ledger = CardLedger(clients[-1])
        for account_id in (1, 2, 3):
            assert ledger.set_account(account_id, version=1, currency=840, credit_limit=1000)
        return cluster, ledger

    yield open_accounts
    for client in clients:
        client.close()


def get_posted(ledger):
    return [ledger.get_account(account_id).posted for account_id in (1, 2, 3)]


def test_copies_of_a_file_are_booked_once(open_ledger):
    cluster, ledger = open_ledger()
    assert ledger.hold(MessageId(1, int(time.time())), account_id=1, hold_id=derive_id("order 7"), amount=400,
                       currency=840)
    text = format_csv(ROWS)
    report = json.loads(load_bytes(cluster.config_path, text.encode()).stdout)
    assert report == {
        "batch_id": "201594556889174498871999920382750490624",  # With another id, an upgrade would book it again.
        "row_count": 10, "currencies": [{"currency": 840, "row_count": 10, "amount": 386}],
        "earlier_row_count": 0, "applied_count": 10, "applied_sum": 386, "declined_count": 0, "declined_sum": 0,
        "declines": []}
    assert ledger.get_account(1).held == 0
    for content in (
        text.encode(), text.replace("\n", "\r\n").encode("utf-8-sig"), text.replace("\n", "\r").encode("cp1252"),
        unicodedata.normalize("NFD", text).encode(),
        text.rstrip().encode(), format_csv(ROWS, delimiter="\t").encode("utf-16"),
        ("sep=;\n" + format_csv(ROWS, delimiter=";", quoting=csv.QUOTE_ALL)).encode(),
        format_csv([["Clearing of Monday"], [], *[row[::-1] + [""] for row in ROWS], [""] * 8]).encode(),
        text.replace("hold_key", "Hold Key").replace("true", "TRUE").replace(",300,", ", 0300 ,").encode(),
    ):
        process = load_bytes(cluster.config_path, content)
        assert process.returncode == 0 and json.loads(process.stdout) == report | {"earlier_row_count": 10}, content
    for rows in ([ROWS[0], *ROWS[:0:-1]], ROWS[:-1], ROWS + ROWS[2:3], [row[:-1] for row in ROWS]):
        process = load_bytes(cluster.config_path, format_csv(rows).encode())
        assert process.returncode == 1 and "was loaded before" in process.stderr
    assert get_posted(ledger) == [-250, 286, -36]
    for _ in range(2):
        assert load_bytes(cluster.config_path, text.encode(), "--batch-name=tuesday").returncode == 0
    assert get_posted(ledger) == [-500, 572, -72]
    with AuditSubscription(cluster.config_path, executable=EXECUTABLE) as subscription:
        assert next(event for event in subscription if event.request.user_data).request.user_data == ROWS[1][6].encode()


def test_declined_rows_are_named_and_the_others_are_applied(open_ledger):
    cluster, ledger = open_ledger()
    content = (HEADER + "9,2,5,840\n\n1,2,7,840\n1,2,11,978\n").encode()
    process = load_bytes(cluster.config_path, content)
    assert json.loads(process.stdout)["declines"] == [{"row": 2, "result": "unknown_account"},
                                                      {"row": 5, "result": "currency_mismatch"}]
    for process in (process, load_bytes(cluster.config_path, content)):
        assert process.returncode == 1 and "declined 2 of 3 rows" in process.stderr
    assert get_posted(ledger) == [-7, 7, 0]


@pytest.mark.parametrize("text, message", [
    (HEADER + "1,2,5,840\r\n\r\n1,2,12.50,840\n", 'row 4: amount="12.50" is not a whole number of minor units'),
    (HEADER + "1,2,1,250,840\n", 'row 2: cell 5 has "840"'),
    (HEADER + "1,2,-5,840\n", "row 2: amount"),
    (HEADER + "4.11111E+15,2,5,840\n", "row 2: account=\"4.11111E+15\" was rounded by a spreadsheet"),
    (HEADER + "1,2,5,USD\n", "row 2: currency"),
    (HEADER + "1,1,5,840\n", "row 2: counterparty"),
    (HEADER + "1,2,5\n", "row 2 has 3 cells"),
    (HEADER + "1,2,5,840\nTotal,,5,\n", "row 3: account"),
    (HEADER + '1,2,5,840\n1,2,"5,840\n', "row 3 has a misplaced or unclosed quote"),
    (HEADER + 3 * f"1,2,{2**63 - 1},840\n", "row 4: amount"),
    ("hold_id," + HEADER + f"{123456789012345 * 10**23},1,2,5,840\n", "row 2: hold_id"),
    ("type," + HEADER + "refund,1,2,5,840\n", 'row 1 has the unknown column "type"'),
    ("amount," + HEADER, 'row 1 has the column "amount" twice'),
    ("account,amount\n1,5\n", "row 1 lacks the column counterparty"),
    ("1,2,5,840\n", "no header row"),
    ("", "no header row"),
])
def test_invalid_file_is_refused_without_a_cluster(tmp_path, text, message):
    run_flatlog("init", "--directory", tmp_path, "--base-port=0")
    process = load_bytes(tmp_path / "cluster.toml", text.encode())
    assert process.returncode == 1 and message in process.stderr and "nothing was booked" in process.stderr


def test_rows_keep_their_numbers_and_order_across_blocks(tmp_path):
    """The file is read in blocks of 1 MiB, and nearly every line break is inside quotes."""
    run_flatlog("init", "--directory", tmp_path, "--base-port=0")
    rows = [["reference", "account", "counterparty", "amount", "currency"]]
    rows += [['"\n' * (amount % 100), 1, 2, amount, 840] for amount in range(30_000)]
    reports = set()
    for line_ending in ("\n", "\r\n", "\r"):
        text = format_csv(rows, lineterminator=line_ending)
        reports.add(load_bytes(tmp_path / "cluster.toml", text.encode(), "--check").stdout)
        invalid_text = text.replace(",20000,", ",x,").replace(",29000,", ",y,")
        assert 'row 20002: amount="x"' in load_bytes(tmp_path / "cluster.toml", invalid_text.encode(), "--check").stderr
    assert [json.loads(report)["row_count"] for report in reports] == [30_000]


def test_load_resumes_through_kills_of_itself_and_the_leader(open_ledger, tmp_path):
    cluster, ledger = open_ledger(segment_size_mib=8)
    amounts = random.Random(1).choices(range(1, 1000), k=100_000)
    text = "date," + HEADER + "".join(f"2027-01-09,1,2,{amount},840\n" for amount in amounts)
    (tmp_path / "clearing.csv").write_text(text, encoding="utf-16")
    command = [EXECUTABLE, "ledger", "load", tmp_path / "clearing.csv", "--config", cluster.config_path, "--json",
               "--ignore-column=date"]

    def wait_for_percentage(percentage):
        deadline_s = time.monotonic() + TIMEOUT_S
        while ledger.get_account(2).posted < sum(amounts) * percentage // 100:
            assert time.monotonic() < deadline_s

    with subprocess.Popen(command) as process:
        wait_for_percentage(10)
        process.kill()
    leader_id = cluster.wait_until_recovered()
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(2)]
    wait_for_percentage(40)
    cluster.stop_nodes([leader_id])
    for process in processes:
        report = json.loads(process.communicate(timeout=TIMEOUT_S)[0])
        assert process.returncode == 0 and report["earlier_row_count"] > 0
        assert (report["applied_count"], report["applied_sum"]) == (len(amounts), sum(amounts))
    assert get_posted(ledger) == [-sum(amounts), sum(amounts), 0]


def test_load_fails_once_the_cluster_stops_answering(open_ledger, tmp_path):
    cluster, ledger = open_ledger()
    (tmp_path / "clearing.csv").write_text(HEADER + "1,2,1,840\n" * 1_000_000)
    with subprocess.Popen([EXECUTABLE, "ledger", "load", tmp_path / "clearing.csv", "--config", cluster.config_path,
                           "--timeout-ms=3000"], stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: process.poll() is not None or ledger.get_account(2).posted)
        cluster.kill_nodes()
        assert "the same command continues it" in process.communicate(timeout=TIMEOUT_S)[1] and process.returncode == 1


def test_set_account_keeps_the_settings_without_an_option(open_ledger):
    cluster, ledger = open_ledger()
    for is_repeat in (False, True):
        process = run_ledger(cluster.config_path, "set-account", "--account=1", "--status=frozen")
        assert json.loads(process.stdout)["is_repeat"] == is_repeat
    account = ledger.get_account(1)
    assert (account.status, account.version, account.credit_limit) == (AccountStatus.FROZEN, 2, 1000)
    assert "pass --currency" in run_ledger(cluster.config_path, "set-account", "--account=4").stderr


def test_message_without_an_id_prints_the_options_of_a_safe_retry(open_ledger):
    cluster, ledger = open_ledger()
    post = [cluster.config_path, "post", "--account=1", "--counterparty=2", "--amount=5", "--currency=840"]
    retry_options = re.search("--id .*", run_ledger(*post).stderr)[0].split()
    process = run_ledger(*post, *retry_options)
    assert process.returncode == 0 and json.loads(process.stdout)["is_repeat"]
    for options in (["--key=a"], ["--key=", "--origin-time=1"], ["--reverse"]):
        process = run_ledger(*post, *options)
        assert process.returncode != 0 and not process.stdout
    assert get_posted(ledger) == [-5, 5, 0]
    assert int(run_flatlog("ledger", "derive-id", "--key=abc")) == derive_id("abc")
    cluster.run("ledger", "deposit", "--account=3", "--amount=9")
    total = json.loads(cluster.run("ledger", "list").splitlines()[-1])
    assert total["currencies"] == [{"currency": 840, "posted": 9, "external": -9}]
