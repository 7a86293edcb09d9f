"""Connections to nodes: TCP, TLS and the Hello handshake."""

import contextlib
import ipaddress
import os
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from .background_call import BackgroundCall
from .config import Config, Node
from .errors import ConfigError, HandshakeError, ProtocolError, TransportError, TransportTimeoutError
from .fork_detector import ForkDetector
from .protocol import HELLO, Channel, decode_hello, encode_hello
from .tls_context import TlsContextLoader

# After one of these the connection is unusable, and another node may work.
NODE_ERRORS = (TransportError, ProtocolError, HandshakeError)
# For tools that drive a Connection themselves. The package must not catch it: a signal handler may raise an OSError.
CONNECTION_ERRORS = (*NODE_ERRORS, OSError)

_WOULD_BLOCK_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_TLS_DISCONNECT_ERRORS = (ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError)
# At least one TLS record, so that a read leaves no decrypted bytes that poll() cannot see.
_RECEIVE_BUFFER_BYTES = 1 << 16

_Result = TypeVar("_Result")
# A family and a socket address, which for IPv6 includes the scope id.
_Address = tuple[int, tuple[Any, ...]]


class Connection:
    """A non-blocking socket that keeps reading while it sends, so that neither side can block the other."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        self._fork_detector = ForkDetector()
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
        # Otherwise a forked child's copy of the descriptor would keep the connection open.
        if not self._fork_detector.has_forked():
            with contextlib.suppress(TransportError):
                _call_socket(self._socket.shutdown, socket.SHUT_RDWR)
        self._socket.close()

    def _read_input(self) -> bool:
        try:
            size_bytes = _call_socket(self._socket.recv_into, self._receive_buffer)
        except _WOULD_BLOCK_ERRORS:
            return False
        if size_bytes == 0:
            raise TransportError("the node closed the connection")
        self.input += self._receive_buffer[:size_bytes]
        return True

    def _flush_output(self) -> None:
        try:
            while self._output:
                del self._output[: _call_socket(self._socket.send, self._output)]
        except _WOULD_BLOCK_ERRORS:
            pass


class _Resolver:
    """Looks up host names in the background, and keeps their last addresses while the name server is down."""

    def __init__(self) -> None:
        self._addresses: dict[Node, list[_Address]] = {}
        self._lookups: dict[Node, BackgroundCall[None]] = {}

    def prefetch_addresses(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            if node not in self._addresses and not _is_numeric(node.host):
                self._start_lookup(node)

    def resolve_node(self, node: Node, deadline_s: float) -> list[_Address]:
        """Waits only for the first successful lookup. A later one serves the next call."""
        if _is_numeric(node.host):
            self._look_up_addresses(node)
        elif (lookup := self._start_lookup(node)) and node not in self._addresses:
            if not lookup.wait_until_finished(deadline_s):
                raise TransportTimeoutError("the name lookup timed out")
            lookup.get_result()
        return self._addresses[node]

    def _start_lookup(self, node: Node) -> BackgroundCall[None]:
        if node not in self._lookups or self._lookups[node].is_finished:
            self._lookups[node] = BackgroundCall(lambda: self._look_up_addresses(node))
        return self._lookups[node]

    def _look_up_addresses(self, node: Node) -> None:
        records = _call_socket(socket.getaddrinfo, node.host, node.port, socket.AF_UNSPEC, socket.SOCK_STREAM)
        self._addresses[node] = [(record[0], record[4]) for record in records]


class Connector:
    """Opens connections on one channel, with the certificate `identity` if the cluster uses TLS."""

    def __init__(self, config: Config, channel: Channel, identity: str) -> None:
        for node in config.replicas + config.observers:
            config.check_transport(node)
        self.config = config
        self.resolver = _Resolver()
        self._channel = channel
        self._working_addresses: dict[Node, _Address] = {}
        self._tls_loader = TlsContextLoader(config.tls_directory, identity) if config.tls_directory else None

    def connect(self, node: Node, deadline_s: float) -> Connection:
        """Returns a connection after its handshake. Raises one of NODE_ERRORS.

        Each address of the node gets an equal share of the remaining time. The one that last worked comes first.
        """
        self.resolver.prefetch_addresses(self.config.replicas)  # A failover may happen while the name server is down.
        addresses = sorted(self.resolver.resolve_node(node, deadline_s),
                           key=lambda address: address != self._working_addresses.get(node))
        errors: list[Exception] = []
        for address_index, address in enumerate(addresses):
            now_s = time.monotonic()
            timeout_s = (deadline_s - now_s) / (len(addresses) - address_index)
            try:
                connection = self._connect_host(node, address, now_s + timeout_s)
            except NODE_ERRORS as error:
                errors.append(error)
            else:
                self._working_addresses[node] = address
                return connection
        # A rejection names the cause, and a timeout makes the caller allow more time.
        raise max(errors, key=lambda error: (isinstance(error, HandshakeError),
                                             isinstance(error, TransportTimeoutError)))

    def _connect_host(self, node: Node, address: _Address, deadline_s: float) -> Connection:
        try:
            self.config.check_transport(node)
            with contextlib.ExitStack() as cleanup:
                connection = Connection(self._open_socket(node, address, deadline_s, cleanup))
                self._exchange_hellos(connection, node, deadline_s)
                cleanup.pop_all()
            return connection
        except TransportError as error:
            if isinstance(error.__cause__, ssl.SSLError) and not isinstance(error.__cause__, _TLS_DISCONNECT_ERRORS):
                raise HandshakeError(str(error)) from error
            raise
        except ConfigError as error:
            raise HandshakeError(str(error)) from error

    def _open_socket(self, node: Node, address: _Address, deadline_s: float,
                     cleanup: contextlib.ExitStack) -> socket.socket:
        """Uses no socket timeout, whose TimeoutError could not be told from a signal handler's."""
        family, socket_address = address
        stream: socket.socket = _call_socket(socket.socket, family)
        cleanup.callback(stream.close)
        stream.setblocking(False)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(BlockingIOError):
            _call_socket(stream.connect, socket_address)
        _wait_for_event(stream, select.POLLOUT, deadline_s)
        if error_number := stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise TransportError(os.strerror(error_number))
        if self._tls_loader is None:
            return stream
        context = self._tls_loader.refresh_context()
        tls_stream = _call_socket(lambda: context.wrap_socket(stream, do_handshake_on_connect=False))
        cleanup.callback(tls_stream.close)
        _complete_tls_handshake(tls_stream, deadline_s)
        _check_subject(tls_stream.getpeercert(), self.config.cluster_id, node.id)
        return tls_stream

    def _exchange_hellos(self, connection: Connection, node: Node, deadline_s: float) -> None:
        connection.send(encode_hello(self._channel, self.config.cluster_id, node.id))
        while not decode_hello(connection.input, self.config.cluster_id, node.id):
            if not connection.receive(deadline_s):
                raise TransportTimeoutError("the handshake timed out")
        connection.input = connection.input[HELLO.size :]


