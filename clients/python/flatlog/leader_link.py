"""Leader discovery."""

import time

from .config import Node
from .connection import CONNECTION_ERRORS, Connection, Connector
from .errors import HandshakeError, ProtocolError, TransportTimeoutError
from .protocol import Reply, RequestType, decode_leadership, decode_members, decode_replies, encode_request

RETRY_PAUSE_S = 0.005

_MAX_SILENCE_TIMEOUT_S = 10.0


class LeaderLink:
    """One connection to the replica that is believed to lead. Not thread-safe.

    The connection also carries the replica's leader notices, which name the members that `cluster.toml` lacks. Between
    calls they wait in the socket.
    """

    def __init__(self, connector: Connector, replicas: dict[int, Node]) -> None:
        """`replicas` maps ids to the known replicas. It only grows, so the links of two threads may share it."""
        self.connection: Connection | None = None
        self.last_error = ""
        self._connector = connector
        self.replicas = replicas
        self._node = connector.config.replicas[0]
        # The replicas that could not be connected to since the last connection, and why.
        self._connect_errors: dict[Node, Exception] = {}
        self._move_count = 0
        self._timeout_count = 0
        # `leader_id` and `is_serving` of the connection's latest notice.
        self._leadership: tuple[int, bool] | None = None

    def get_silence_timeout_s(self) -> float:
        """Returns how long to wait for a replica. It doubles after each round of timeouts, for slow clusters."""
        doubling_count = min(self._timeout_count // len(self.replicas), 16)
        return min(3 * self._connector.config.election_timeout_s * (1 << doubling_count), _MAX_SILENCE_TIMEOUT_S)

    def connect(self, deadline_s: float) -> Connection | None:
        """Returns an idle connection to a replica that says it is serving, or None after moving to the next one.

        Raises HandshakeError once a majority of the replicas has failed the handshake, and no other accepts.
        """
        try:
            if self.connection is None:
                self._pause_after_round()
                handshake_deadline_s = min(deadline_s, time.monotonic() + self.get_silence_timeout_s())
                self.connection = self._connector.connect(self._node, handshake_deadline_s)
                self._leadership = None
                self._connect_errors.clear()
                self.connection.send(encode_request(RequestType.WATCH_LEADER, 0, 0, 0, b""))
            leader_id, is_serving = self._read_leadership(self.connection, deadline_s)
            if not is_serving:
                self.follow_redirect(leader_id)
        except CONNECTION_ERRORS as error:
            # An attempt that the deadline cuts short does not hide an earlier rejection.
            if self.connection is None and not isinstance(self._connect_errors.get(self._node), HandshakeError):
                self._connect_errors[self._node] = error
            self.report_failure(error)
            if len(self._connect_errors) == len(self.replicas) < 2 * len(self._get_rejections()):
                rejection = self.describe_rejection()
                self._connect_errors.clear()
                raise HandshakeError(rejection) from error
        return self.connection

    def receive_replies(self, connection: Connection, deadline_s: float) -> list[Reply]:
        """Waits for input, and returns the replies that it completes, without the leader notices."""
        if not connection.receive(min(deadline_s, time.monotonic() + self.get_silence_timeout_s())):
            raise TransportTimeoutError("no reply")
        return self._consume_input(connection)

    def describe_rejection(self) -> str:
        """Returns an empty string unless a replica has failed the handshake since the last connection."""
        rejections = self._get_rejections()
        return f"every replica that answered failed the handshake; {rejections[-1]}" if rejections else ""

    def report_success(self) -> None:
        self._move_count = self._timeout_count = 0

    def report_failure(self, error: Exception) -> None:
        """Closes the connection and selects the next replica."""
        self._timeout_count += isinstance(error, TransportTimeoutError)
        self._move_to(0, str(error))

    def follow_redirect(self, leader_id: int) -> None:
        """Selects the replica `leader_id`, or the next one for 0. Precondition: no request is in flight."""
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
        if node_id not in self.replicas:
            node_ids = list(self.replicas)
            node_id = node_ids[(node_ids.index(self._node.id) + 1) % len(node_ids)]
        self._node = self.replicas[node_id]

    def _pause_after_round(self) -> None:
        if self._move_count >= len(self.replicas):
            self._move_count = 0
            time.sleep(RETRY_PAUSE_S)

    def _read_leadership(self, connection: Connection, deadline_s: float) -> tuple[int, bool]:
        """Reads all input. That detects a closed connection now, because after a send the outcome would be unknown."""
        while True:
            if self._leadership is None:
                replies = self.receive_replies(connection, deadline_s)
            elif connection.receive(0):
                replies = self._consume_input(connection)
            else:
                return self._leadership
            if replies:
                raise ProtocolError(f"received a reply of type={replies[0][0]} with no request in flight")

    def _consume_input(self, connection: Connection) -> list[Reply]:
        frames, connection.input = decode_replies(connection.input)
        replies, notice_type = [], RequestType.WATCH_LEADER
        for frame in frames:
            if frame[0] != notice_type:
                replies.append(frame)
                continue
            for member in decode_members(frame[-1]):
                self.replicas.setdefault(member.id, member)
            self._leadership = decode_leadership(frame[-1])
        return replies
