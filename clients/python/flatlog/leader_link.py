"""Leader discovery."""

import contextlib
import functools
import math
import os
import time

from .background_call import BackgroundCall
from .config import Node, load_config
from .connection import NODE_ERRORS, Connection, Connector
from .errors import ConfigError, HandshakeError, ProtocolError, TransportTimeoutError
from .protocol import (
    SESSION_GRANT,
    Reply,
    RequestType,
    Status,
    decode_leadership,
    decode_members,
    decode_replies,
    encode_request,
)

RETRY_PAUSE_S = 0.005

_MAX_SILENCE_TIMEOUT_S = 10.0
_MAX_BACKGROUND_DIAL_AGE_S = 3 * _MAX_SILENCE_TIMEOUT_S  # An older result predates an idle period.
_MAX_FIRST_TIMEOUT_S = 2.5  # Until a round trip is measured, each timeout doubles the next one up to this limit.
_MIN_TIMEOUT_ROUND_TRIP_COUNT = 6  # A handshake with TLS takes 4.
_RELOAD_INTERVAL_S = 1.0
_WATCH_REQUEST = encode_request(RequestType.WATCH_LEADER, 0, 0, 0, b"")


class DeadlineError(Exception):
    """A call's deadline came before the replica's silence timeout, so the next call continues with that replica."""


