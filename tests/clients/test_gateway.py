"""The example gateway, through kill -9 of itself and of the leader."""

import random
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_S, run_flatlog
from scripted_node import RequestType, build_notice, parse_request, serve_node

from flatlog import CardLedger, Client, Ledger, load_config
from flatlog.card import MessageId, derive_id

ACCOUNT_IDS = range(1, 21)
MERCHANT_ID = 50
UNKNOWN_ID = 99
PAYMENT_COUNT = 20_000


@pytest.fixture(scope="module", params=["cpp", "java"])
def gateway_command(request, installation, tmp_path_factory):
    example_directory = installation.prefix / "share/doc/flatlog/examples/gateway"
    if request.param == "cpp":
        return installation.build_cmake(example_directory, tmp_path_factory.mktemp("cpp"))
    return installation.build_java(example_directory / "Gateway.java", tmp_path_factory.mktemp("java"))


def open_accounts(ledger):
    for account_id in ACCOUNT_IDS:
        assert ledger.set_account(account_id, version=1, currency=840, credit_limit=10**9)
    assert ledger.set_account(MERCHANT_ID, version=1, currency=840)


def write_payments(path, payments, prefix="p"):
    now_s = int(time.time())
    path.write_text("".join(f"{prefix}{index} {now_s} {account_id} {merchant_id} {amount} 840\r\n"
                            for index, (account_id, merchant_id, amount) in enumerate(payments)), encoding="utf-8-sig")


