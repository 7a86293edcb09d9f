"""Streams committed commands."""

import math
import time
from collections import deque
from typing import Self

from .config import ConfigSource, resolve_config
from .connection import NODE_ERRORS, Connection, Connector
from .errors import ChecksumError, NotRetainedError, ProtocolError, TransportError, TransportTimeoutError
from .protocol import Channel, check_range, decode_members
from .source_selector import NodeBehindError, NodeStaleError, SourceSelector, StreamEndedError, UnverifiableEntriesError
from .stream_protocol import (
    LEADER_NOTICE_SIZE_BYTES,
    MAX_INDEX,
    Command,
    Frame,
    FrameType,
    compute_restored_first_index,
    decode_entries,
    decode_error,
    decode_frame,
    decode_heartbeat,
    encode_subscribe,
)
from .term_starts import TermStart, decode_term_starts, has_conflict

_MERGE_LIMIT_BYTES = 1 << 20


class Subscription:
    """An iterator over committed commands, in log order. Not thread-safe.

    It verifies checksums, and resumes on another node without a gap or duplicate. Reading raises NotRetainedError
    if the next entry has left the log, BeyondLogError if the one before it is not committed, ChecksumError if the
    cluster's log does not continue that one, and HandshakeError if every node rejects it. Otherwise it retries;
    `last_error` describes the latest failure.
    """

    def __init__(self, config: ConfigSource, first_index: int = 1, last_index: int = MAX_INDEX, *,
                 identity: str = "subscriber", previous_checksum: int | None = None) -> None:
        """Both indexes are inclusive. With TLS, `identity` names the certificate.

        `previous_checksum` is the `checksum` of entry `first_index - 1`. It proves that the log is the same.
        """
        check_range("first_index", first_index, 1, MAX_INDEX)
        check_range("last_index", last_index, first_index, MAX_INDEX)
        self.last_error = ""
        self._connector = Connector(resolve_config(config), Channel.STREAM, identity)
        self._selector = SourceSelector(self._connector.config, first_index)
        self._connection: Connection | None = None
        self._silence_deadline_s = 0.0
        self._request_time_s = 0.0
        self._progress_time_s = 0.0  # When the node last served the subscription, or of the request.
        self._stale_exit_time_s = -math.inf  # When the subscription last left a stale node that still sent entries.
        self._next_index = first_index
        self._last_index = last_index
        self._commit_index = 0  # The highest that a node has reported.
        self._previous_checksum = 0 if first_index == 1 else previous_checksum or None
        self._source_term_starts: list[TermStart] = []
        self._cluster_term_starts: list[TermStart] = []  # As a current node last reported them.
        self._commands: deque[Command] = deque()
        self._queue_position = (first_index, self._previous_checksum)  # Before the first of `_commands`.
        self._received_entry_bytes = 0
        self._is_reading = False
        self._was_interrupted = False

    @property
    def is_finished(self) -> bool:
        """Whether every command up to `last_index` has been returned, or the subscription is closed."""
        return self._next_index > self._last_index and not self._commands

    @property
    def next_index(self) -> int:
        """A new subscription with this `first_index` and `previous_checksum` continues without a gap or duplicate."""
        return self._queue_position[0] if self._commands else self._next_index

    @property
    def previous_checksum(self) -> int | None:
        """The checksum of entry `next_index - 1`, or None if it is unknown."""
        return self._queue_position[1] if self._commands else self._previous_checksum

    def read_commands(self, timeout_s: float = math.inf) -> list[Command]:
        """Returns the next commands, or an empty list after `timeout_s` or once `is_finished`.

        While nodes fail, the call can exceed `timeout_s` by one connection attempt.
        """
        self._fill_queue(time.monotonic() + timeout_s)
        # A signal handler runs only at a call or a loop, so none can raise between the removal and the return.
        commands, self._commands = list(self._commands), deque()
        return commands

    def close(self) -> None:
        """A signal handler may call it. The interrupted read then ends at the node's next heartbeat."""
        self._last_index = 0
        if not self._is_reading:
            self._next_index, self._previous_checksum, self._commands = self.next_index, self.previous_checksum, deque()
            self._disconnect()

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

    def _fill_queue(self, deadline_s: float) -> None:
        try:
            self._is_reading = True
            if self._was_interrupted:  # Received bytes, or the failure of a node, may have been dropped.
                self._disconnect()
                self._selector.restart_pass()
            self._was_interrupted = True
            self._wait_for_commands(deadline_s)
            self._read_arrived_frames()
            self._was_interrupted = False
        finally:
            self._is_reading = False
            if self._last_index == 0:
                self.close()

    def _wait_for_commands(self, deadline_s: float) -> None:
        while not self._commands and self._next_index <= self._last_index:
            if self._connection is None:
                self._connect()
            if self._connection is not None:
                try:
                    if self._read_frame(self._connection, deadline_s):
                        continue
                except NODE_ERRORS as error:
                    self._handle_failure(error)
            if time.monotonic() >= deadline_s:
                return

    def _read_arrived_frames(self) -> None:
        """With one frame per read, a caller with a fixed cost per read would fall behind."""
        limit_bytes = self._received_entry_bytes + _MERGE_LIMIT_BYTES
        try:
            while self._commands and self._connection is not None and self._received_entry_bytes < limit_bytes:
                if not self._read_frame(self._connection, -math.inf):
                    return
        except NODE_ERRORS as error:
            self._handle_failure(error)

    def _connect(self) -> None:
        try:
            attempt = self._selector.select_node(self._next_index)
        except NotRetainedError as error:
            cluster_id = self._connector.config.cluster_id
            if error.first_available_index != compute_restored_first_index(self._next_index, cluster_id):
                raise
            self._selector.reset_outage()
            self._next_index = error.first_available_index
            return
        try:
            self._connection = self._connector.connect(attempt.node,
                                                       time.monotonic() + self._selector.connect_timeout_s)
            self._source_term_starts = []
            self._request_time_s = self._progress_time_s = time.monotonic()
            self._connection.send(
                encode_subscribe(self._next_index, self._last_index, attempt.avoids_leader, includes_notices=True))
            self._silence_deadline_s = time.monotonic() + self._selector.silence_timeout_s
        except NODE_ERRORS as error:
            self._handle_failure(error)

    def _read_frame(self, connection: Connection, deadline_s: float) -> bool:
        """Handles a frame or receives more bytes. Returns False if nothing arrived by `deadline_s`."""
        frame, connection.input = decode_frame(connection.input)
        if frame is not None:
            self._handle_frame(frame)
        elif connection.receive(min(deadline_s, self._silence_deadline_s)):
            self._silence_deadline_s = time.monotonic() + self._selector.silence_timeout_s
        elif time.monotonic() >= self._silence_deadline_s:
            raise TransportTimeoutError(f"no input for {self._selector.silence_timeout_s:g} s")
        else:
            return False
        return True

    def _handle_frame(self, frame: Frame) -> None:
        is_current = frame.staleness_ns < round(self._selector.min_silence_timeout_s * 1e9)
        try:
            if frame.type == FrameType.ENTRIES:
                self._handle_entries(frame, is_current)
            elif frame.type == FrameType.HEARTBEAT:
                self._handle_heartbeat(frame, is_current)
            elif frame.type == FrameType.NOTICE:
                self._source_term_starts = decode_term_starts(frame.payload)
                if is_current:
                    self._cluster_term_starts = self._source_term_starts
                self._selector.add_members(decode_members(frame.payload[:LEADER_NOTICE_SIZE_BYTES]), is_current)
            elif frame.type == FrameType.ERROR:
                raise StreamEndedError(*decode_error(frame.payload), is_current)
            else:
                raise ProtocolError(f"unexpected frame type={frame.type}")
        except ChecksumError as error:
            if is_current:
                self._selector.report_conflict(error)
            raise

    def _handle_entries(self, frame: Frame, is_current: bool) -> None:
        selector = self._selector
        if not (self._previous_checksum or is_current or selector.attempt.is_fallback):
            raise UnverifiableEntriesError(f"not up to date with a leader, staleness_ns={frame.staleness_ns}")
        commands, next_index, checksum = decode_entries(frame.payload, self._next_index, self._previous_checksum)
        if not is_current:
            self._check_source_history(commands, next_index)
        if not self._commands:
            self._queue_position = (self._next_index, self._previous_checksum)
        # A signal handler runs only at a call or a loop, so none can raise between these two statements.
        self._commands += commands
        self._next_index, self._previous_checksum = next_index, checksum
        self._received_entry_bytes += len(frame.payload)
        self._commit_index = max(self._commit_index, frame.commit_index)
        self._progress_time_s = time.monotonic()
        selector.report_success()
        if self._next_index > self._last_index:
            self._disconnect()
        elif (next_index > frame.commit_index and frame.staleness_ns / 1e9 > selector.max_staleness_s
              and self._progress_time_s - self._stale_exit_time_s >= selector.probe_interval_s):
            self._stale_exit_time_s = self._progress_time_s
            raise TransportError(f"far behind the leader, staleness_ns={frame.staleness_ns}")

    def _check_source_history(self, commands: list[Command], next_index: int) -> None:
        starts = [start for start in self._source_term_starts if start.log_index < next_index][-1:]
        starts += [TermStart(last.log_index, last.term, last.checksum, last.term) for last in commands[-1:]]
        if has_conflict(self._cluster_term_starts, starts):
            raise NodeStaleError(f"its entry at index={next_index - 1} is not in the cluster's log")

    def _handle_heartbeat(self, frame: Frame, is_current: bool) -> None:
        selector, previous_index, staleness_s = self._selector, self._next_index - 1, frame.staleness_ns / 1e9
        index, checksum, is_confirmed = decode_heartbeat(frame.payload)
        if self._previous_checksum and index == previous_index and checksum != self._previous_checksum:
            raise ChecksumError(f"the entry at index={index} belongs to another log")
        if staleness_s > selector.max_staleness_s:
            raise NodeStaleError(f"not up to date with a leader, staleness_ns={frame.staleness_ns}")
        if not is_current:
            return
        self._commit_index = max(self._commit_index, frame.commit_index)
        if frame.commit_index >= previous_index:
            self._progress_time_s = time.monotonic()
            selector.report_success()
        elif (self._commit_index < previous_index
              or time.monotonic() - self._progress_time_s >= selector.min_silence_timeout_s):
            raise NodeBehindError(frame.commit_index, self._request_time_s - staleness_s if is_confirmed else -math.inf)

    def _handle_failure(self, error: Exception) -> None:
        self._disconnect()
        self.last_error = self._selector.report_failure(error)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
