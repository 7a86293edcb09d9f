"""Compares the output of `flatlog ledger list` and `flatlog tail --results` (docs/guide/audit.md) with the model."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from card_model import CARD_RESULT, HAS_BALANCES, HOLD_WAS_OPEN, IS_REPEAT, CardModel
from history import History
from ledger_model import RESULT, AccountStatus, Code, HoldRecord, HoldState

JsonObject = dict[str, Any]


def parse_lines(output: bytes) -> list[JsonObject]:
    return [json.loads(line) for line in output.splitlines()]


def parse_hold(line: JsonObject) -> HoldRecord:
    fields = [int(line[key]) for key in ("account", "hold_id", "amount", "deadline_ns")]
    return HoldRecord._make((*fields, int(line["captured"]) if line.get("is_card_hold") else None))


def describe_result(result: bytes) -> dict[str, int]:
    if len(result) == RESULT.size:
        return dict(zip(("available", "held"), RESULT.unpack(result)[1:]))
    _, flags, applied_amount, posted, held, available, remaining, original_index = CARD_RESULT.unpack(result)
    fields = {"is_repeat": bool(flags & IS_REPEAT), "hold_was_open": bool(flags & HOLD_WAS_OPEN)}
    fields |= {"applied_amount": applied_amount, "hold_remaining": remaining, "original_index": original_index}
    return fields | ({"posted": posted, "held": held, "available": available} if flags & HAS_BALANCES else {})


class AuditChecker:
    def __init__(self, history: History) -> None:
        self.listings: dict[int, list[list[JsonObject]]] = defaultdict(list)  # By index.
        for lines in map(parse_lines, history.listings):
            self.listings[int(lines[-1]["index"])].append(lines)
        self.events: dict[int, list[list[JsonObject]]] = defaultdict(list)  # By index, the lines of each reader.
        for indexes, output in history.result_tails:
            lines_by_index: dict[int, list[JsonObject]] = {index: [] for index in indexes}
            for line in parse_lines(output):
                lines_by_index.setdefault(int(line["index"]), []).append(line)
            for index, lines in lines_by_index.items():
                self.events[index].append(lines)

    def check_sums(self) -> Iterator[tuple[str, str]]:
        """Uses no model: in each currency, the accounts' `posted` and the external balance sum to 0."""
        for index, listings in self.listings.items():
            for *lines, total in listings:
                sums = Counter({each["currency"]: int(each["external"]) for each in total["currencies"]})
                for line in lines:
                    if line["type"] == "account":
                        posted = int(line["available"]) + int(line["held"]) - int(line.get("credit_limit", 0))
                        sums[line.get("currency", 0)] += posted
                if any(sums.values()):
                    yield "nonzero_sum", f"the listing of index={index} has these sums by currency: {dict(sums)}"

    def check_entry(self, index: int, model: CardModel, result: bytes | None) -> Iterator[tuple[str, str]]:
        """`model` has applied the entry at `index`. `result` is None unless that is a command."""
        for lines in self.events.get(index, ()):
            expiries = [parse_hold(line) for line in lines if line.get("operation") == "expiry"]
            if expiries != model.expiries or len(lines) != len(expiries) + (result is not None):
                yield "wrong_audit_event", f"index={index} has {lines}, expected the expiries {model.expiries}"
            elif result is not None:
                expected = describe_result(result)
                fields = {key: int(lines[-1].get(key, 0)) for key in expected}
                if lines[-1]["result"] != Code(result[0]).name.lower() or fields != expected:
                    yield "wrong_audit_event", f"{lines[-1]}, expected {Code(result[0]).name} and {expected}"
        for *lines, total in self.listings.get(index, ()):
            actual, expected_items = Counter(self._parse_listing(lines, total)), Counter(self._list_model(model))
            if actual != expected_items:
                yield "wrong_listing", f"index={index} adds {actual - expected_items}, lacks {expected_items - actual}"

    def _parse_listing(self, lines: list[JsonObject], total: JsonObject) -> Iterator[object]:
        for line in lines:
            if line["type"] == "hold":
                yield parse_hold(line)
            else:
                keys = ("account", "available", "held", "credit_limit", "currency", "version")
                yield tuple(int(line.get(key, 0)) for key in keys), line.get("account_status", "active")
        yield from ((each["currency"], int(each["external"])) for each in total["currencies"] if int(each["external"]))

    def _list_model(self, model: CardModel) -> Iterator[object]:
        for account_id, account in model.accounts.items():
            amounts = (account.get_available(), account.held, account.credit_limit)
            status = AccountStatus(account.status).name.lower()
            yield (account_id, *amounts, account.currency, account.version), status
        for (_, hold_id), record in model.records.items():
            if record.state == HoldState.OPEN:
                yield HoldRecord(record.account_id, hold_id, record.amount, record.deadline_ns)
        yield from (hold.make_record() for hold in model.holds.values())
        yield from (each for each in model.external_balances.items() if each[1])
