"""Chooses the node that serves a subscription, by the failover rules of docs/reference/stream-protocol.md."""

import math
import os
import random
import time
from collections import Counter, deque
from dataclasses import dataclass, field
from typing import NamedTuple

from .config import Config, Node
from .errors import (
    BeyondLogError, ChecksumError, HandshakeError, NotRetainedError, TransportError, TransportTimeoutError,
)
from .stream_protocol import ErrorReason

_MIN_PAUSE_S = 0.012
_MAX_PAUSE_S = 0.2
_MAX_TIMEOUT_DOUBLING_COUNT = 5
_MAX_CONNECT_TIMEOUT_FACTOR = 8  # A dead node delays each pass by its connect timeout.
_MIN_CONFLICT_COUNT = 3  # Corruption in transit does not recur.
# How long a node must have been silent or stopped before the selector reports a gap without its answer.
_RETENTION_TIMEOUT_S = 5.0
_MIN_INTERRUPTION_S = 1.0
_GAP_REASONS = (ErrorReason.NOT_RETAINED, ErrorReason.UNREADABLE)


class StreamEndedError(TransportError):
    """A node sent an error frame."""

    def __init__(self, reason: ErrorReason, first_available_index: int, is_current: bool) -> None:
        super().__init__(f"the stream ended with reason={reason.name.lower()}")
        self.reason = reason
        self.first_available_index = first_available_index
        self.is_current = is_current


class NodeBehindError(TransportError):
    """A current node has not committed the entry before the next one."""

    def __init__(self, commit_index: int, confirmed_time_s: float) -> None:
        """`commit_index` covers every command that was acknowledged before `confirmed_time_s` of time.monotonic()."""
        super().__init__(f"its commit_index={commit_index} is below the requested index")
        self.commit_index = commit_index
        self.confirmed_time_s = confirmed_time_s


class NodeStaleError(TransportError):
    """A node that is not up to date with a leader has no further entry of the cluster's log."""


class UnverifiableEntriesError(TransportError):
    """A node that is not current sent entries that no checksum ties to the cluster's history."""


class Attempt(NamedTuple):
    node: Node
    avoids_leader: bool = True
    is_fallback: bool = False  # The node was not current, and no current node has served since.


@dataclass
class _Outage:
    """What went wrong since a node last served the subscription."""

    pass_count: int = 0
    not_retained_nodes: set[Node] = field(default_factory=set)  # That answer is final.
    # Those, and the nodes that were stale, unreadable or corrupt at their last attempt, after all of those answers.
    lacking_nodes: set[Node] = field(default_factory=set)
    has_current_node: bool = False  # Among not_retained_nodes.
    needs_former_members: bool = False
    member_ids: set[int] = field(default_factory=set)  # As a current node reported them.
    conflicts: list[ChecksumError] = field(default_factory=list)  # The latest ones, of current nodes.
    behind_time_s: float = math.inf  # Of the first NodeBehindError.
    failures: dict[Node, Exception] = field(default_factory=dict)  # Of this pass.
    # When the first_available_index of each not_retained answer of this pass expires. A second answer does not.
    expiry_times_s: dict[Node, float] = field(default_factory=dict)


class _GapAnswer(NamedTuple):
    """The last not_retained answer, which shows that the reader's own network worked."""

    node: Node
    time_s: float
    # Doubles at each restart of the wait, so that a node that always answers late cannot prevent the report of a gap.
    min_interruption_s: float
    has_node_failed: bool = False  # A later attempt got no answer from `node`.


class _ReportedGap(NamedTuple):
    missing_index: int
    report_time_s: float
    failure_times_s: dict[Node, float]  # Of the nodes that did not answer.
    answer: _GapAnswer | None


# The last one by cluster id. A caller accepts a gap with a new subscription, and the log may wrap again during a wait.
_reported_gaps: dict[int, _ReportedGap] = {}


def _get_inherited_wait(cluster_id: int, first_index: int) -> tuple[dict[Node, float], _GapAnswer | None]:
    """Returns the last gap's failure times and answer, if it is recent and its index is below `first_index`."""
    gap = _reported_gaps.get(cluster_id)
    if gap is None or first_index <= gap.missing_index or time.monotonic() - gap.report_time_s > _RETENTION_TIMEOUT_S:
        return {}, None
    return dict(gap.failure_times_s), gap.answer


