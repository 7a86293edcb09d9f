"""Runs tests/vectors/card_scenarios.json through each language and the command line, on a real cluster.

A driver program reads the fields of a Step from each line, and prints `invalid`, `permission_denied` or the fields of
the result, in the order of the Python client's result types.
"""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import NamedTuple

import pytest
from local_cluster import EXECUTABLE, REPOSITORY_ROOT, TIMEOUT_S

from flatlog import CardLedger, Client, Ledger, RefusedError, card
from flatlog.audit import AuditSubscription, CommandEvent, ExpiryEvent, list_ledger
from flatlog.card import AccountStatus, Flag, MessageId, Operation
from flatlog.ledger import Code

VECTORS = json.loads((REPOSITORY_ROOT / "tests/vectors/card_scenarios.json").read_text())
DRIVER_SOURCES = {
    "c": "tests/clients/card_driver.c",
    "java": "clients/java/tests/CardDriver.java",
    "go": "clients/go/flatlog/internal/carddriver/main.go",
}
PERMISSION_DENIED = "permission_denied"
RESULT_TYPES = {Operation.GET_ACCOUNT: card.AccountResult, Operation.GET_HOLD: card.HoldResult,
                Operation.GET_OUTCOME: card.OutcomeResult, Operation.GET_BATCH: card.BatchResult}


class Step(NamedTuple):
    """The key `-` stands for the id 0."""

    key: str = "-"
    hold_key: str = "-"
    operation: int = 0
    flags: int = 0
    row: int = 0
    origin_time_s: int = 0
    account_id: int = 0
    counterparty_id: int = 0
    amount: int = 0
    currency: int = 0
    timeout_s: int = 0
    version: int = 0
    credit_limit: int = 0
    status: int = 0

    def make_request(self):
        message_id, hold_id = (0 if key == "-" else card.derive_id(key) for key in self[:2])
        fields = {name: getattr(self, name) for name in self._fields[5:]}
        message_id = card.make_row_id(message_id, self.row) if self.row else message_id
        return card.Request(Operation(self.operation), message_id,
                            hold_id=hold_id, flags=Flag(self.flags), **fields)

    def make_result(self, values):
        result_type = RESULT_TYPES.get(self.operation, card.Result)
        return result_type._make([*values, 0][:len(result_type._fields)])


class ProgramDriver:
    def __init__(self, process):
        self._process, self._lock = process, threading.Lock()

    def execute_step(self, step):
        with self._lock:
            print(*step[:2], *map(int, step[2:]), file=self._process.stdin, flush=True)
            words = self._process.stdout.readline().split()
        if words == [PERMISSION_DENIED]:
            return PERMISSION_DENIED
        return None if words == ["invalid"] else step.make_result(map(json.loads, words))


class PythonDriver:
    def __init__(self, client):
        self._ledger = CardLedger(client)

    def execute_step(self, step):
        try:
            return self._execute_request(step)
        except RefusedError as error:
            return error.completion.reason.name.lower()

    def _execute_request(self, step):
        request, ledger = step.make_request(), self._ledger
        try:
            assert card.decode_request(card.encode_request(request)) == request
        except ValueError:
            return None
        message = MessageId(request.id, request.origin_time_s)

        def select_fields(*names):
            return {name: getattr(request, name) for name in ("account_id", "currency", *names)}

        return {
            Operation.SET_ACCOUNT: lambda: ledger.set_account(**select_fields("version", "credit_limit", "status")),
            Operation.HOLD: lambda: ledger.hold(message, **select_fields("hold_id", "amount", "flags", "timeout_s")),
            Operation.ADJUST: lambda: ledger.adjust(message, total=request.amount, **select_fields("hold_id", "flags")),
            Operation.POST: lambda: ledger.post(message,
                                                **select_fields("counterparty_id", "hold_id", "amount", "flags")),
            Operation.GET_ACCOUNT: lambda: ledger.get_account(request.account_id),
            Operation.GET_HOLD: lambda: ledger.get_hold(request.account_id, request.hold_id),
            Operation.GET_OUTCOME: lambda: ledger.get_outcome(message),
            Operation.GET_BATCH: lambda: ledger.get_batch(request.id),
        }[request.operation]()


