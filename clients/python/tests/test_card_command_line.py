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
from flatlog.card import AccountStatus, Flag, MessageId, decode_request, derive_id, encode_request, make_row_id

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


def load_bytes(config_path, content, *options, name="monday"):
    path = config_path.parent / "clearing.csv"
    path.write_bytes(content)
    return run_ledger(config_path, "load", path, *options, *([] if name is None else ["--batch-name", name]))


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
    # With other ids, an upgrade would book the file again.
    unnamed_report = json.loads(load_bytes(cluster.config_path, text.encode(), "--check", name=None).stdout)
    assert unnamed_report["batch_id"] == "201594556889174498871999920382750490624"
    report = json.loads(load_bytes(cluster.config_path, text.encode()).stdout)
    assert report == {
        "batch_id": "149876184182938865556726115659497340928",
        "row_count": 10, "currencies": [{"currency": 840, "row_count": 10, "amount": 386}],
        "earlier_row_count": 0, "applied_count": 10, "applied_sum": 386, "declined_count": 0, "declined_sum": 0,
        "declines": []}
    assert ledger.get_account(1).held == 0
    for content in (
        text.encode(), text.replace("\n", "\r\n").encode("utf-8-sig"), text.replace("\n", "\r").encode(),
        ('5" report for "ACME"\n' + text).encode(), ('"ACME" report of 2027,01\n' + text).encode(),
        text.rstrip().encode(), format_csv(ROWS, delimiter="\t").encode("utf-16"),
        ("sep=;\n" + format_csv(ROWS, delimiter=";", quoting=csv.QUOTE_ALL)).encode(),
        format_csv([["Clearing of Monday"], [], *[row[::-1] + [""] for row in ROWS], [""] * 8]).encode(),
        text.replace("hold_key", "Hold Key").replace("true", "TRUE").replace(",300,", ", 0300 ,").encode(),
    ):
        process = load_bytes(cluster.config_path, content)
        assert process.returncode == 0 and json.loads(process.stdout) == report | {"earlier_row_count": 10}, content
    reversed_text = format_csv([ROWS[0], *ROWS[:0:-1]])
    edited_rows = (ROWS[:-1], ROWS[:3], ROWS[:1], ROWS + ROWS[2:3], ROWS[:1] + ROWS[2:], [row[:-1] for row in ROWS])
    for content in (
        *(format_csv(rows).encode() for rows in edited_rows), reversed_text.encode(), text.encode("cp1252"),
        unicodedata.normalize("NFD", text).encode(), text.replace(",300,", ",301,").encode(),
        text.replace("Zoë", "Zoé").encode(), text.replace("order 7", '"order 7 "').encode(),
    ):
        for options in ([], ["--skip-check=earlier-load"]):
            process = load_bytes(cluster.config_path, content, *options)
            assert process.returncode == 1 and "belongs to a file with other content" in process.stderr, content
    for copy in (text, reversed_text, format_csv([[*row, "date"] for row in ROWS])):
        process = load_bytes(cluster.config_path, copy.encode(), "--ignore-column=date", name="tuesday")
        assert process.returncode == 1 and "was loaded before under another --batch-name" in process.stderr
    assert "a new load needs --batch-name" in load_bytes(cluster.config_path, text.encode(), name=None).stderr
    assert "the name is empty" in load_bytes(cluster.config_path, text.encode(), name="").stderr
    assert get_posted(ledger) == [-250, 286, -36]
    for options in (["--skip-check=earlier-load"], ["--skip-check=earlier-load"], []):
        assert load_bytes(cluster.config_path, text.encode(), *options, name="tuesday").returncode == 0
    assert get_posted(ledger) == [-500, 572, -72]
    with AuditSubscription(cluster.config_path, executable=EXECUTABLE) as subscription:
        assert next(event for event in subscription if event.request.user_data).request.user_data == ROWS[1][6].encode()


def test_copy_in_another_encoding_is_refused_under_another_name(open_ledger):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + ",reference\n1,2,5,840,Café\n"
    assert load_bytes(cluster.config_path, text.encode()).returncode == 0
    for content in (text.encode("cp1252"), unicodedata.normalize("NFD", text).encode()):
        assert "in another encoding" in load_bytes(cluster.config_path, content, name="tuesday").stderr
    assert get_posted(ledger) == [-5, 5, 0]
    other_text = text.replace("é", "è")
    assert load_bytes(cluster.config_path, other_text.encode(), name="tuesday").returncode == 0
    for options in (["--skip-check=earlier-load"], []):
        assert load_bytes(cluster.config_path, other_text.encode("cp1252"), *options, name="friday").returncode == 0
    assert get_posted(ledger) == [-15, 15, 0]


