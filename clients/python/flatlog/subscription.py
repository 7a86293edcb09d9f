"""Streams committed commands."""

import ctypes
import math
import os
import threading
import time
from collections import deque
from collections.abc import Iterable
from itertools import starmap
from typing import Literal, NamedTuple, Self

from . import native
from .config import Config, ConfigSource, call_with_config_path
from .errors import BeyondLogError, ChecksumError, FlatlogError, HandshakeError, NotRetainedError
from .fork_detector import ForkDetector
from .protocol import MAX_INDEX, check_range

_START_MODES = {None: 0, "earliest": 1, "latest": 2}
_START_TIME = 3


class Command(NamedTuple):
    """A committed command. `timestamp_ns` is log time since the Unix epoch; `checksum` covers the log so far."""

    log_index: int
    term: int
    timestamp_ns: int
    session_id: int
    sequence: int
    payload: bytes
    checksum: int


class Subscription:
    """An iterator over committed commands, in log order. Not thread-safe.

    It verifies checksums, and resumes on another node without a gap or duplicate. Reading raises NotRetainedError
    if the next entry has left the log, BeyondLogError if the one before it is not committed, ChecksumError if the
    cluster's log does not continue that one, and HandshakeError if every node rejects it. Otherwise it retries;
    `last_error` describes the latest failure.
    """

    def __init__(self, config: ConfigSource | None, first_index: int = 1, last_index: int = MAX_INDEX, *,
                 identity: str = "subscriber", previous_checksum: int | None = None,
                 archives: Iterable[str | os.PathLike[str]] = (), start: Literal["earliest", "latest"] | None = None,
                 start_timestamp_ns: int | None = None) -> None:
        """Both indexes are inclusive. With TLS, `identity` names the certificate.

        `previous_checksum` is the `checksum` of entry `first_index - 1`. It proves that the log is the same.
        The directories `archives` supply the entries that no node retains; without `config`, only they are read.
        `start` or `start_timestamp_ns` selects the first entry, unless `first_index` is above 1.
        """
        check_range("first_index", first_index, 1, MAX_INDEX)
        check_range("last_index", last_index, first_index, MAX_INDEX)
        check_range("previous_checksum", previous_checksum or 0, 0, 2**64 - 1)
        self.last_error = ""
        self._library = native.load_library()
        self._config = config if config is None or isinstance(config, Config) else os.path.abspath(config)
        self._options = native.SubscriptionOptions(
            last_index=last_index, unavailable_timeout_ns=native.NO_TIMEOUT_NS,
            start=_select_start_mode(start, start_timestamp_ns), start_timestamp_ns=start_timestamp_ns or 0,
            archive_directories=_encode_directories(archives),
            certificate_name=native.encode_text("identity", identity))
        if config is None and self._options.archive_directories[0] is None:
            raise ValueError("config=None needs archives")
        self._error = native.Error()
        self._events_address = ctypes.c_void_p()
        self._commands: deque[Command] = deque()
        # Each position is the next index and the previous checksum, which is 0 if it is unknown.
        self._read_position = (first_index, 0 if first_index == 1 else previous_checksum or 0)
        self._open_reader()
        self._queue_position = self._read_position = self._get_reader_position()  # Before the first of `_commands`.
        self._lock = threading.RLock()
        self._is_reading = self._is_at_end = self._is_closed = False

    @property
    def is_finished(self) -> bool:
        """Whether every command up to `last_index` has been returned, or the subscription is closed."""
        return (self._is_at_end or self._is_closed) and not self._commands

    @property
    def next_index(self) -> int:
        """A new subscription with this `first_index` and `previous_checksum` continues without a gap or duplicate."""
        return (self._queue_position if self._commands else self._read_position)[0]

    @property
    def previous_checksum(self) -> int | None:
        """The checksum of entry `next_index - 1`, or None if it is unknown."""
        next_index, checksum = self._queue_position if self._commands else self._read_position
        return checksum if checksum or next_index == 1 else None

    def read_commands(self, timeout_s: float = math.inf) -> list[Command]:
        """Returns the next commands, or an empty list after `timeout_s` or once `is_finished`."""
        self._fill_queue(time.monotonic() + timeout_s)
        # A signal handler runs only at a call or a loop, so none can raise between the removal and the return.
        commands, self._commands = list(self._commands), deque()
        return commands

    def close(self) -> None:
        """A signal handler may call it. The interrupted read then returns nothing."""
        self._is_closed = True
        with self._lock:
            if not self._is_reading:
                if self._commands:
                    self._commands, self._read_position = deque(), self._queue_position
                self._handle.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Command:
        if not self._commands:
            self._fill_queue(math.inf)
        if not self._commands:
            raise StopIteration
        command = self._commands[0]
        self._queue_position = (command.log_index + 1, command.checksum)
        del self._commands[0]  # A signal handler could raise after a call of popleft().
        return command

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _open_reader(self) -> None:
        self._options.first_index, self._options.previous_checksum = self._read_position

        def open_path(path: bytes | None) -> int | None:
            address: int | None = self._library.flatlog_subscription_open(path, self._options, self._error)
            return address

        address = open_path(None) if self._config is None else call_with_config_path(self._config, open_path)
        if address is None and self._error.code != native.ErrorCode.OTHER:
            raise self._convert_error(native.SubscriptionStatus())
        handle = native.Handle(address, self._error, self._library.flatlog_subscription_close)
        self._read_results: list[int] = []  # That of a native read, until `_commands` has its commands.
        self._handle, self._fork_detector = handle, ForkDetector()

    def _get_reader_position(self) -> tuple[int, int]:
        return (self._library.flatlog_subscription_get_next_index(self._handle.address),
                self._library.flatlog_subscription_get_previous_checksum(self._handle.address))

    def _fill_queue(self, deadline_s: float) -> None:
        with self._lock:
            if self._is_reading:
                raise RuntimeError("a signal handler that interrupts a read may only close the subscription")
            try:
                self._is_reading = True
                while not (self._commands or self._is_at_end or self._is_closed):
                    self._read_batch(native.compute_wait_ns(deadline_s - time.monotonic()))
                    if time.monotonic() >= deadline_s:
                        break
            finally:
                self._is_reading = False
                if self._is_closed:
                    self.close()

    def _read_batch(self, wait_ns: int) -> None:
        """After an exception from a signal handler, the next call decodes the same batch."""
        if self._fork_detector.has_forked():  # The connection belongs to the parent.
            self._open_reader()
        library, address = self._library, self._handle.address
        if not self._read_results:
            # No signal handler can run inside extend(), between the read and the storing of its result.
            arguments = (address, self._events_address, wait_ns, self._error)
            self._read_results.extend(starmap(library.flatlog_subscription_read, [arguments]))
        native.forward_log_messages()
        status = native.SubscriptionStatus()
        library.flatlog_subscription_get_status(address, status)
        self.last_error = native.decode_text(status.last_disconnect)
        if (count := self._read_results[0]) < 0:
            self._read_results = []
            raise self._convert_error(status)
        commands = _decode_commands(self._events_address.value or 0,
                                    library.flatlog_subscription_get_entry_ids(address) or 0, count)
        position, is_at_end = self._get_reader_position(), library.flatlog_subscription_is_finished(address)
        # These statements contain no call, so no signal handler can run between them.
        self._queue_position, self._read_position = self._read_position, position
        self._commands, self._is_at_end, self._read_results = commands, is_at_end, []

    def _convert_error(self, status: native.SubscriptionStatus) -> FlatlogError:
        code, message, index = self._error.code, native.decode_text(self._error.message), self._read_position[0]
        if code == native.ErrorCode.NOT_RETAINED:
            node_ids = status.unanswered_node_ids[: status.unanswered_node_count]
            return NotRetainedError(index, self._error.first_available_index, node_ids)
        if code == native.ErrorCode.INDEX_BEYOND_LOG:
            return BeyondLogError(index, status.commit_index)
        if code == native.ErrorCode.LOG_CONFLICT:
            return ChecksumError(f"cannot continue at index={index}: {message}")
        return HandshakeError(message) if status.is_rejected else FlatlogError(message)


