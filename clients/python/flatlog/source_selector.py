"""Chooses the node that serves a subscription, by the failover rules of docs/stream-protocol.md."""

import random
import time
from collections import deque

from .config import Config, Node
from .errors import (
    BeyondLogError, ChecksumError, HandshakeError, NotRetainedError, TransportError, TransportTimeoutError,
)
from .stream_protocol import ErrorReason

_MIN_PAUSE_S = 0.012
_MAX_PAUSE_S = 0.2
_MAX_SILENCE_TIMEOUT_S = 10.0


class StreamEndedError(TransportError):
    """A node sent an error frame."""

    def __init__(self, reason: ErrorReason, first_available_index: int) -> None:
        super().__init__(f"the stream ended with reason={reason.name.lower()}")
        self.reason = reason
        self.first_available_index = first_available_index


class NodeBehindError(TransportError):
    """A node that has a leader has not committed the entry before the next one."""

    def __init__(self, commit_index: int) -> None:
        super().__init__(f"its commit_index={commit_index} is below the requested index")
        self.commit_index = commit_index


class SourceSelector:
    """Tries the nodes in passes. A pass ends when a node delivers, or when all have failed."""

    def __init__(self, config: Config) -> None:
        self.silence_timeout_s = 3 * config.election_timeout_s
        self.max_staleness_s = 6 * config.election_timeout_s
        self._behind_time_s: float | None = None  # Since when every pass has had a NodeBehindError.
        self._nodes = [node for group in (config.observers, config.replicas)
                       for node in random.sample(group, len(group))]
        self._node = self._nodes[0]
        self._candidates = deque((node, True) for node in self._nodes)
        self._failures: dict[Node, Exception] = {}
        self._pause_s = _MIN_PAUSE_S
        self._has_delivered = False

    def select_node(self, next_index: int) -> tuple[Node, bool]:
        """Returns the next node and `avoids_leader`. Raises if the pass has shown that a retry cannot help."""
        if not self._candidates:
            self._finish_pass(next_index)
        self._node, avoids_leader = self._candidates.popleft()
        return self._node, avoids_leader

    def report_success(self) -> None:
        self._has_delivered = True
        self._behind_time_s = None

    def report_failure(self, error: Exception) -> str:
        """Records the failure of the selected node, and returns its description."""
        if self._has_delivered:
            self._has_delivered = False
            self._pause_s = _MIN_PAUSE_S
            self._failures.clear()
            self._candidates = deque((node, True) for node in sorted(self._nodes, key=self._node.__eq__))
        elif isinstance(error, StreamEndedError) and error.reason is ErrorReason.NODE_IS_LEADER:
            self._candidates.append((self._node, False))
        else:
            self._failures[self._node] = error
        return f"{self._node}: {error}"

    def restart_pass(self) -> None:
        """Discards a pass that an exception interrupted. The selected node comes first if it delivered, else last."""
        candidates = deque((node, True) for node in self._nodes)
        candidates.rotate(-self._nodes.index(self._node) - (not self._has_delivered))
        self._candidates, self._failures, self._has_delivered = candidates, {}, False

    def _finish_pass(self, next_index: int) -> None:
        errors = list(self._failures.values())
        self._failures.clear()
        self._candidates.extend((node, True) for node in self._nodes)
        endings = [error for error in errors if isinstance(error, StreamEndedError)]
        indexes = [ending.first_available_index for ending in endings if ending.reason is ErrorReason.NOT_RETAINED]
        if indexes and all(ending.reason is not ErrorReason.TOO_MANY_SUBSCRIBERS for ending in endings):
            raise NotRetainedError(next_index, min(indexes))
        self._check_log_end(next_index, errors)
        for error_type in (HandshakeError, ChecksumError):
            if errors and all(isinstance(error, error_type) for error in errors):
                raise error_type(f"every node failed; {self._node}: {errors[-1]}")
        if any(isinstance(error, TransportTimeoutError) for error in errors):
            self.silence_timeout_s = min(2 * self.silence_timeout_s, _MAX_SILENCE_TIMEOUT_S)
        time.sleep(self._pause_s)
        self._pause_s = min(2 * self._pause_s, _MAX_PAUSE_S)

    def _check_log_end(self, next_index: int, errors: list[Exception]) -> None:
        """A leader that is deposed or cannot commit steps down within `max_staleness_s`."""
        commit_indexes = [error.commit_index for error in errors if isinstance(error, NodeBehindError)]
        if not commit_indexes:
            self._behind_time_s = None
        elif self._behind_time_s is None:
            self._behind_time_s = time.monotonic()
        elif time.monotonic() - self._behind_time_s >= self.max_staleness_s:
            raise BeyondLogError(next_index, max(commit_indexes))