@pytest.mark.parametrize("reference", ["McDonald’s", "€ 5", "£5", "a\u00a0b"])
def test_legacy_copy_with_only_symbols_is_refused_under_another_name(open_ledger, reference):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + f",reference\n1,2,5,840,{reference}\n"
    assert load_bytes(cluster.config_path, text.encode()).returncode == 0
    assert "in another encoding" in load_bytes(cluster.config_path, text.encode("cp1252"), name="tuesday").stderr
    assert get_posted(ledger) == [-5, 5, 0]


@pytest.mark.parametrize("reference", ["Żabka Łódź", "Плата", "Café Łódź?"])
def test_copy_with_replaced_characters_is_refused_under_another_name(open_ledger, reference):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + f",reference\n1,2,5,840,{reference}\n"
    assert load_bytes(cluster.config_path, text.encode()).returncode == 0
    copy = text.encode("cp1252", errors="replace")
    assert "in another encoding" in load_bytes(cluster.config_path, copy, name="tuesday").stderr
    assert get_posted(ledger) == [-5, 5, 0]


@pytest.mark.parametrize(("encoding", "reference"), [("cp932", "セブン-イレブン 渋谷店"), ("gbk", "國際機場免稅店 T2"),
                                                     ("cp950", "ABC統一超商 台北店")])
def test_double_byte_copy_is_refused_under_another_name(open_ledger, encoding, reference):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + f",reference\n1,2,5,840,{reference}1\n"
    assert load_bytes(cluster.config_path, text.encode()).returncode == 0
    assert "in another encoding" in load_bytes(cluster.config_path, text.encode(encoding), name="tuesday").stderr
    assert get_posted(ledger) == [-5, 5, 0]
    other_text = text.replace("1\n", "2\n")
    assert load_bytes(cluster.config_path, other_text.encode(encoding), name="friday").returncode == 0
    assert get_posted(ledger) == [-10, 10, 0]


@pytest.mark.parametrize(("reference", "copied_reference"), [
    ("Łask Kraków", "ask Kraków".encode("cp1252")),
    *[(text, unicodedata.normalize("NFD", text).encode()) for text in ("セブン", "パン", "서울점")]])
def test_copy_with_omitted_or_decomposed_characters_is_refused(open_ledger, reference, copied_reference):
    cluster, ledger = open_ledger()
    prefix = (HEADER.strip() + ",reference\n1,2,5,840,").encode()
    assert load_bytes(cluster.config_path, prefix + reference.encode()).returncode == 0
    assert "in another encoding" in load_bytes(cluster.config_path, prefix + copied_reference, name="tuesday").stderr
    assert get_posted(ledger) == [-5, 5, 0]


