"""Commands and queries."""

import dataclasses
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from queue import SimpleQueue
from typing import Self

from .completion import Completion
from .config import ConfigSource, resolve_config
from .connection import Connector
from .fork_detector import ForkDetector
from .keep_alive import start_keep_alive
from .leader_link import LeaderLink
from .pipeline import Pipeline, Session
from .protocol import (
    MAX_PAYLOAD_BYTES,
    MAX_WINDOW_SIZE,
    SESSION_GRANT,
    WINDOW_SIZE,
    Channel,
    RequestType,
    Status,
    check_range,
)

_CLOSE_TIMEOUT_S = 1.0


class Client:
    """A session with a cluster. It connects on first use, follows the leader, and applies a command at most once.

    Threads may share a client, but their calls run one at a time. A child process needs its own.
    """

    def __init__(self, config: ConfigSource, *, identity: str = "client", window_size: int = 256,
                 timeout_s: float = 10.0) -> None:
        """`config` is a Config or the path of `cluster.toml`. With TLS, `identity` names the certificate.

        `window_size` limits the requests in flight. `timeout_s` is the default for each call.
        """
        check_range("window_size", window_size, 1, MAX_WINDOW_SIZE)
        self._timeout_s = _check_timeout(timeout_s)
        self._connector = Connector(resolve_config(config), Channel.CLIENT, identity)
        self._link = LeaderLink(self._connector, {node.id: node for node in self._connector.config.replicas})
        self._sessionless = Session(0, window_size)
        self._session = Session(0, window_size, is_expired=True)
        # Unlike a threading.Event, it has no lock that a signal handler's exception could leave held.
        self._keep_alive_stop_queue: SimpleQueue[None] = SimpleQueue()
        # Reentrant, because a signal handler runs on a thread that may be inside a call.
        self._lock = threading.RLock()
        self._is_in_call = False
        self._fork_detector = ForkDetector()
        self._is_closed = False

    def execute_command(self, command: bytes, *, timeout_s: float | None = None) -> Completion:
        """Returns once `command` is committed and applied. Raises RefusedError or OutcomeUnknownError."""
        return self.execute_commands([command], timeout_s=timeout_s)[0].raise_for_status()

    def execute_query(self, query: bytes, *, timeout_s: float | None = None) -> Completion:
        """Returns the result of a linearizable read. Raises RefusedError."""
        return self.execute_queries([query], timeout_s=timeout_s)[0].raise_for_status()

    def execute_commands(self, commands: Iterable[bytes], *, timeout_s: float | None = None) -> list[Completion]:
        """Pipelines `commands` and returns one completion for each, in order. The caller checks each status.

        The call ends early if no command finishes for `timeout_s`. An invalid argument raises before any send.
        """
        payloads, call_timeout_s = self._prepare_call(commands, timeout_s)

        def execute_in_sessions() -> list[Completion]:
            completions: list[Completion] = []
            while len(completions) < len(payloads):
                completions += self._execute_in_session(payloads[len(completions) :], call_timeout_s)
            return completions

        return self._guard_call(execute_in_sessions)

    def execute_queries(self, queries: Iterable[bytes], *, timeout_s: float | None = None) -> list[Completion]:
        """Pipelines `queries`, as `execute_commands` does commands."""
        payloads, call_timeout_s = self._prepare_call(queries, timeout_s)
        return self._guard_call(
            lambda: Pipeline(self._link, self._sessionless, RequestType.QUERY, payloads, call_timeout_s).run()
        )

    def close(self) -> None:
        """Closes the session. If no leader answers within a second, the session expires later instead.

        In a signal handler that interrupts a call, it returns at once, and the session closes when that call ends.
        """
        if self._fork_detector.has_forked():
            return
        with self._lock:
            was_closed, self._is_closed = self._is_closed, True
            if not was_closed and not self._is_in_call:
                self._close_session()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _guard_call(self, call: Callable[[], list[Completion]]) -> list[Completion]:
        """Serializes calls, and completes a close() that interrupted one.

        It is no context manager, because a signal handler could raise in its __enter__ or __exit__ with the lock held.
        """
        with self._lock:
            if self._is_in_call:
                raise RuntimeError("a signal handler that interrupts a call may only close the client")
            try:
                self._is_in_call = True
                if self._is_closed:
                    raise ValueError("the client is closed")
                return call()
            finally:
                self._is_in_call = False
                if self._is_closed:
                    self._close_session()

    def _close_session(self) -> None:
        self._keep_alive_stop_queue.put(None)
        if not self._session.is_expired:
            session = dataclasses.replace(self._session)
            self._session.is_expired = True
            Pipeline(self._link, session, RequestType.CLOSE_SESSION, [b""], _CLOSE_TIMEOUT_S).run()
        self._link.disconnect()

    def _prepare_call(self, requests: Iterable[bytes], timeout_s: float | None) -> tuple[list[bytes], float]:
        if self._fork_detector.has_forked():
            # Two processes would use the same sequence numbers, and one's commands would be taken for retries.
            process_id = self._fork_detector.process_id
            raise ValueError(f"the client belongs to process {process_id}; create a new one after fork()")
        payloads = list(requests)
        for payload in payloads:
            if not isinstance(payload, bytes):
                raise TypeError(f"a command or query has type {type(payload).__name__}, expected bytes")
            if len(payload) > MAX_PAYLOAD_BYTES:
                raise ValueError(f"a command or query has {len(payload)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
        return payloads, self._timeout_s if timeout_s is None else _check_timeout(timeout_s)

    def _execute_in_session(self, commands: list[bytes], timeout_s: float) -> list[Completion]:
        """Returns completions for `commands`, or for a prefix if the session expires."""
        start_s = time.monotonic()
        if self._session.is_expired:
            registration = self._register_session(timeout_s)
            if registration.status is not Status.OK:
                return [registration] * len(commands)
        return Pipeline(self._link, self._session, RequestType.COMMAND, commands, timeout_s, start_s).run()

    def _register_session(self, timeout_s: float) -> Completion:
        window_size = self._sessionless.window_size
        request = WINDOW_SIZE.pack(window_size)
        numbering = Session(0, window_size=1)  # Equal sequences let a call continue an earlier call's registration.
        [completion] = Pipeline(self._link, numbering, RequestType.REGISTER_SESSION, [request], timeout_s).run()
        if completion.status is Status.OK:
            session_id, _, session_timeout_ns = SESSION_GRANT.unpack(completion.result)
            session = Session(session_id, window_size)
            self._keep_alive_stop_queue.put(None)
            self._keep_alive_stop_queue = SimpleQueue()
            # The session of a client that is dropped without close() must expire.
            weakref.finalize(self, self._keep_alive_stop_queue.put, None)
            link = LeaderLink(self._connector, self._link.replicas)
            start_keep_alive(link, session, session_timeout_ns / 1e9, self._keep_alive_stop_queue)
            self._session = session  # Last, so that an interrupt leaves no session in use without its thread.
        return completion


def _check_timeout(timeout_s: float) -> float:
    if not timeout_s > 0:
        raise ValueError(f"timeout_s={timeout_s} is not positive")
    return timeout_s
