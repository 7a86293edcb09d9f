"""Commands and queries."""

import threading
from collections.abc import Iterable
from typing import Self

from . import native
from .completion import Completion
from .config import ConfigSource
from .fork_detector import ForkDetector
from .pipeline import Pipeline, create_batch
from .protocol import MAX_WINDOW_SIZE, check_range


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
        self._pipeline = Pipeline(config, identity, window_size)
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
        return self._execute_requests(commands, 0, timeout_s)

    def execute_queries(self, queries: Iterable[bytes], *, timeout_s: float | None = None) -> list[Completion]:
        """Pipelines `queries`, as `execute_commands` does commands."""
        return self._execute_requests(queries, native.SUBMIT_QUERY, timeout_s)

    def close(self) -> None:
        """Closes the session. If no leader answers within 250 ms, the session expires later instead.

        In a signal handler that interrupts a call, it returns at once, and the session closes when that call ends.
        """
        if self._fork_detector.has_forked():
            return
        with self._lock:
            self._is_closed = True
            if not self._is_in_call:
                self._pipeline.handle.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _execute_requests(self, requests: Iterable[bytes], flags: int, timeout_s: float | None) -> list[Completion]:
        """Serializes calls, and completes a close() that interrupted one.

        It is no context manager, because a signal handler could raise in its __enter__ or __exit__ with the lock held.
        """
        if self._fork_detector.has_forked():
            # Two processes would use the same sequence numbers, and one's commands would be taken for retries.
            process_id = self._fork_detector.process_id
            raise ValueError(f"the client belongs to process {process_id}; create a new one after fork()")
        batch = create_batch(requests)
        timeout_s = self._timeout_s if timeout_s is None else _check_timeout(timeout_s)
        with self._lock:
            if self._is_in_call:
                raise RuntimeError("a signal handler that interrupts a call may only close the client")
            try:
                self._is_in_call = True
                if self._is_closed:
                    raise ValueError("the client is closed")
                return self._pipeline.execute_requests(batch, flags, timeout_s)
            finally:
                self._is_in_call = False
                if self._is_closed:
                    self._pipeline.handle.close()


def _check_timeout(timeout_s: float) -> float:
    if not timeout_s > 0:
        raise ValueError(f"timeout_s={timeout_s} is not positive")
    return timeout_s