def test_file_without_rows_binds_no_name(open_ledger):
    cluster, ledger = open_ledger()
    for text in (HEADER, HEADER + "1,2,5,840\n"):
        assert load_bytes(cluster.config_path, text.encode()).returncode == 0
    assert get_posted(ledger) == [-5, 5, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file does not name its legacy encoding")
def test_copy_in_another_legacy_encoding_is_not_booked_again(open_ledger):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + ",reference\n1,2,5,840,Café\n"
    load_bytes(cluster.config_path, text.encode("cp1252")).check_returncode()
    load_bytes(cluster.config_path, text.encode("cp850"), name="tuesday")
    assert get_posted(ledger) == [-5, 5, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy has no marked encoding, or has other digits")
@pytest.mark.parametrize("encoding", ["ascii", "gb18030"])
def test_copy_in_ascii_or_gb18030_is_not_booked_again(open_ledger, encoding):
    cluster, ledger = open_ledger()
    text = HEADER.strip() + ",reference\n1,2,5,840,Straße\n"
    load_bytes(cluster.config_path, text.encode()).check_returncode()
    load_bytes(cluster.config_path, text.encode(encoding, errors="ignore"), name="tuesday")
    assert get_posted(ledger) == [-5, 5, 0]


def test_concurrent_loads_book_one_file_for_a_name_and_one_name_for_a_file(open_ledger, tmp_path):
    cluster, ledger = open_ledger()
    loads = [*((f"1,2,{100 + number},840\n", "one") for number in range(4)),
             *(("3,2,7,840\n", f"name {number}") for number in range(4))]
    processes = []
    for number, (row, name) in enumerate(loads):
        (path := tmp_path / f"{number}.csv").write_text(HEADER + row)
        processes.append(subprocess.Popen([EXECUTABLE, "ledger", "load", path, "--config", cluster.config_path,
                                           "--batch-name", name]))
    exit_statuses = [process.wait(TIMEOUT_S) for process in processes]
    assert sorted(exit_statuses[:4]) == sorted(exit_statuses[4:]) == [0, 1, 1, 1]
    amount = 100 + exit_statuses.index(0)
    assert get_posted(ledger) == [-amount, amount + 7, -7]


@pytest.mark.parametrize("age_days, posted", [(399, 5), (401, 0)])
def test_file_is_refused_once_its_batch_may_have_expired(open_ledger, age_days, posted):
    """The second cluster gets only the name's claim, as if the first load had been `age_days` ago."""
    content, claim_id = (HEADER + "1,2,5,840\n").encode(), derive_id("clearing name:monday")
    cluster, ledger = open_ledger()
    assert load_bytes(cluster.config_path, content).returncode == 0
    claim = ledger.get_batch(claim_id)
    cluster, ledger = open_ledger()
    ledger.adjust(MessageId(make_row_id(claim_id, 1), int(time.time())), account_id=1, hold_id=claim_id, currency=840,
                  total=claim.applied_sum + claim.declined_sum - age_days, flags=Flag.BATCH)
    assert ("its batch has expired" in load_bytes(cluster.config_path, content).stderr) == (posted == 0)
    assert get_posted(ledger) == [-posted, posted, 0]


def test_quoted_hold_keys_are_exact(open_ledger):
    cluster, ledger = open_ledger()
    keys = ["TERM1   ", " TERM2", "2uieESQWhcZe+l8K4IKFdKs6"]
    for number, key in enumerate(keys, 1):
        assert ledger.hold(MessageId(number, int(time.time())), account_id=1, hold_id=derive_id(key), amount=40,
                           currency=840)
    rows = "".join(f' 1 ,"2 ",40,840, "{key}" ,1\n' for key in [*keys, "  "])
    assert load_bytes(cluster.config_path, (HEADER.strip() + ",hold_key,final\n" + rows).encode()).returncode == 0
    assert (ledger.get_account(1).posted, ledger.get_account(1).held) == (-160, 0)


def test_declines_are_reported_although_the_load_fails(open_ledger, tmp_path):
    cluster, ledger = open_ledger()
    (tmp_path / "clearing.csv").write_text(HEADER + "9,2,1,840\n" + "1,2,1,840\n" * 1_000_000)
    with subprocess.Popen([EXECUTABLE, "ledger", "load", tmp_path / "clearing.csv", "--config", cluster.config_path,
                           "--batch-name=monday", "--json"], stderr=subprocess.PIPE, text=True) as process:
        assert "row=2 result=unknown_account\n" in process.stderr
        process.kill()


def test_closed_standard_error_does_not_end_a_load(open_ledger, tmp_path):
    cluster, ledger = open_ledger()
    (tmp_path / "clearing.csv").write_text(HEADER + "1,2,5,840\n")
    for _ in range(2):  # The second run prints a notice.
        subprocess.run(["sh", "-c", '"$@" 2>&-', "sh", EXECUTABLE, "ledger", "load", tmp_path / "clearing.csv",
                        "--config", cluster.config_path, "--batch-name=monday"], check=True, timeout=TIMEOUT_S)
    assert get_posted(ledger) == [-5, 5, 0]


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
    (HEADER + "1,2,1,250,840\n", "row 2 has 5 cells, but the header has 4"),
    (HEADER.strip() + ",\n1,2,1,250,840\n", 'row 2: cell 5 has "840"'),
    ("account,counterparty,currency,amount,reference\n1,2,840,1,250,\n", "row 2 has 6 cells, but the header has 5"),
    ("title\r\n1,2,5.00,840\r\n" + HEADER, "row 2 looks like data, but is above the header in row 3"),
    ("4.11111E+15,9.00001E+15,1000,840\n" + HEADER, "row 1 looks like data"),
    ('"1";"2";"a\nb";"5";"840"\n' + HEADER, "row 1 looks like data"),
    ("hold_key," + HEADER + "a,1,2,5,840\n\n \nTERM1  ,1,2,5,840\n", 'row 5: hold_key="TERM1" has blanks around it'),
    ("hold_key," + HEADER + '"1,23457E+15",1,2,5,840\n', "was rounded by a spreadsheet"),
    (HEADER + "".join(f"4111111111110{number}0,2,5,840\n" for number in range(10, 16)),
     'row 2: account="4111111111110100" has only zeros after the 15th digit'),
    (HEADER + "1,2,-5,840\n", "row 2: amount"),
    (HEADER + "4.11111E+15,2,5,840\n", "row 2: account=\"4.11111E+15\" was rounded by a spreadsheet"),
    (HEADER + "1,2,5,USD\n", "row 2: currency"),
    (HEADER + "1,1,5,840\n", "row 2: counterparty"),
    (HEADER + "1,2,5\n", "row 2 has 3 cells"),
    (HEADER + "1,2,5,840\nTotal,,5,\n", "row 3: account"),
    (HEADER + '1,2,5,840\n1,2,"5,840\n', "row 3 has a misplaced or unclosed quote"),
    (HEADER.strip() + ',reference\n1,2,5,840,"Bob\n1,2,6,840,TV 55"\n', "row 2 has other rows inside its cell 5"),
    ('account;counterparty;reference;amount;currency\r1;2;"a;5;840\r1;2;b";6;840\r', "rows inside its cell 3"),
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


def test_reference_may_have_line_breaks_or_many_numbers(tmp_path):
    run_flatlog("init", "--directory", tmp_path, "--base-port=0")
    references = ["12, Main Street, Floor 3\nSpringfield, IL, 62701", "1,2,3,4,5,6", "1\n2\n3\n4"]
    text = HEADER.strip() + ",reference\n" + "".join(f'1,2,5,840,"{reference}"\n' for reference in references)
    assert json.loads(load_bytes(tmp_path / "cluster.toml", text.encode(), "--check").stdout)["row_count"] == 3


@pytest.mark.parametrize(("reference", "is_ambiguous"), [("1001, 1002, 1003\n1004, 1005, 1006", False),
                                                         ("Invoices:\n1001, 1002, 1003, 1004, 1005", True)])
def test_reference_may_list_numbers_on_several_lines(tmp_path, reference, is_ambiguous):
    run_flatlog("init", "--directory", tmp_path, "--base-port=0")
    content = (HEADER.strip() + f',reference\n1,2,5,840,"{reference}"\n').encode()
    process = load_bytes(tmp_path / "cluster.toml", content, "--check")
    if is_ambiguous:
        assert "--skip-check joined-rows" in process.stderr
        process = load_bytes(tmp_path / "cluster.toml", content, "--check", "--skip-check=joined-rows")
    assert json.loads(process.stdout)["row_count"] == 1


def test_long_numbers_that_end_in_zeros_are_accepted_with_evidence(tmp_path):
    run_flatlog("init", "--directory", tmp_path, "--base-port=0")
    rows = [f"4111111111110{number}0,2,5,840\n" for number in range(10, 16)]
    for content, options in ((rows[:5] * 9, []), (rows, ["--skip-check=rounding"]),
                             (rows * 20_000 + ["4111111111110001,2,5,840\n"], [])):
        process = load_bytes(tmp_path / "cluster.toml", (HEADER + "".join(content)).encode(), "--check", *options)
        assert json.loads(process.stdout)["row_count"] == len(content)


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
               "--ignore-column=date", "--batch-name=monday"]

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
                           "--timeout-ms=3000", "--batch-name=monday"],
                          stderr=subprocess.PIPE, text=True) as process:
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


def test_batch_id_with_low_bits_is_refused():
    with pytest.raises(ValueError, match="low 32 bits"):
        make_row_id(derive_id("file") + 1, 1)


def test_set_account_that_skips_a_version_requires_the_version_that_it_read(open_ledger):
    cluster, ledger = open_ledger()
    process = run_ledger(cluster.config_path, "set-account", "--account=1", "--status=frozen", "--version=5")
    index = int(json.loads(process.stdout)["index"])
    with AuditSubscription(cluster.config_path, index, index, executable=EXECUTABLE) as subscription:
        (event,) = subscription
    assert (event.request.version, event.request.credit_limit, event.request.expected_next_version) == (5, 1000, 2)
    change = event.request._replace(version=6, status=AccountStatus.ACTIVE)
    assert decode_request(encode_request(change)) == change
    assert ledger.execute_command(change).code.name == "STALE_VERSION"