def _is_numeric(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def _call_socket(function: Callable[..., _Result], *arguments: object) -> _Result:
    """Calls a socket function, and raises its failure as TransportError."""
    try:
        return function(*arguments)
    except OSError as error:
        # An error without errno comes from a signal handler.
        if error.errno is None or isinstance(error, _WOULD_BLOCK_ERRORS):
            raise
        raise TransportError(str(error)) from error


def _wait_for_event(stream: socket.socket, event: int, deadline_s: float) -> None:
    poller = select.poll()
    poller.register(stream, event)
    if not poller.poll(max(deadline_s - time.monotonic(), 0) * 1000):
        raise TransportTimeoutError("the connection attempt timed out")


def _complete_tls_handshake(stream: ssl.SSLSocket, deadline_s: float) -> None:
    while True:
        try:
            return _call_socket(stream.do_handshake)
        except ssl.SSLWantReadError:
            _wait_for_event(stream, select.POLLIN, deadline_s)
        except ssl.SSLWantWriteError:
            _wait_for_event(stream, select.POLLOUT, deadline_s)


def _check_subject(certificate: Any, cluster_id: int, node_id: int) -> None:
    subject = {attribute for name in certificate["subject"] for attribute in name}
    expected_subject = {
        ("organizationName", str(cluster_id)),
        ("organizationalUnitName", "peer"),
        ("commonName", f"node-{node_id}"),
    }
    if not expected_subject <= subject:
        raise HandshakeError(f"the certificate's subject is {sorted(subject)}, expected {sorted(expected_subject)}")