class CommandLineDriver:
    """Rows of a batch go through `row_driver`, because the command line sends them only from files."""

    def __init__(self, config_path, row_driver):
        self._config_path, self._row_driver = config_path, row_driver

    def execute_step(self, step):
        if step.row:
            return self._row_driver.execute_step(step)
        operation = Operation(step.operation)
        options = {"key": step.key, "hold-key": step.hold_key, "origin-time": step.origin_time_s,
                   "account": step.account_id, "counterparty": step.counterparty_id, "currency": step.currency,
                   "hold-timeout-s": step.timeout_s, "version": step.version}
        options = {name: value for name, value in options.items() if value not in (0, "-")}
        if operation == Operation.SET_ACCOUNT:
            options |= {"credit-limit": step.credit_limit, "status": AccountStatus(step.status).name.lower()}
        elif operation <= Operation.POST:
            options["total" if operation == Operation.ADJUST else "amount"] = step.amount
        process = subprocess.run(
            [EXECUTABLE, "ledger", operation.name.lower().replace("_", "-").replace("hold", "card-hold"), "--json",
             f"--config={self._config_path}", f"--timeout-ms={TIMEOUT_S * 1000}",
             *(f"--{name}={value}" for name, value in options.items()),
             *(f"--{flag.name.lower()}" for flag in Flag(step.flags))], capture_output=True, text=True)
        if not process.stdout:
            return None
        report = json.loads(process.stdout)
        if report.get("reason") == PERMISSION_DENIED:
            assert process.returncode == 1 and "lacks the role" in process.stderr
            return PERMISSION_DENIED
        assert (process.returncode == 0) == (report["result"] == "ok")
        report |= {"code": Code[report["result"].upper()], "outcome_code": Code[report.get("outcome", "ok").upper()],
                   "status": AccountStatus[report.get("account_status", "active").upper()],
                   "has_balances": "posted" in report}
        return step.make_result(report.get(name, 0) for name in RESULT_TYPES.get(operation, card.Result)._fields)


class ScenarioRun:
    """Each has its own accounts and ids. `results` maps each recorded original's index to its request and result."""

    def __init__(self, driver, reference, name, account_offset, results):
        self._driver, self._reference, self._name = driver, reference, name
        self._account_offset, self._results = account_offset, results
        self._origin_times_s = {}

    def run_scenario(self, scenario):
        for fields in VECTORS["setup"] + scenario["steps"]:
            if fields["operation"] == "wait":
                time.sleep(fields["scaled_duration_s"])
                continue
            step = self._make_step(fields)
            result = self._driver.execute_step(step)
            assert (Code(result.code).name.lower(), result.is_repeat, result.applied_amount) == (
                fields["code"], fields["is_repeat"], fields["applied_amount"]), (self._name, fields)
            if result.original_index:
                self._results.setdefault(result.original_index, (step.make_request(), result[:-1]))
        account, acquirer = (self._compare_query(Operation.GET_ACCOUNT, account_id=self._account_offset + number)
                             for number in (1, 2))
        assert {name: getattr(account, name) for name in scenario["expected"]} == scenario["expected"], self._name
        assert account.posted + acquirer.posted == 1000
        self._compare_query(Operation.GET_BATCH, key=self._get_key("F"))
        if not has_wait(scenario):  # Otherwise a deadline may pass between the two queries.
            self._compare_query(Operation.GET_HOLD, hold_key=self._get_key("H"), account_id=self._account_offset + 1)
            if "a" in self._origin_times_s:
                self._compare_query(Operation.GET_OUTCOME, key=self._get_key("a"),
                                    origin_time_s=self._origin_times_s["a"])

    def _compare_query(self, operation, **fields):
        step = Step(operation=operation, **fields)
        result = self._driver.execute_step(step)
        assert tuple(result) == tuple(self._reference.execute_step(step)), (self._name, step)
        return result

    def _get_key(self, name):
        return f"{self._name}/{name}" if name else "-"

    def _make_step(self, fields):
        message = fields.get("message")
        return Step(
            self._get_key(message), self._get_key(fields.get("hold")), Operation[fields["operation"].upper()],
            sum(Flag[name.upper()] for name in fields.get("flags", ())), fields.get("row", 0),
            self._origin_times_s.setdefault(message, int(time.time())) if message else 0,
            *(self._account_offset + fields[name] if name in fields else 0 for name in ("account", "counterparty")),
            *(fields.get(name, 0) for name in ("amount", "currency", "timeout_s", "version", "credit_limit")),
            AccountStatus[fields.get("status", "active").upper()])


def has_wait(scenario):
    return any(step["operation"] == "wait" for step in scenario["steps"])


