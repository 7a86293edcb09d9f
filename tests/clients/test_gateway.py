"""The example gateway, through kill -9 of itself and of the leader."""

import random
import subprocess
import time

import pytest
from local_cluster import TIMEOUT_S, run_flatlog
from scripted_node import build_notice, parse_request, serve_node

from flatlog import Client, Ledger, load_config
from flatlog.protocol import RequestType

ACCOUNT_IDS = range(1, 21)
EMPTY_ACCOUNT_ID = 99
OPENING_BALANCE = 10**9
PAYMENT_COUNT = 20_000
RECORD_BYTES = 64


@pytest.fixture(scope="module", params=["cpp", "java"])
def gateway_command(request, installation, tmp_path_factory):
    example_directory = installation.prefix / "share/doc/flatlog/examples/gateway"
    if request.param == "cpp":
        return installation.build_cmake(example_directory, tmp_path_factory.mktemp("cpp"))
    return installation.build_java(example_directory / "Gateway.java", tmp_path_factory.mktemp("java"))


def read_balances(cluster):
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        results = {account_id: Ledger(client).get_balance(account_id) for account_id in ACCOUNT_IDS}
    return {account_id: (result.available, result.held) for account_id, result in results.items()}


def compute_balances(payments):
    charges = {account_id: sum(amount for payer_id, amount in payments if payer_id == account_id)
               for account_id in ACCOUNT_IDS}
    return {account_id: (OPENING_BALANCE - charge, 0) for account_id, charge in charges.items()}


def wait_for_records(process, journal_path, record_count):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not journal_path.exists() or journal_path.stat().st_size < record_count * RECORD_BYTES:
        assert process.poll() in (None, 0) and time.monotonic() < deadline_s
        time.sleep(0.0005)


def test_each_payment_is_charged_once(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster(max_holds=131072, segment_size_mib=8)
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        for account_id in ACCOUNT_IDS:
            Ledger(client).deposit(account_id, OPENING_BALANCE)
    generator = random.Random(1)
    payments = [(generator.choice([*ACCOUNT_IDS, EMPTY_ACCOUNT_ID]), generator.randrange(1, 1000))
                for _ in range(PAYMENT_COUNT)]
    payments_text = "".join(f"{account_id} {amount}\r\n" for account_id, amount in payments)
    (tmp_path / "payments").write_text(payments_text, encoding="utf-8-sig")
    journal_path = tmp_path / "journal"
    command = [*gateway_command, cluster.config_path, tmp_path / "payments", journal_path]

    for record_count in (2000, 5000, 8000, 11000):
        leader_id = cluster.wait_for_leader()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                if record_count == 8000:
                    wait_for_records(process, journal_path, 6500)
                    cluster.kill_replica(leader_id)
                wait_for_records(process, journal_path, record_count)
            finally:
                process.kill()

    outcomes = subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines()
    assert outcomes == [
        f"{account_id} {amount} {'declined unknown_account' if account_id == EMPTY_ACCOUNT_ID else 'charged ok'}"
        for account_id, amount in payments
    ]
    assert read_balances(cluster) == compute_balances(payments)

    # The worst crash: every id is durable, and no outcome is.
    records = journal_path.read_bytes()
    journal_path.write_bytes(b"".join(records[offset:offset + 32] + bytes(32)
                                      for offset in range(0, len(records), RECORD_BYTES)))
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines() == outcomes
    assert read_balances(cluster) == compute_balances(payments)

    (tmp_path / "other_payments").write_text(f"{payments[0][0]} {payments[0][1]}\n1 1000\n")
    process = subprocess.run([*gateway_command, cluster.config_path, tmp_path / "other_payments", journal_path],
                             capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (process.returncode, process.stdout) == (1, "")
    assert "payment 2 differs from the journal's" in process.stderr

    # Without its ids, the gateway charges again, and the balances show it.
    journal_path.unlink()
    subprocess.run(command, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S, check=True)
    assert read_balances(cluster) == compute_balances(2 * payments)


def test_line_without_a_newline_is_not_charged(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster()
    command = [*gateway_command, cluster.config_path, tmp_path / "payments", tmp_path / "journal"]
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        Ledger(client).deposit(2, 10_000)
        (tmp_path / "payments").write_text("2 100\n2 30")
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (process.returncode, process.stdout) == (1, "2 100 charged ok\n")
        assert "the last line has no newline" in process.stderr
        (tmp_path / "payments").write_text("2 100\n2 3000\n")
        subprocess.run(command, timeout=TIMEOUT_S, check=True)
        assert Ledger(client).get_balance(2).available == 6900


def test_line_without_a_newline_gets_the_outcome_in_the_journal(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster()
    command = [*gateway_command, cluster.config_path, tmp_path / "payments", tmp_path / "journal"]
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        Ledger(client).deposit(2, 10_000)
        for text in ("2 100\n2 30\n", "2 100\n2 30"):
            (tmp_path / "payments").write_text(text)
            output = subprocess.check_output(command, text=True, timeout=TIMEOUT_S)
            assert output == "2 100 charged ok\n2 30 charged ok\n"
        assert Ledger(client).get_balance(2).available == 9870


def test_closed_standard_output_leaves_the_journal_intact(gateway_command, start_cluster, tmp_path):
    command = [*gateway_command, start_cluster().config_path, tmp_path / "payments", tmp_path / "journal"]
    (tmp_path / "payments").write_text("2 100\n")
    assert subprocess.run(["sh", "-c", '"$@" >&-', "sh", *command], timeout=TIMEOUT_S).returncode == 1
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_S) == "2 100 declined unknown_account\n"


def test_start_error_at_a_full_session_table_names_the_limit(gateway_command, start_cluster, tmp_path):
    cluster = start_cluster(max_sessions=1)
    (tmp_path / "payments").write_text("2 100\n")
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        Ledger(client).deposit(2, 1)
        with subprocess.Popen([*gateway_command, cluster.config_path, tmp_path / "payments", tmp_path / "journal"],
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

    (tmp_path / "payments").write_text("2 100\n")
    with serve_node(answer_frame) as node:
        run_flatlog("init", "--directory", tmp_path / "cluster", "--replicas=1", f"--base-port={node.port}")
        config_path = tmp_path / "cluster/cluster.toml"
        assert list(load_config(config_path).replicas) == [node]
        result = subprocess.run([*gateway_command, config_path, tmp_path / "payments", tmp_path / "journal"],
                                capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert "has not granted a session" in result.stderr and "max_sessions" not in result.stderr
