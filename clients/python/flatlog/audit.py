"""The ledger's results, expiries and contents, as described in docs/guide/audit.md.

Computing them takes the ledger itself, so this module runs the `flatlog` executable and decodes its output.
"""

import contextlib
import json
import math
import os
import select
import subprocess
import tempfile
import time
import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Self

from . import card
from .errors import BeyondLogError, ChecksumError, ConfigError, FlatlogError, NotRetainedError
from .fork_detector import ForkDetector
from .ledger import Code, Operation, Request, Result
from .protocol import MAX_INDEX, check_range

Path = str | os.PathLike[str]

_READ_SIZE_BYTES = 1 << 16
_MAX_TIMEOUT_MS = 2**32 - 1
_CARD_OPERATIONS = {"set_account": card.Operation.SET_ACCOUNT, "card_hold": card.Operation.HOLD,
                    "adjust": card.Operation.ADJUST, "post": card.Operation.POST}
_REPORT_VARIABLES = {"FLATLOG_REPORT_COMPLETION": "1", "FLATLOG_REPORT_POSITION": "1"}


class Account(NamedTuple):
    """`available` may be negative. In an ExpiryEvent, `currency`, `status` and `version` are not set."""

    account_id: int
    available: int
    held: int
    credit_limit: int = 0
    currency: int = 0
    version: int = 0
    status: card.AccountStatus = card.AccountStatus.ACTIVE

    @property
    def posted(self) -> int:
        return self.available + self.held - self.credit_limit


class OpenHold(NamedTuple):
    hold_id: int
    account_id: int
    amount: int
    deadline_ns: int
    captured: int = 0
    is_card_hold: bool = False


class ListingTotal(NamedTuple):
    """The last item of a listing. A subscription continues it with `log_index + 1` and `checksum`."""

    log_index: int
    timestamp_ns: int
    account_count: int
    hold_count: int
    available: int
    held: int
    checksum: int = 0


class CommandEvent(NamedTuple):
    """A committed command, and the result that its client received. `request` is None if it is malformed."""

    log_index: int
    timestamp_ns: int
    session_id: int
    sequence: int
    request: Request | card.Request | None
    result: Result | card.Result


class ExpiryEvent(NamedTuple):
    """A hold that expired. `account` has the amounts after its funds returned."""

    log_index: int
    timestamp_ns: int
    hold: OpenHold
    account: Account


AuditEvent = CommandEvent | ExpiryEvent


def _get_integers(line: dict[str, Any], *names: str) -> list[int]:
    """An id, and any integer from 2^53 on, is a decimal string. An absent field is 0."""
    return [int(line.get(name, 0)) for name in names]


def _get_checksum(line: dict[str, Any]) -> int:
    return int(line.get("checksum", "0"), 16)


def _decode_account(line: dict[str, Any]) -> Account:
    return Account._make([*_get_integers(line, "account", *Account._fields[1:-1]),
                          card.AccountStatus[line.get("account_status", "active").upper()]])


def _decode_hold(line: dict[str, Any]) -> OpenHold:
    return OpenHold._make([*_get_integers(line, "hold_id", "account", "amount", "deadline_ns", "captured"),
                           line.get("is_card_hold", False)])


def _decode_card_request(line: dict[str, Any]) -> card.Request:
    return card.Request._make([
        _CARD_OPERATIONS[line["operation"]],
        *_get_integers(line, "id", "origin_time_s", "account", "counterparty", "hold_id", "amount", "currency"),
        card.Flag(sum(card.Flag[name.upper()] for name in line.get("flags", ()))),
        *_get_integers(line, "timeout_s", "version", "credit_limit"),
        card.AccountStatus[line.get("account_status", "active").upper()], bytes.fromhex(line.get("user_data_hex", "")),
        *_get_integers(line, "expected_next_version"),
    ])


def _decode_result(line: dict[str, Any]) -> Result | card.Result:
    code = Code[line["result"].upper()]
    if line.get("operation") not in _CARD_OPERATIONS:
        return Result(code, int(line["available"]), int(line["held"]), int(line["index"]))
    return card.Result._make([code, line["is_repeat"], line["hold_was_open"], "posted" in line,
                              *_get_integers(line, *card.Result._fields[4:-1], "index")])


def _decode_event(line: dict[str, Any]) -> AuditEvent:
    operation = line.get("operation")
    index, timestamp_ns = int(line["index"]), int(line["timestamp_ns"])
    if operation == "expiry":
        return ExpiryEvent(index, timestamp_ns, _decode_hold(line), _decode_account(line))
    request: Request | card.Request | None = None
    if operation in _CARD_OPERATIONS:
        request = _decode_card_request(line)
    elif operation is not None:
        request = Request(Operation[operation.upper()], int(line.get("account", 0)),
                          int(line.get("hold_id", line.get("id", 0))), int(line.get("amount", 0)),
                          line.get("timeout_ms", 0), bytes.fromhex(line.get("user_data_hex", "")))
    result = _decode_result(line)
    return CommandEvent(index, timestamp_ns, int(line["session_id"]), int(line["sequence"]), request, result)