class LeaderLink:
    """One connection to the replica that is believed to lead. Not thread-safe.

    The connection also carries the replica's leader notices, which name the members that `cluster.toml` lacks. Between
    calls they wait in the socket.
    """

    def __init__(self, connector: Connector, replicas: dict[int, Node]) -> None:
        """`replicas` maps ids to the known replicas. It only grows, so the links of two threads may share it."""
        self.connection: Connection | None = None
        self.last_error = ""
        # The type, session_id and sequence of each unanswered request of the connection whose call has ended.
        self.abandoned_requests: set[tuple[int, int, int]] = set()
        self._connector = connector
        self.replicas = replicas
        self._node = connector.config.replicas[0]
        # The replicas that could not be connected to since the last connection, and why.
        self._connect_errors: dict[Node, Exception] = {}
        self._move_count = 0
        self._timeout_count = 0
        self._round_trip_s = 0.0  # Of the last connection.
        self._dial_time_s = self._watch_time_s = 0.0  # The start and the end of its handshake.
        self._next_reload_s = time.monotonic() + _RELOAD_INTERVAL_S
        # `leader_id` and `is_serving` of the connection's latest notice.
        self._leadership: tuple[int, bool] | None = None
        self._highest_voter_id = 0  # Of all serving leaders' memberships.
        self._removed_ids: set[int] = set()  # By the last serving leader's membership. Only a redirect leads to them.
        self._pending_dial: BackgroundCall[Connection] | None = None
        self._dial_wait_deadline_s = math.inf  # When the next replica is tried while `_pending_dial` continues.
        self._background_dials: dict[Node, tuple[float, BackgroundCall[Connection]]] = {}  # With their start times.
        self._redialed_nodes: set[Node] = set()  # After a rejected background dial, since the last success.
        self._silence_deadline_s: float | None = None  # From the start of a wait until the next input.
        self._is_probing = False
        self._registration_time_s = 0.0  # When the last registration was sent.
        self._late_grant: Reply | None = None  # Its reply, if that came after its call had ended.

    def get_silence_timeout_s(self) -> float:
        """Returns how long to wait for a replica. It doubles after each round of timeouts, for slow clusters."""
        return self._compute_timeout_s(min(self._timeout_count // self._count_replicas(), 16))

    def connect(self, deadline_s: float) -> Connection | None:
        """Returns a connection to a replica that says it is serving, or None after a move or at the deadline.

        Raises HandshakeError once a majority of the replicas has failed the handshake, and no other accepts.
        """
        try:
            if self.connection is None:
                self._leadership, self._silence_deadline_s, self._is_probing = None, None, False
                self.abandoned_requests.clear()
                self._late_grant = None
                self.connection = self._dial_node(deadline_s)
                self._connect_errors.clear()
                self._watch_time_s = time.monotonic()
                self.connection.send(_WATCH_REQUEST)
            leader_id, is_serving = self._read_leadership(self.connection, deadline_s)
            if not is_serving:
                self.follow_redirect(leader_id)
        except DeadlineError:
            return None
        except NODE_ERRORS as error:
            # A later failure does not hide a rejection.
            if self.connection is None and not isinstance(self._connect_errors.get(self._node), HandshakeError):
                self._connect_errors[self._node] = error
            self.report_failure(error)
            if self._has_every_replica_failed() and self._count_replicas() < 2 * len(self._get_rejections()):
                rejection = self.describe_rejection()
                self._connect_errors.clear()
                raise HandshakeError(rejection) from error
        return self.connection

    def receive_replies(self, connection: Connection, deadline_s: float, *, may_probe: bool = False) -> list[Reply]:
        """Waits for input, and returns the replies that it completes. Raises DeadlineError or NODE_ERRORS.

        With `may_probe`, a replica counts as silent only if it does not answer a request for a notice either.
        """
        if self._silence_deadline_s is None:
            self._silence_deadline_s = time.monotonic() + self.get_silence_timeout_s()
        if connection.receive(min(deadline_s, self._silence_deadline_s)):
            return self._consume_input(connection)
        if deadline_s < self._silence_deadline_s:
            self.last_error = f"{self._node}: no reply"
            raise DeadlineError
        if self._is_probing or not may_probe:
            raise TransportTimeoutError("no reply")
        self._is_probing, self._silence_deadline_s = True, None
        connection.send(_WATCH_REQUEST)
        return []

    def send_registration(self, connection: Connection, sequence: int, payload: bytes) -> list[Reply]:
        """Continues an abandoned registration with this `sequence` instead, if any. Returns its grant if that arrived.

        The leader keeps the sessions of an open connection, so a registration for each call would fill its table.
        """
        grant, self._late_grant = self._late_grant, None
        if grant is not None:
            _, _, session_timeout_ns = SESSION_GRANT.unpack(grant[-1])
            if time.monotonic() - self._registration_time_s < session_timeout_ns / 1e9 / 2:
                return [grant]
        if (key := (RequestType.REGISTER_SESSION, 0, sequence)) in self.abandoned_requests:
            self.abandoned_requests.remove(key)
        else:
            self._registration_time_s = time.monotonic()
            connection.send(encode_request(*key, 0, payload))
        return []

    def describe_rejection(self) -> str:
        """Returns an empty string unless, since the last connection, every replica has failed and one has rejected."""
        rejections = self._get_rejections() if self._has_every_replica_failed() else []
        return f"every replica that answered failed the handshake; {rejections[-1]}" if rejections else ""

    def report_success(self) -> None:
        self._move_count = self._timeout_count = 0
        self._redialed_nodes.clear()
        self._background_dials.clear()

    def report_failure(self, error: Exception) -> None:
        """Closes the connection and selects the next replica."""
        self._timeout_count += isinstance(error, TransportTimeoutError)
        self._move_to(0, str(error))

    def follow_redirect(self, leader_id: int) -> None:
        """Selects the replica `leader_id`, or the next one for 0. Precondition: no request is in flight."""
        self._move_to(leader_id, f"not serving as the leader, leader_id={leader_id}")

    def disconnect(self) -> None:
        self._background_dials.clear()
        self._close_connection()

    def _close_connection(self) -> None:
        self._pending_dial = None
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def _compute_timeout_s(self, doubling_count: int) -> float:
        timeout_s = max(3 * self._connector.config.election_timeout_s,
                        _MIN_TIMEOUT_ROUND_TRIP_COUNT * self._round_trip_s)
        min_timeout_s = 0.0
        if not self._round_trip_s:
            min_timeout_s = min(timeout_s * (1 << min(self._timeout_count, 16)), _MAX_FIRST_TIMEOUT_S)
        return min(max(timeout_s * (1 << doubling_count), min_timeout_s), _MAX_SILENCE_TIMEOUT_S)

    def _dial_node(self, deadline_s: float) -> Connection:
        """An attempt continues after the deadline, or calls that are shorter than a handshake would never connect.

        After the undoubled timeout it continues until the replica's next turn, so that it does not delay the others.
        """
        if self._pending_dial is None:
            self._pause_after_round()
            self._dial_time_s = time.monotonic()
            wait_timeout_s, handshake_timeout_s = self._compute_timeout_s(0), self.get_silence_timeout_s()
            is_doubled = wait_timeout_s < handshake_timeout_s
            self._dial_wait_deadline_s = self._dial_time_s + wait_timeout_s if is_doubled else math.inf
            handshake_deadline_s = self._dial_time_s + handshake_timeout_s
            dial_node = functools.partial(self._connector.connect, self._node, handshake_deadline_s)
            start_time_s, dial = self._background_dials.pop(self._node, (0.0, None))
            if dial is not None and isinstance(dial.get_error(), HandshakeError):
                # The certificate may have been replaced since. The replica may be silent by now, so only the second
                # repeat is awaited, which reports a rejection that takes longer than `wait_timeout_s`.
                dial = None
                if self._node in self._redialed_nodes:
                    self._dial_wait_deadline_s = math.inf
                self._redialed_nodes.add(self._node)
            if dial is not None and self._dial_time_s - start_time_s < _MAX_BACKGROUND_DIAL_AGE_S:
                self._dial_time_s, self._pending_dial = start_time_s, dial
            elif handshake_deadline_s <= deadline_s and not is_doubled:
                return dial_node()
            else:
                self._pending_dial = BackgroundCall(dial_node)
        if not self._pending_dial.wait_until_finished(min(deadline_s, self._dial_wait_deadline_s)):
            if self._dial_wait_deadline_s < deadline_s:
                self._background_dials[self._node] = (self._dial_time_s, self._pending_dial)
                raise TransportTimeoutError("the connection attempt timed out")
            self.last_error = self.last_error or f"{self._node}: the handshake has not finished"
            raise DeadlineError
        dial, self._pending_dial = self._pending_dial, None
        return dial.get_result()

    def _count_replicas(self) -> int:
        return len(self.replicas) - len(self._removed_ids)

    def _has_every_replica_failed(self) -> bool:
        return sum(node.id not in self._removed_ids for node in self._connect_errors) == self._count_replicas()

    def _get_rejections(self) -> list[str]:
        return [f"{node}: {error}" for node, error in self._connect_errors.items() if isinstance(error, HandshakeError)]

    def _move_to(self, node_id: int, cause: str) -> None:
        self._close_connection()
        self.last_error = f"{self._node}: {cause}"
        self._move_count += 1
        if node_id not in self.replicas:
            node_ids = [each for each in list(self.replicas) if each == self._node.id or each not in self._removed_ids]
            node_id = node_ids[(node_ids.index(self._node.id) + 1) % len(node_ids)]
        self._node = self.replicas[node_id]

    def _pause_after_round(self) -> None:
        if self._move_count >= self._count_replicas():
            self._move_count = 0
            self._reload_addresses()
            time.sleep(RETRY_PAUSE_S)

    def _reload_addresses(self) -> None:
        """Only `cluster.toml` has the new address of a replica that has moved."""
        path = self._connector.config.path
        if path is not None and time.monotonic() >= self._next_reload_s and os.path.isfile(path):
            self._next_reload_s = time.monotonic() + _RELOAD_INTERVAL_S
            with contextlib.suppress(ConfigError):
                config = load_config(path)
                for node in config.replicas if config.cluster_id == self._connector.config.cluster_id else ():
                    self._connector.config.check_transport(node)
                    self.replicas[node.id] = node
        self._node = self.replicas[self._node.id]
        self._connect_errors = {
            node: error for node, error in self._connect_errors.items() if self.replicas[node.id] == node}

    def _read_leadership(self, connection: Connection, deadline_s: float) -> tuple[int, bool]:
        """Reads all input. That detects a closed connection now, because after a send the outcome would be unknown."""
        while True:
            if self._leadership is None:
                replies = self.receive_replies(connection, deadline_s)
            elif connection.receive(0):
                replies = self._consume_input(connection)
            elif self._silence_deadline_s is not None and time.monotonic() >= self._silence_deadline_s:
                raise TransportTimeoutError("no reply to an earlier call")
            else:
                return self._leadership
            if replies:
                raise ProtocolError(f"received a reply of type={replies[0][0]} with no request in flight")

    def _consume_input(self, connection: Connection) -> list[Reply]:
        self._silence_deadline_s, self._is_probing = None, False
        frames, connection.input = decode_replies(connection.input)
        replies, notice_type = [], RequestType.WATCH_LEADER
        for frame in frames:
            if frame[0] == notice_type:
                self._handle_notice(frame[-1])
            elif self.abandoned_requests and frame[:3] in self.abandoned_requests:
                self.abandoned_requests.remove(frame[:3])
                if frame[0] == RequestType.REGISTER_SESSION and frame[5] == Status.OK:
                    self._late_grant = frame
            else:
                replies.append(frame)
        return replies

    def _handle_notice(self, notice: bytes) -> None:
        if self._leadership is None:
            # A handshake takes at least two round trips, and at most its timeout. A pause can inflate either sample.
            handshake_s = min(self._watch_time_s - self._dial_time_s, self.get_silence_timeout_s())
            self._round_trip_s = min(handshake_s / 2, time.monotonic() - self._watch_time_s)
        members = [self.replicas.setdefault(member.id, member) for member in decode_members(notice)]
        self._connector.resolver.prefetch_addresses(members)
        leadership = decode_leadership(notice)
        if leadership.is_serving:
            self._highest_voter_id = max(self._highest_voter_id, leadership.highest_voter_id)
        # A voter's addition is committed. Removed replicas that have forgotten it may elect a leader of any term.
        is_current = leadership.highest_used_id >= self._highest_voter_id
        self._leadership = (leadership.leader_id, leadership.is_serving) if is_current else (0, False)
        if is_current and leadership.is_serving and members:
            used_ids = {node_id for node_id in list(self.replicas) if node_id <= leadership.highest_used_id}
            self._removed_ids = used_ids - {member.id for member in members}