def test_each_payment_is_charged_once(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster(max_card_records=131072, segment_size_mib=8)
    generator = random.Random(1)
    payments = [(generator.choice([*ACCOUNT_IDS, UNKNOWN_ID]), generator.choice([MERCHANT_ID] * 20 + [UNKNOWN_ID + 1]),
                 generator.randrange(1, 1000)) for _ in range(PAYMENT_COUNT)]
    charges = [(account_id, amount) for account_id, merchant_id, amount in payments
               if account_id != UNKNOWN_ID and merchant_id == MERCHANT_ID]
    total = sum(amount for _, amount in charges)
    command = [*gateway_command, cluster.config_path, tmp_path / "payments"]
    write_payments(tmp_path / "payments", payments)
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = CardLedger(client)
        open_accounts(ledger)

        def wait_for_revenue(process, revenue):
            deadline_s = time.monotonic() + TIMEOUT_S
            while ledger.get_account(MERCHANT_ID).posted < revenue:
                assert process.poll() in (None, 0) and time.monotonic() < deadline_s

        def expect_charges(count):
            for account_id in ACCOUNT_IDS:
                account = ledger.get_account(account_id)
                charged = sum(amount for payer_id, amount in charges if payer_id == account_id)
                assert (account.posted, account.held) == (-count * charged, 0)

        for percentage in (10, 25, 40, 55):
            leader_id = cluster.wait_until_recovered()
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
                try:
                    if percentage == 40:
                        wait_for_revenue(process, total // 3)
                        cluster.stop_nodes([leader_id])
                    wait_for_revenue(process, total * percentage // 100)
                finally:
                    process.kill()

        with subprocess.Popen(command, stdout=subprocess.DEVNULL):  # Another gateway with the same payments.
            outcomes = subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines()
        assert outcomes == [
            f"p{index} {'declined unknown_account' if max(payment[:2]) >= UNKNOWN_ID else 'charged ok'}"
            for index, payment in enumerate(payments)
        ]
        expect_charges(1)

        # With other keys they are other payments, and the balances show it.
        write_payments(tmp_path / "payments", payments, prefix="q")
        subprocess.run(command, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S, check=True)
        expect_charges(2)


def test_ids_are_those_of_the_guide_and_a_partial_line_is_not_sent(gateway_command, start_cluster, tmp_path):
    cluster, now_s = start_cluster(), int(time.time())
    command = [*gateway_command, cluster.config_path, tmp_path / "payments"]
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = CardLedger(client)
        open_accounts(ledger)
        text = f"a {now_s} 2 {MERCHANT_ID} 100 840\nold 1 2 {MERCHANT_ID} 5 840\nb {now_s} 2 {MERCHANT_ID} 3000 840\n"
        (tmp_path / "payments").write_text(text[:-2])
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (process.returncode, process.stdout) == (1, "a charged ok\nold unknown id_too_old\n")
        assert "the last line has no newline" in process.stderr
        (tmp_path / "payments").write_text(text)
        subprocess.run(command, timeout=TIMEOUT_S, check=True)
        assert ledger.get_account(2).posted == -3100
        assert all(ledger.get_outcome(MessageId(derive_id(key), now_s)) for key in ("card_hold a", "post a"))
        assert subprocess.run(["sh", "-c", '"$@" > /dev/full', "sh", *command], timeout=TIMEOUT_S).returncode == 1


@pytest.fixture
def run_gateway(gateway_command, start_cluster, tmp_path):
    """Returns a function that returns the exit status, the output and the total that account 2 has paid."""
    cluster, now_s = start_cluster(), int(time.time())
    command = [*gateway_command, cluster.config_path, tmp_path / "payments"]
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = CardLedger(client)
        open_accounts(ledger)

        def run_with_payments(text, redirection=""):
            (tmp_path / "payments").write_text(text.replace("TIME", str(now_s)))
            process = subprocess.run(["sh", "-c", f'"$@" {redirection}', "sh", *command], stdout=subprocess.PIPE,
                                     text=True, timeout=TIMEOUT_S)
            account = ledger.get_account(2)
            assert account.held == 0
            return process.returncode, process.stdout, -account.posted

        yield run_with_payments


def test_changed_payment_under_the_same_key_is_an_error(run_gateway):
    assert run_gateway("a TIME 2 50 100 840\n") == (0, "a charged ok\n", 100)
    for fields in ("2 50 101 840", "3 50 100 840", "2 3 100 840"):
        assert run_gateway(f"a TIME {fields}\nb TIME 2 50 7 840\n") == (
            1, "a conflict id_conflict\nb charged ok\n", 107)
    assert run_gateway("a TIME 2 50 100 840\n") == (0, "a charged ok\n", 107)


def test_earlier_of_two_conflicting_lines_is_charged(run_gateway):
    text = "".join(f"p{index} TIME 2 {merchant_id} 1 840\n" for index in range(50) for merchant_id in (50, 3))
    expected = "".join(f"p{index} charged ok\np{index} conflict id_conflict\n" for index in range(50))
    assert run_gateway(text) == (1, expected, 50)


def test_hold_of_a_killed_run_binds_the_merchant_and_is_released_when_too_old(gateway_command, start_cluster, tmp_path):
    cluster, now_s = start_cluster(), int(time.time())
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        ledger = CardLedger(client)
        open_accounts(ledger)
        for key, account_id, time_s in (("a", 2, now_s), ("old", 3, 1)):
            assert ledger.hold(MessageId(derive_id(f"card_hold {key}"), now_s), account_id=account_id, amount=100,
                               hold_id=derive_id(f"{key} {time_s} {MERCHANT_ID}"), currency=840)
        (tmp_path / "payments").write_text(f"a {now_s} 2 4 100 840\nold 1 3 {MERCHANT_ID} 100 840\n")
        process = subprocess.run([*gateway_command, cluster.config_path, tmp_path / "payments"], capture_output=True,
                                 text=True, timeout=TIMEOUT_S)
        assert process.stdout == "a conflict id_conflict\nold unknown id_too_old\n"
        assert (ledger.get_account(2).held, ledger.get_account(3).held) == (100, 0)


def test_line_without_a_newline_gets_its_earlier_outcome(run_gateway):
    text = "a TIME 2 50 100 840\nb TIME 2 50 30 840\n"
    for partial_text in (text[:-1], text[:-5]):
        assert run_gateway(partial_text) == (1, "a charged ok\n", 100)
    for complete_text in (text, text[:-1]):
        assert run_gateway(complete_text) == (0, "a charged ok\nb charged ok\n", 130)
    assert run_gateway(text[:-2]) == (1, "a charged ok\nb conflict id_conflict\n", 130)


def test_closed_standard_output_is_an_error_and_the_next_run_has_the_outcome(run_gateway):
    assert run_gateway("a TIME 2 50 100 840\n", ">&-") == (1, "", 100)
    assert run_gateway("a TIME 2 50 100 840\n") == (0, "a charged ok\n", 100)


def test_start_error_at_a_full_session_table_names_the_limit(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster(max_sessions=1)
    write_payments(tmp_path / "payments", [(2, MERCHANT_ID, 100)])
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        Ledger(client).deposit(2, 1)
        with subprocess.Popen([*gateway_command, cluster.config_path, tmp_path / "payments"],
                              stderr=subprocess.PIPE, text=True) as process:
            # The deposits keep the session connected through a leader change, so that it is not evicted.
            while process.poll() is None:
                Ledger(client).deposit(2, 1)
                time.sleep(0.05)
            assert process.returncode == 1
            assert "max_sessions" in process.stderr.read()


def test_start_error_after_an_unanswered_registration_names_no_session_limit(gateway_command, tmp_path):
    def answer_frame(frame):
        request = parse_request(frame)
        return build_notice(request, leader_id=1, members=[node]) if request.type == RequestType.WATCH_LEADER else b""

    write_payments(tmp_path / "payments", [(2, MERCHANT_ID, 100)])
    with serve_node(answer_frame) as node:
        run_flatlog("init", "--directory", tmp_path / "cluster", "--replicas=1", f"--base-port={node.port}")
        config_path = tmp_path / "cluster/cluster.toml"
        assert list(load_config(config_path).replicas) == [node]
        result = subprocess.run([*gateway_command, config_path, tmp_path / "payments"],
                                capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert "has not granted a session" in result.stderr and "max_sessions" not in result.stderr