def _select_start_mode(start: str | None, start_timestamp_ns: int | None) -> int:
    if start not in _START_MODES:
        raise ValueError(f"start={start!r} is not 'earliest' or 'latest'")
    if start_timestamp_ns is None:
        return _START_MODES[start]
    if start is not None:
        raise ValueError(f"start={start!r} and start_timestamp_ns={start_timestamp_ns} exclude each other")
    check_range("start_timestamp_ns", start_timestamp_ns, 0, 2**63 - 1)
    return _START_TIME


def _encode_directories(archives: Iterable[str | os.PathLike[str]]) -> "ctypes.Array[ctypes.c_char_p]":
    if isinstance(archives, (str, bytes, os.PathLike)):
        raise TypeError(f"archives={archives!r} is one path, expected a list of them")
    paths = [native.encode_text("archives", os.path.abspath(path)) for path in archives]
    return (ctypes.c_char_p * (len(paths) + 1))(*paths)


def _decode_commands(events_address: int, entry_ids_address: int, count: int) -> deque[Command]:
    memory, create_tuple = native.MEMORY, tuple.__new__  # Command's constructor is an extra Python call for each entry.
    events = native.EVENT.iter_unpack(memory[events_address : events_address + count * native.EVENT.size])
    ids = native.ENTRY_ID.iter_unpack(memory[entry_ids_address : entry_ids_address + count * native.ENTRY_ID.size])
    return deque([
        create_tuple(Command, (index, term, timestamp_ns, session_id, sequence, memory[start : start + size], checksum))
        for (index, timestamp_ns, session_id, sequence, start, size), (term, checksum) in zip(events, ids)
    ])
