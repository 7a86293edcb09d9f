"""Connections to nodes: TCP, TLS and the Hello handshake."""

import contextlib
import select
import socket
import ssl
import time
from pathlib import Path
from typing import Any

from .config import Config, Node
from .errors import ConfigError, HandshakeError, ProtocolError
from .protocol import HELLO, Channel, decode_hello, encode_hello

# After one of these the connection is unusable, and another node may work.
CONNECTION_ERRORS = (OSError, ProtocolError, HandshakeError)

_WOULD_BLOCK_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
# At least one TLS record, so that a read leaves no decrypted bytes that poll() cannot see.
_RECEIVE_BUFFER_BYTES = 1 << 16
_MIN_SOCKET_TIMEOUT_S = 0.001


class Connection:
    """A non-blocking socket that keeps reading while it sends, so that neither side can block the other."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        # The received bytes that the caller has not consumed.
        self.input = b""
        self._socket = stream
        self._output = bytearray()
        self._receive_buffer = memoryview(bytearray(_RECEIVE_BUFFER_BYTES))
        self._poller = select.poll()

    def send(self, data: bytes) -> None:
        """Sends as much of `data` as the socket accepts. `receive` sends the remainder."""
        self._output += data
        self._flush_output()

    def receive(self, deadline_s: float) -> bool:
        """Appends to `input`. Returns False if nothing arrived by `deadline_s` of time.monotonic()."""
        while True:
            self._poller.register(self._socket, select.POLLIN | select.POLLOUT if self._output else select.POLLIN)
            if not self._poller.poll(max(deadline_s - time.monotonic(), 0) * 1000):
                return False
            if self._read_input():
                return True
            self._flush_output()

    def close(self) -> None:
        self._socket.close()

    def _read_input(self) -> bool:
        try:
            size_bytes = self._socket.recv_into(self._receive_buffer)
        except _WOULD_BLOCK_ERRORS:
            return False
        if size_bytes == 0:
            raise ConnectionResetError("the node closed the connection")
        self.input += self._receive_buffer[:size_bytes]
        return True

    def _flush_output(self) -> None:
        try:
            while self._output:
                del self._output[: self._socket.send(self._output)]
        except _WOULD_BLOCK_ERRORS:
            pass


class Connector:
    """Opens connections on one channel, with the certificate `identity` if the cluster uses TLS."""

    def __init__(self, config: Config, channel: Channel, identity: str) -> None:
        for node in config.replicas + config.observers:
            config.check_transport(node)
        self.config = config
        self._channel = channel
        self._identity = identity
        self._working_hosts: dict[Node, str] = {}
        self._tls_context = _load_tls_context(config.tls_directory, identity) if config.tls_directory else None

    def connect(self, node: Node, deadline_s: float) -> Connection:
        """Returns a connection after its handshake. Raises one of CONNECTION_ERRORS.

        Each address of the node gets an equal share of the remaining time. The one that last worked comes first.
        """
        hosts = [str(address[0]) for *_, address in socket.getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM)]
        hosts.sort(key=lambda host: host != self._working_hosts.get(node))
        errors: list[Exception] = []
        for host_index, host in enumerate(hosts):
            now_s = time.monotonic()
            try:
                connection = self._connect_host(node, host, now_s + (deadline_s - now_s) / (len(hosts) - host_index))
            except CONNECTION_ERRORS as error:
                errors.append(error)
            else:
                self._working_hosts[node] = host
                return connection
        # A rejection names the cause, and a timeout makes the caller allow more time.
        raise max(errors, key=lambda error: (isinstance(error, HandshakeError), isinstance(error, TimeoutError)))

    def _connect_host(self, node: Node, host: str, deadline_s: float) -> Connection:
        try:
            with contextlib.ExitStack() as cleanup:
                connection = Connection(self._open_socket(node, host, deadline_s))
                cleanup.callback(connection.close)
                self._exchange_hellos(connection, node, deadline_s)
                cleanup.pop_all()
            return connection
        except (ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError):
            raise
        except (ssl.SSLError, ConfigError) as error:
            raise HandshakeError(str(error)) from error

    def _open_socket(self, node: Node, host: str, deadline_s: float) -> socket.socket:
        self.config.check_transport(node)
        timeout_s = max(deadline_s - time.monotonic(), _MIN_SOCKET_TIMEOUT_S)
        stream = socket.create_connection((host, node.port), timeout_s)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._tls_context is None or self.config.tls_directory is None:
            return stream
        # Picks up renewed files. While they are being replaced, the previous ones stay in use.
        with contextlib.suppress(ConfigError):
            self._tls_context = _load_tls_context(self.config.tls_directory, self._identity)
        stream.settimeout(max(deadline_s - time.monotonic(), _MIN_SOCKET_TIMEOUT_S))
        tls_stream = self._tls_context.wrap_socket(stream)
        try:
            _check_subject(tls_stream.getpeercert(), self.config.cluster_id, node.id)
        except HandshakeError:
            tls_stream.close()
            raise
        return tls_stream

    def _exchange_hellos(self, connection: Connection, node: Node, deadline_s: float) -> None:
        connection.send(encode_hello(self._channel, self.config.cluster_id, node.id))
        while not decode_hello(connection.input, self.config.cluster_id, node.id):
            if not connection.receive(deadline_s):
                raise TimeoutError("the handshake timed out")
        connection.input = connection.input[HELLO.size :]


def _load_tls_context(directory: Path, identity: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # _check_subject identifies the node.
    try:
        context.load_verify_locations(directory / "ca.pem")
        context.load_cert_chain(directory / f"{identity}.pem", directory / f"{identity}.key", password="")
    except OSError as error:
        raise ConfigError(
            f"cannot load ca.pem, {identity}.pem and {identity}.key from tls_directory={directory}: {error}"
        ) from error
    return context


def _check_subject(certificate: Any, cluster_id: int, node_id: int) -> None:
    subject = {attribute for name in certificate["subject"] for attribute in name}
    expected_subject = {
        ("organizationName", str(cluster_id)),
        ("organizationalUnitName", "peer"),
        ("commonName", f"node-{node_id}"),
    }
    if not expected_subject <= subject:
        raise HandshakeError(f"the certificate's subject is {sorted(subject)}, expected {sorted(expected_subject)}")
