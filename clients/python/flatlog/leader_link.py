"""Leader discovery."""

import time

from .config import Node
from .connection import CONNECTION_ERRORS, Connection, Connector
from .errors import HandshakeError
from .protocol import RequestType, decode_members, decode_replies, encode_request

RETRY_PAUSE_S = 0.005

_MAX_SILENCE_TIMEOUT_S = 10.0


class LeaderLink:
    """One connection to the replica that is believed to lead. Not thread-safe."""

    def __init__(self, connector: Connector) -> None:
        self.connection: Connection | None = None
        self.last_error = ""
        self._connector = connector
        self._replicas = {node.id: node for node in connector.config.replicas}
        self._node = connector.config.replicas[0]
        # The replicas that could not be connected to since the last connection, and why.
        self._connect_errors: dict[Node, Exception] = {}
        self._move_count = 0
        self._timeout_count = 0

    def get_silence_timeout_s(self) -> float:
        """Returns how long to wait for a replica. It doubles after each round of timeouts, for slow clusters."""
        doubling_count = min(self._timeout_count // len(self._replicas), 16)
        return min(3 * self._connector.config.election_timeout_s * (1 << doubling_count), _MAX_SILENCE_TIMEOUT_S)

    def connect(self, deadline_s: float) -> Connection | None:
        """Returns a connection that has no request in flight, or None after moving to the next replica.

        Raises HandshakeError once a majority of the replicas has failed the handshake, and no other accepts.
        """
        try:
            if self.connection is None:
                self._pause_after_round()
                handshake_deadline_s = min(deadline_s, time.monotonic() + self.get_silence_timeout_s())
                self.connection = self._connector.connect(self._node, handshake_deadline_s)
                self._connect_errors.clear()
            else:
                # Detects a closed connection now, because after a send the outcome would be unknown.
                self.connection.receive(0)
        except CONNECTION_ERRORS as error:
            # An attempt that the deadline cuts short does not hide an earlier rejection.
            if self.connection is None and not isinstance(self._connect_errors.get(self._node), HandshakeError):
                self._connect_errors[self._node] = error
            self.report_failure(error)
            if len(self._connect_errors) == len(self._replicas) < 2 * len(self._get_rejections()):
                rejection = self.describe_rejection()
                self._connect_errors.clear()
                raise HandshakeError(rejection) from error
        return self.connection

    def describe_rejection(self) -> str:
        """Returns an empty string unless a replica has failed the handshake since the last connection."""
        rejections = self._get_rejections()
        return f"every replica that answered failed the handshake; {rejections[-1]}" if rejections else ""

    def report_success(self) -> None:
        self._move_count = self._timeout_count = 0

    def report_failure(self, error: Exception) -> None:
        """Closes the connection and selects the next replica."""
        self._timeout_count += isinstance(error, TimeoutError)
        self._move_to(0, str(error))

    def follow_redirect(self, leader_id: int, deadline_s: float) -> None:
        """Selects the replica `leader_id`, or the next one for 0. Precondition: no request is in flight."""
        if leader_id and leader_id not in self._replicas:
            try:
                self._fetch_members(min(deadline_s, time.monotonic() + self.get_silence_timeout_s()))
            except CONNECTION_ERRORS as error:
                self.report_failure(error)
                return
        self._move_to(leader_id, f"not serving as the leader, leader_id={leader_id}")

    def disconnect(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def _get_rejections(self) -> list[str]:
        return [f"{node}: {error}" for node, error in self._connect_errors.items() if isinstance(error, HandshakeError)]

    def _move_to(self, node_id: int, cause: str) -> None:
        self.disconnect()
        self.last_error = f"{self._node}: {cause}"
        self._move_count += 1
        if node_id not in self._replicas:
            node_ids = list(self._replicas)
            node_id = node_ids[(node_ids.index(self._node.id) + 1) % len(node_ids)]
        self._node = self._replicas[node_id]

    def _pause_after_round(self) -> None:
        if self._move_count >= len(self._replicas):
            self._move_count = 0
            time.sleep(RETRY_PAUSE_S)

    def _fetch_members(self, deadline_s: float) -> None:
        """Learns the replicas that were added after `cluster.toml` was written."""
        assert self.connection is not None
        self.connection.send(encode_request(RequestType.WATCH_LEADER, 0, 0, 0, b""))
        while not (replies := decode_replies(self.connection.input)[0]):
            if not self.connection.receive(deadline_s):
                raise TimeoutError("watch_leader timed out")
        for member in decode_members(replies[0][-1]):
            self._replicas.setdefault(member.id, member)