class _JsonLineProcess:
    """A `flatlog` command that prints one JSON object per line.

    A signal handler can raise at any call or loop. So output is never only in a local variable: each step computes its
    result first, and then consumes its input in the assignment that stores the result.
    """

    def __init__(self, executable: Path, arguments: Sequence[str]) -> None:
        self.is_finished = False
        self.fork_detector = ForkDetector()
        # The received lines that the caller has not consumed.
        self.lines: list[dict[str, Any]] = []
        # A partial line, and then the result of a read that has not been parsed.
        self._chunks = [b""]
        self._cleanup = contextlib.ExitStack()
        # A process that is dropped without close() would keep its subscriber slot.
        weakref.finalize(self, self._cleanup.close).atexit = False
        self._error_file = self._cleanup.enter_context(tempfile.TemporaryFile())
        self._output, output_end = os.pipe()
        self._cleanup.callback(os.close, self._output)
        try:
            # Its own process group keeps a terminal's Ctrl-C, which the caller may handle, from ending it.
            self._process = subprocess.Popen([executable, *arguments, "--json"], stdin=subprocess.DEVNULL,
                                             stdout=output_end, stderr=self._error_file, process_group=0,
                                             env=os.environ | _REPORT_VARIABLES)
        except OSError as error:
            self._cleanup.close()
            raise ConfigError(f"cannot run executable={executable!r}: {error.strerror}; install flatlog, or pass the "
                              "path of its executable") from error
        finally:
            os.close(output_end)
        self._cleanup.callback(self._process.wait)
        self._cleanup.callback(self._process.kill)
        self._poller = select.poll()
        self._poller.register(self._output, select.POLLIN)

    def read_lines(self, timeout_s: float, index: int) -> None:
        """Appends to `lines` those that one read completes. Raises the command's failure, which concerns `index`."""
        if self.fork_detector.has_forked():  # A read would remove the lines from the parent's pipe.
            raise FlatlogError("the output of flatlog belongs to the parent process; repeat the call after fork()")
        if len(self._chunks) == 1:
            is_readable = self._poller.poll(None if timeout_s == math.inf else max(timeout_s, 0) * 1000)
            reads = map(os.read, [self._output], [_READ_SIZE_BYTES])
            if not is_readable or self.is_finished:
                return
            self._chunks.extend(reads)  # Reads and stores within one call.
        if not self._chunks[1]:
            self._check_exit_status(index)
            self.is_finished = True
        complete_lines, _, partial_line = b"".join(self._chunks).rpartition(b"\n")
        lines = json.loads(b"[" + complete_lines.replace(b"\n", b",") + b"]")
        self.lines, self._chunks = self.lines + lines, [partial_line]

    def close(self) -> None:
        self.is_finished = True
        self._cleanup.close()

    def _check_exit_status(self, index: int) -> None:
        # The status is lost if the application ignores SIGCHLD or reaps every child. Popen.wait() then returns 0.
        with contextlib.suppress(ChildProcessError):
            if self._process.returncode is None:
                self._process.returncode = os.waitstatus_to_exitcode(os.waitpid(self._process.pid, 0)[1])
        exit_status = self._process.returncode
        if exit_status == 0:
            return
        self._error_file.seek(0)
        message = self._error_file.read().decode(errors="replace").strip()
        for report in (json.loads(line) for line in message.split("\n") if line.startswith('{"')):
            if report.get("complete"):
                return
            if report.get("error") == "index_not_retained":
                raise NotRetainedError(index, int(report["first_available_index"]),
                                       report.get("unanswered_node_ids", ()))
            if report.get("error") == "index_beyond_log":
                raise BeyondLogError(index, int(report["commit_index"]))
            if report.get("error") == "log_conflict":
                raise ChecksumError(report["message"])
        raise FlatlogError(message or f"flatlog did not complete its output, exit_status={exit_status}")


def _format_paths(option: str, paths: Sequence[Path]) -> list[str]:
    if isinstance(paths, str):
        raise TypeError(f"archives={paths!r} must be a list of directories")
    return [f"{option}={os.fspath(path)}" for path in paths]