class SourceSelector:
    """Tries the nodes in passes. A pass ends when a node delivers, or when all have failed."""

    def __init__(self, config: Config, first_index: int) -> None:
        self.min_silence_timeout_s = 3 * config.election_timeout_s
        self.max_staleness_s = 6 * config.election_timeout_s
        self.probe_interval_s = 20 * config.election_timeout_s
        self._nodes = [node for group in (config.observers, config.replicas)
                       for node in random.sample(group, len(group))]
        if site := os.environ.get("FLATLOG_SITE"):
            self._nodes.sort(key=lambda node: node.site != site)
        self._observers = config.observers
        self._former_members: dict[int, Node] = {}
        self.attempt = Attempt(self._nodes[0])
        self._cluster_id = config.cluster_id
        self._outage = _Outage()
        self._timeout_counts: Counter[Node] = Counter()  # Each doubles the node's timeout.
        # Since when _report_gap has awaited a node.
        self._failure_times_s, self._gap_answer = _get_inherited_wait(config.cluster_id, first_index)
        self._first_timeouts_s = dict(self._failure_times_s)  # Of the nodes that have been silent since.
        self._follows_gap = self._gap_answer is not None
        self._attempt_time_s = 0.0
        # When each node was last known to fail. The caller may read a failure much later, and the node may be back.
        self._last_failure_times_s: dict[Node, float] = {}
        self._candidates = deque(self._list_attempts())
        self._decay_time_s = 0.0
        self._has_delivered = False

    @property
    def silence_timeout_s(self) -> float:
        timeout_s = math.ldexp(self.min_silence_timeout_s, self._timeout_counts[self.attempt.node])
        # For a periodic reader, the second attempt can be the last before a gap, so it must cover a distant node.
        if self._outage.not_retained_nodes and self._timeout_counts[self.attempt.node]:
            return max(timeout_s, _RETENTION_TIMEOUT_S / 2)
        return timeout_s

    @property
    def connect_timeout_s(self) -> float:
        max_timeout_s = max(_MAX_CONNECT_TIMEOUT_FACTOR * self.min_silence_timeout_s, _RETENTION_TIMEOUT_S / 2)
        return min(self.silence_timeout_s, max_timeout_s)

    def add_members(self, members: list[Node], is_current: bool) -> None:
        if is_current and members:
            self._outage.member_ids = {node.id for node in members}
            if not self._outage.needs_former_members:
                self._remove_former_members(self._outage.member_ids)
        known_ids = {node.id for node in self._nodes}
        new_nodes = [node for node in members if node.id not in known_ids]
        self._nodes += new_nodes
        self._candidates.extendleft(Attempt(node) for node in new_nodes)

    def select_node(self, next_index: int) -> Attempt:
        """Returns the next attempt. Raises if the pass has shown that a retry cannot help."""
        if not self._candidates and any(isinstance(error, StreamEndedError) and error.reason in _GAP_REASONS
                                        for error in self._outage.failures.values()):
            self._restore_former_members()
        if not self._candidates and self._follows_gap:
            self._refresh_lowest_index()
        if not self._candidates:
            self._finish_pass(next_index)
        self._attempt_time_s = time.monotonic()
        self.attempt = self._candidates.popleft()
        return self.attempt

    def report_success(self) -> None:
        now_s = time.monotonic()
        if not self._has_delivered:
            self._outage, self._decay_time_s, self._has_delivered = _Outage(), now_s + self.probe_interval_s, True
            self._first_timeouts_s.pop(self.attempt.node, None)
            self._failure_times_s.pop(self.attempt.node, None)
        elif now_s >= self._decay_time_s:
            self._decay_time_s = now_s + self.probe_interval_s
            self._timeout_counts -= Counter(self._nodes)
            self._first_timeouts_s.clear()
            self._failure_times_s.clear()
            self._gap_answer = None

    def report_conflict(self, error: ChecksumError) -> None:
        """The selected node is current, and its log does not continue the last entry."""
        self._outage.conflicts = [*self._outage.conflicts, error][-_MIN_CONFLICT_COUNT:]

    def report_failure(self, error: Exception) -> str:
        """Records the failure of the selected node, and returns its description."""
        node = self.attempt.node
        reason = error.reason if isinstance(error, StreamEndedError) else None
        if isinstance(error, TransportTimeoutError):
            # One attempt never covers the whole wait, because no other node is asked meanwhile.
            duration_s = min(self.silence_timeout_s, _RETENTION_TIMEOUT_S / 2)
            self._last_failure_times_s[node] = min(time.monotonic(), self._attempt_time_s + duration_s)
            self._timeout_counts[node] = min(self._timeout_counts[node] + 1, _MAX_TIMEOUT_DOUBLING_COUNT)
            self._first_timeouts_s.setdefault(node, time.monotonic())
        else:
            self._last_failure_times_s[node] = self._attempt_time_s
            self._first_timeouts_s.pop(node, None)
        if reason is ErrorReason.NOT_RETAINED:
            self._record_gap_answer(node)
        elif reason is None and self._gap_answer is not None and self._gap_answer.node == node:
            self._gap_answer = self._gap_answer._replace(has_node_failed=True)
        if self._has_delivered:
            self._has_delivered = False
            self._candidates = deque(sorted(self._list_attempts(), key=lambda attempt: attempt.node == node))
        elif reason is ErrorReason.NODE_IS_LEADER:
            self._defer_attempt(self.attempt._replace(avoids_leader=False))
        elif isinstance(error, UnverifiableEntriesError):
            self._defer_attempt(self.attempt._replace(is_fallback=True))
        else:
            self._outage.failures[node] = error
            if reason in _GAP_REASONS or isinstance(error, ChecksumError | NodeBehindError | NodeStaleError):
                self._outage.lacking_nodes.add(node)
            elif node not in self._outage.not_retained_nodes:
                self._outage.lacking_nodes.discard(node)
            if isinstance(error, StreamEndedError) and reason is ErrorReason.NOT_RETAINED:
                self._outage.has_current_node |= error.is_current
                lifetime_s = math.inf if node in self._outage.expiry_times_s else self.min_silence_timeout_s
                self._outage.expiry_times_s[node] = time.monotonic() + lifetime_s
                self._record_not_retained(node)
            if isinstance(error, NodeBehindError):
                self._outage.behind_time_s = min(self._outage.behind_time_s, time.monotonic())
        return f"{node}: {error}"

    def restart_pass(self) -> None:
        """Discards a pass that an exception interrupted. The selected node comes first if it delivered, else last."""
        candidates = deque(Attempt(node) for node in self._nodes)
        candidates.rotate(-self._nodes.index(self.attempt.node) - (not self._has_delivered))
        self._candidates, self._outage.failures, self._has_delivered = candidates, {}, False

    def reset_outage(self) -> None:
        """Discards the nodes' answers, which are about an earlier index."""
        self._outage = _Outage()

    def _record_gap_answer(self, node: Node) -> None:
        """Starts the wait for the other nodes, unless it runs already and the reader has stayed connected."""
        previous, now_s = self._gap_answer, time.monotonic()
        if previous is None or (previous.has_node_failed and now_s - previous.time_s >= previous.min_interruption_s):
            min_interruption_s = _MIN_INTERRUPTION_S if previous is None else 2 * previous.min_interruption_s
            self._first_timeouts_s = dict.fromkeys(self._first_timeouts_s, now_s)
            self._failure_times_s.clear()
        else:
            min_interruption_s = previous.min_interruption_s
        self._gap_answer = _GapAnswer(node, now_s, min_interruption_s)

    def _refresh_lowest_index(self) -> None:
        """Asks its node again if the answer has expired, because the log may wrap during a distant node's attempt."""
        if any(isinstance(error, TransportTimeoutError) for error in self._outage.failures.values()):
            return  # Another pass follows.
        indexes = {node: error.first_available_index for node, error in self._outage.failures.items()
                   if isinstance(error, StreamEndedError) and error.reason is ErrorReason.NOT_RETAINED}
        node = min(indexes, key=indexes.__getitem__, default=None)
        if node is not None and self._outage.expiry_times_s[node] < time.monotonic():
            self._candidates.append(Attempt(node, avoids_leader=False))

    def _record_not_retained(self, node: Node) -> None:
        """Asks the other lacking nodes again, because they may have fetched the entry before `node` recycled it."""
        outage = self._outage
        if node in outage.not_retained_nodes:
            return
        expired_nodes = outage.lacking_nodes - outage.not_retained_nodes - {node}
        outage.lacking_nodes -= expired_nodes
        outage.not_retained_nodes.add(node)
        self._candidates.extend(Attempt(other) for other in self._nodes
                                if other in expired_nodes and other in outage.failures)

    def _remove_former_members(self, member_ids: set[int]) -> None:
        """One whose host is gone would delay every failover. A new member has a higher id."""
        nodes = [node for node in self._nodes if node.id not in member_ids and node.id < max(member_ids)
                 and node not in self._observers and node != self.attempt.node]
        self._former_members.update((node.id, node) for node in nodes)
        self._nodes = [node for node in self._nodes if node not in nodes]
        self._candidates = deque(attempt for attempt in self._candidates if attempt.node not in nodes)

    def _restore_former_members(self) -> None:
        """Asks them until a node delivers, because the members may all have started from a later snapshot."""
        self._outage.needs_former_members = True
        known_ids = {node.id for node in self._nodes}
        nodes = [node for node in self._former_members.values() if node.id not in known_ids]
        self._nodes += nodes
        self._candidates.extend(Attempt(node) for node in nodes)

    def _list_attempts(self) -> list[Attempt]:
        return [Attempt(node) for node in sorted(self._nodes, key=self._first_timeouts_s.__contains__)]

    def _defer_attempt(self, attempt: Attempt) -> None:
        self._candidates = deque(sorted([*self._candidates, attempt],
                                        key=lambda other: (other.is_fallback, other.node in self._first_timeouts_s)))

    def _finish_pass(self, next_index: int) -> None:
        outage = self._outage
        failures, outage.failures = outage.failures, {}
        outage.expiry_times_s.clear()
        outage.pass_count += 1
        self._candidates.extend(self._list_attempts())
        errors = list(failures.values())
        for error in errors:
            # Any other node may lag without knowing it, so only a leader whose quorum has answered since can tell.
            if (isinstance(error, NodeBehindError)
                    and error.confirmed_time_s >= outage.behind_time_s + self.max_staleness_s):
                raise BeyondLogError(next_index, error.commit_index)
        for error_type in (HandshakeError, ChecksumError):
            if errors and all(isinstance(error, error_type) for error in errors):
                raise error_type(f"every node failed; {self.attempt.node}: {errors[-1]}")
        if not any(self._may_have_next_entry(node, error) for node, error in failures.items()):
            self._check_next_entry(next_index, errors)
        time.sleep(min(math.ldexp(_MIN_PAUSE_S, min(outage.pass_count - 1, 5)), _MAX_PAUSE_S))

    def _has_failed_after_wait(self, node: Node, wait_start_s: float) -> bool:
        return self._last_failure_times_s.get(node, -math.inf) - wait_start_s >= _RETENTION_TIMEOUT_S

    def _may_have_next_entry(self, node: Node, error: Exception) -> bool:
        if node in self._outage.lacking_nodes:
            return False
        if node in self._first_timeouts_s:
            return not self._has_failed_after_wait(node, self._first_timeouts_s[node])
        return isinstance(error, StreamEndedError) and error.reason is ErrorReason.TOO_MANY_SUBSCRIBERS

    def _check_next_entry(self, next_index: int, errors: list[Exception]) -> None:
        indexes = [error.first_available_index for error in errors
                   if isinstance(error, StreamEndedError) and error.reason is ErrorReason.NOT_RETAINED]
        conflicts = self._outage.conflicts
        # A log that wraps after a conflict does not turn the conflict into a gap.
        if len(conflicts) >= (1 if indexes else _MIN_CONFLICT_COUNT):
            if self._outage.pass_count >= _MIN_CONFLICT_COUNT:
                raise ChecksumError(f"no node continues the log: {conflicts[-1]}")
        elif indexes and any(isinstance(error, TransportTimeoutError) for error in errors):
            # The indexes are as old as the timeouts, so one more pass asks only the nodes that answer.
            self._candidates = deque(Attempt(node) for node in self._nodes if node not in self._first_timeouts_s)
        elif indexes:
            self._report_gap(next_index, min(indexes))

    def _report_gap(self, next_index: int, first_available_index: int) -> None:
        """Raises NotRetainedError, unless a node that has not answered is to be awaited."""
        outage, now_s = self._outage, time.monotonic()
        nodes = [node for node in self._nodes if node not in outage.lacking_nodes
                 and node.id not in self._former_members
                 and (node in self._observers or node.id in outage.member_ids or not outage.member_ids)]
        if not outage.has_current_node and any(node not in self._observers for node in nodes):
            self._failure_times_s.clear()  # Without a leader no entry is recycled, so waiting loses nothing.
            return
        times_s = [self._failure_times_s.setdefault(node, self._first_timeouts_s.get(node, now_s)) for node in nodes]
        if all(map(self._has_failed_after_wait, nodes, times_s)):
            # A silent former member is not in `nodes`, but was awaited too.
            failure_times_s = self._first_timeouts_s | dict(zip(nodes, times_s, strict=True))
            _reported_gaps[self._cluster_id] = _ReportedGap(next_index, now_s, failure_times_s, self._gap_answer)
            raise NotRetainedError(next_index, first_available_index, sorted(node.id for node in nodes))