def start_drivers(cleanup, commands, cluster):
    drivers = {"python": PythonDriver(cleanup.enter_context(Client(cluster.config_path, timeout_s=TIMEOUT_S)))}
    drivers["cli"] = CommandLineDriver(cluster.config_path, drivers["python"])
    for language, command in commands.items():
        drivers[language] = ProgramDriver(cleanup.enter_context(subprocess.Popen(
            [*command, cluster.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)))
    return drivers


def check_invalid_requests(drivers):
    valid = Step("a", "H", Operation.HOLD, origin_time_s=int(time.time()), account_id=1, amount=1, currency=840)
    for language, driver in drivers.items():
        assert driver.execute_step(valid).code == Code.UNKNOWN_ACCOUNT
        for changes in ({"hold_key": "-"}, {"key": "-"}, {"flags": Flag.FORCE | Flag.PARTIAL}, {"flags": Flag.FINAL},
                        {"counterparty_id": 2}, {"operation": Operation.POST, "counterparty_id": 1},
                        {"currency": 1000}):
            assert driver.execute_step(valid._replace(**changes)) is None, (language, changes)


def check_audit(cluster, results, driver_count):
    *records, total = list_ledger(cluster.config_path, executable=EXECUTABLE)
    assert sum(getattr(record, "posted", 0) for record in records) == 0
    assert total.held == sum(record.amount for record in records if getattr(record, "is_card_hold", False))
    with AuditSubscription(cluster.config_path, 1, total.log_index, executable=EXECUTABLE) as subscription:
        events = list(subscription)
    audited = {event.log_index: (event.request, event.result[:-1]) for event in events
               if isinstance(event, CommandEvent)}
    assert {index: audited[index] for index in results} == results
    expiries = [(event.hold.amount, event.hold.captured, event.account.posted) for event in events
                if isinstance(event, ExpiryEvent)]
    assert expiries.count((200, 400, 600)) == driver_count


@pytest.fixture(scope="module")
def commands(installation, tmp_path_factory):
    return {language: getattr(installation, f"build_{language}")(REPOSITORY_ROOT / path,
                                                                 tmp_path_factory.mktemp(language))
            for language, path in DRIVER_SOURCES.items()}


def check_command_roles(driver, key, roles):
    """No account exists, so an admitted command gets a decline."""
    hold = Step(key, "H", Operation.HOLD, origin_time_s=int(time.time()), account_id=1, amount=1, currency=840)
    post = hold._replace(key=key + "/post", operation=Operation.POST, counterparty_id=2)
    adjust = hold._replace(key=key + "/adjust", operation=Operation.ADJUST)
    required_roles = [
        *((step, "authorizer") for step in (hold, adjust, post, post._replace(flags=Flag.REVERSE))),
        *((step._replace(flags=Flag.FORCE), "clearing") for step in (hold, adjust, post)),
        (post._replace(flags=Flag.BATCH, row=1), "clearing"),
        (Step(operation=Operation.SET_ACCOUNT, account_id=9, version=1, currency=840), "account_admin"),
    ]
    for step, role in required_roles:
        result = driver.execute_step(step)
        assert result is not None and (result == PERMISSION_DENIED) == (role not in roles), (key, step)
    assert driver.execute_step(Step(operation=Operation.GET_ACCOUNT, account_id=1)).code == Code.UNKNOWN_ACCOUNT


def test_each_role_admits_only_its_commands_in_every_language(commands, start_cluster, tmp_path):
    cluster = start_cluster(tls="true")
    (tmp_path / "rows.csv").write_text("account,counterparty,amount,currency\n1,2,5,840\n")
    for roles in ("authorizer", "clearing", "account_admin", "authorizer,account_admin"):
        cluster.run("admin", "issue-certificate", "--name=client", f"--role={roles}")
        with ExitStack() as cleanup:
            for language, driver in start_drivers(cleanup, commands, cluster).items():
                check_command_roles(driver, f"{roles}/{language}", roles)
        load = subprocess.run([EXECUTABLE, "ledger", "load", tmp_path / "rows.csv", "--config", cluster.config_path,
                               "--batch-name", roles, "--skip-check=earlier-load"],
                              capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (PERMISSION_DENIED in load.stderr) == (roles != "clearing")
        for arguments, role in ((("deposit", "--account=7", "--amount=5"), "clearing"),
                                (("hold", "--account=8", "--hold-id=1", "--amount=5"), "authorizer"),
                                (("release", "--hold-id=1"), "authorizer"),
                                (("settle", "--hold-id=1", "--amount=5"), "authorizer")):
            report = json.loads(cluster.run("ledger", *arguments, "--json", check=False))
            assert (report.get("reason") == PERMISSION_DENIED) == (role not in roles), (roles, arguments)
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        with pytest.raises(RefusedError, match=PERMISSION_DENIED):
            Ledger(client).deposit(7, 9 * 10**18)
        assert Ledger(client).get_balance(7).available == 5


def test_scenarios_pass_in_every_language(commands, start_cluster):
    assert card.derive_id("abc") == 0x2322AE5DDE404141EACF010000000000 and len(VECTORS["scenarios"]) == 40
    # Only the scenarios that wait depend on time, so the others get a cluster with the default durations.
    for selects_waiting in (False, True):
        cluster, results = start_cluster(**(VECTORS["scaled_options"] if selects_waiting else {})), {}
        with ExitStack() as cleanup:
            drivers = start_drivers(cleanup, commands, cluster)
            check_invalid_requests(drivers)
            with ThreadPoolExecutor(6 * len(drivers) if selects_waiting else len(drivers)) as executor:
                futures = [
                    executor.submit(ScenarioRun(driver, drivers["python"], f"{language}/{scenario['number']}",
                                                1000 * driver_index + 10 * scenario["number"], results).run_scenario,
                                    scenario)
                    for scenario in VECTORS["scenarios"] if has_wait(scenario) == selects_waiting
                    for driver_index, (language, driver) in enumerate(drivers.items())
                ]
            for future in futures:
                future.result()
        check_audit(cluster, results, len(drivers) if selects_waiting else 0)
        cluster.kill_nodes()
