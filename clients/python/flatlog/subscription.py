"""Streams committed commands."""

import math
import time
from collections import deque
from typing import Self

from .config import ConfigSource, resolve_config
from .connection import CONNECTION_ERRORS, Connection, Connector
from .errors import NotRetainedError, ProtocolError, TransportError, TransportTimeoutError
from .protocol import Channel, check_range
from .source_selector import NodeBehindError, SourceSelector, StreamEndedError
from .stream_protocol import (
    MAX_INDEX,
    Command,
    Frame,
    FrameType,
    compute_restored_first_index,
    decode_entries,
    decode_error,
    decode_frame,
    encode_subscribe,
)


class Subscription:
    """An iterator over committed commands, in log order. Not thread-safe.

    It verifies checksums, and resumes on another node without a gap or duplicate. Reading raises NotRetainedError
    if the next entry has left the log, BeyondLogError if the one before it is not committed, and HandshakeError or
    ChecksumError if every node fails in that way. Otherwise it retries; `last_error` describes the latest failure.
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
        self._selector = SourceSelector(self._connector.config)
        self._connection: Connection | None = None
        self._silence_deadline_s = 0.0
        self._next_index = first_index
        self._last_index = last_index
        self._commit_index = 0  # The highest that a node has reported.
        self._previous_checksum = 0 if first_index == 1 else previous_checksum
        self._commands: deque[Command] = deque()
        self._is_reading = False
        self._was_interrupted = False

    @property
    def is_finished(self) -> bool:
        """Whether every command up to `last_index` has been returned, or the subscription is closed."""
        return self._next_index > self._last_index and not self._commands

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
            self._commands.clear()
            self._disconnect()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Command:
        if not self._commands:
            self._fill_queue(math.inf)
        if not self._commands:
            raise StopIteration
        command = self._commands[0]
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
                except CONNECTION_ERRORS as error:
                    self._handle_failure(error)
            if time.monotonic() >= deadline_s:
                return

    def _connect(self) -> None:
        try:
            node, avoids_leader = self._selector.select_node(self._next_index)
        except NotRetainedError as error:
            cluster_id = self._connector.config.cluster_id
            if error.first_available_index != compute_restored_first_index(self._next_index, cluster_id):
                raise
            self._next_index = error.first_available_index
            return
        try:
            self._connection = self._connector.connect(node, time.monotonic() + self._selector.silence_timeout_s)
            self._connection.send(encode_subscribe(self._next_index, self._last_index, avoids_leader))
            self._silence_deadline_s = time.monotonic() + self._selector.silence_timeout_s
        except CONNECTION_ERRORS as error:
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
        self._commit_index = max(self._commit_index, frame.commit_index)
        if frame.type == FrameType.ENTRIES:
            commands, next_index, checksum = decode_entries(frame.payload, self._next_index, self._previous_checksum)
            # One assignment, which a signal handler cannot interrupt. The queue is empty.
            self._commands, self._next_index, self._previous_checksum = deque(commands), next_index, checksum
            if self._next_index > self._last_index:
                self._disconnect()
        elif frame.type == FrameType.ERROR:
            raise StreamEndedError(*decode_error(frame.payload))
        elif frame.type != FrameType.HEARTBEAT:
            raise ProtocolError(f"unexpected frame type={frame.type}")
        elif frame.staleness_ns / 1e9 > self._selector.max_staleness_s:
            raise TransportError(f"not up to date with a leader, staleness_ns={frame.staleness_ns}")
        elif self._commit_index < self._next_index - 1:
            raise NodeBehindError(frame.commit_index)
        self._selector.report_success()

    def _handle_failure(self, error: Exception) -> None:
        self._disconnect()
        self.last_error = self._selector.report_failure(error)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