class AuditSubscription:
    """An iterator over ledger commands with their results, and over expiries, in log order. Not thread-safe.

    Reading raises NotRetainedError, with the lowest `first_index` that would work, BeyondLogError, ChecksumError if
    the log does not continue `previous_checksum`, and FlatlogError for any other failure.
    It waits while the cluster is down.
    """

    def __init__(self, config_path: Path | None, first_index: int = 1, last_index: int = MAX_INDEX, *,
                 archives: Sequence[Path] = (), executable: Path = "flatlog",
                 previous_checksum: int | None = None) -> None:
        """Both indexes are inclusive. `archives` supply what no node retains or, without `config_path`, everything."""
        check_range("first_index", first_index, 1, MAX_INDEX)
        check_range("last_index", last_index, first_index, MAX_INDEX)
        if config_path is None:
            arguments = ["read-archive", *_format_paths("--directory", archives)]
        else:
            arguments = ["tail", f"--config={os.fspath(config_path)}", f"--timeout-ms={_MAX_TIMEOUT_MS}",
                         *_format_paths("--archive", archives)]
        if previous_checksum:
            check_range("previous_checksum", previous_checksum, 0, 2**64 - 1)
        self._executable, self._arguments = executable, [*arguments, "--results", f"--to={last_index}"]
        self._last_index = last_index
        self._ends_by_itself = config_path is None or last_index < MAX_INDEX
        self._position = (first_index, previous_checksum or 0)  # After `_events`.
        self._events: deque[AuditEvent] = deque()
        self._process = self._start_process()

    @property
    def is_finished(self) -> bool:
        """Whether every event up to `last_index` has been returned, or the subscription is closed."""
        return self._process.is_finished and self._ends_by_itself and not self._events

    @property
    def next_index(self) -> int:
        """After `read_events`, a new subscription with this `first_index` continues without a gap or duplicate."""
        return self._events[0].log_index if self._events else self._position[0]

    @property
    def previous_checksum(self) -> int | None:
        """After `read_events`, the checksum of entry `next_index - 1`, or None if it is unknown. Save both."""
        return None if self._events else self._position[1] or None

    def read_events(self, timeout_s: float = math.inf) -> list[AuditEvent]:
        """Returns all events of the next entries, or an empty list after `timeout_s` or once `is_finished`."""
        self._fill_queue(time.monotonic() + timeout_s)
        # A signal handler runs only at a call or a loop, so none can raise between the removal and the return.
        events, self._events = list(self._events), deque()
        return events

    def close(self) -> None:
        self._position = (self.next_index, self.previous_checksum or 0)
        self._events.clear()
        self._ends_by_itself = True
        self._process.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> AuditEvent:
        self._fill_queue(math.inf)
        if not self._events:
            raise StopIteration
        event = self._events[0]
        del self._events[0]  # A signal handler could raise after a call of popleft().
        return event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _start_process(self) -> _JsonLineProcess:
        first_index, checksum = self._position
        checksum_options = [f"--previous-checksum={checksum:016x}"] if checksum else []
        return _JsonLineProcess(self._executable, [*self._arguments, f"--from={first_index}", *checksum_options])

    def _fill_queue(self, deadline_s: float) -> None:
        if not self._process.is_finished and self._process.fork_detector.has_forked():
            if self._position[0] > self._last_index:
                self._process.close()
            else:
                self._process = self._start_process()
        while not self._events and not self._process.is_finished:
            self._queue_whole_entries()  # Those of an interrupted call.
            if not self._events:
                self._process.read_lines(deadline_s - time.monotonic(), self._position[0])
                self._queue_whole_entries()
            if time.monotonic() >= deadline_s:
                break
        if self._process.is_finished and not self._ends_by_itself:
            raise FlatlogError(f"a signal stopped flatlog; subscribe again with first_index={self._position[0]}")

    def _queue_whole_entries(self) -> None:
        lines = self._process.lines
        line_count = len(lines)
        while line_count and not lines[line_count - 1].get("last_of_index", True):
            line_count -= 1
        if line_count and not self._process.is_finished:
            events = deque(_decode_event(line) for line in lines[:line_count] if "next_index" not in line)
            last_line = lines[line_count - 1]
            position = (int(last_line.get("next_index") or events[-1].log_index + 1), _get_checksum(last_line))
            self._events, self._position, self._process.lines = events, position, lines[line_count:]


def list_ledger(config_path: Path | None, index: int | None = None, *, archives: Sequence[Path] = (),
                executable: Path = "flatlog") -> Iterator[Account | OpenHold | ListingTotal]:
    """Yields every account, every open hold and then the total, as they were after `index`; by default, the latest."""
    arguments = ["ledger", "list", *_format_paths("--archive", archives)]
    if config_path is not None:
        arguments.append(f"--config={os.fspath(config_path)}")
    if index is not None:
        check_range("index", index, 1, MAX_INDEX - 1)
        arguments.append(f"--index={index}")
    process = _JsonLineProcess(executable, arguments)
    try:
        while not process.is_finished:
            process.read_lines(math.inf, index or 0)
            for line in process.lines:
                if line["type"] == "total":
                    yield ListingTotal._make([*_get_integers(line, "index", *ListingTotal._fields[1:-1]),
                                              _get_checksum(line)])
                    return
                yield _decode_account(line) if line["type"] == "account" else _decode_hold(line)
            process.lines.clear()
        raise FlatlogError("the listing ended without its total")
    finally:
        process.close()
