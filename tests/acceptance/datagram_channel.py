"""A client for docs/reference/datagram-protocol.md that adds every reply to a History, and simulates a faulty
network."""

import asyncio
import contextlib
import itertools
import random
import socket
import struct
import time
from collections.abc import Callable, Iterator

from cryptography.exceptions import InvalidTag

from history import Attempt, History
from packet_protection import PacketKey
from wire import Reply, decode_reply, encode_request

PACKET_HEADER = struct.Struct("<QQII")
MAX_PACKET_SIZE_BYTES = 1400
MAX_BODY_SIZE_BYTES = 1360
REQUEST_WINDOW_SIZE = 256
RETRANSMISSION_INTERVAL_S = 0.02
MAX_RETRANSMITTED_PACKETS = 4
TIMEOUTS_PER_PROBE = 25
MAX_PACKET_DELAY_S = 0.5  # Longer than an election.


def split_frames(body: bytes) -> Iterator[bytes]:
    while size_bytes := int.from_bytes(body[:4], "little"):
        yield body[:size_bytes]
        body = body[size_bytes:]


class DatagramChannel:
    """With probability `fault_rate` each, a packet is lost, delayed or duplicated, a request is retransmitted at once,
    a reply is not delivered to the caller, and a timeout abandons the oldest attempt.

    `probe_connection` is called while the node is silent, so that a half-open connection fails.
    """

    def __init__(
        self, address: tuple[str, int], channel_id: int, client_token: int, root_secret: bytes | None,
        history: History, fault_rate: float, probe_connection: Callable[[], object],
    ) -> None:
        self.channel_id = channel_id
        self.client_token = client_token
        self.send_key = PacketKey(root_secret, b"flatlog client", channel_id) if root_secret else None
        self.receive_key = PacketKey(root_secret, b"flatlog node", channel_id) if root_secret else None
        self.history = history
        self.fault_rate = fault_rate
        self.probe_connection = probe_connection
        self.loop = asyncio.get_running_loop()
        self.is_confirmed = False  # The node has answered a ping.
        self.packet_numbers = itertools.count(1)
        self.received_packet_hashes: dict[int, int] = {}  # By packet number.
        self.attempts: dict[int, Attempt] = {}  # By request number.
        self.pending: dict[int, asyncio.Future[Reply | None]] = {}  # By request number, ascending.
        self.timeout_count = 0
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for _ in range(2)]
        for udp_socket in self.sockets:
            udp_socket.connect(address)
            self.loop.add_reader(udp_socket, self._receive_packets, udp_socket)
        self.timer: asyncio.Handle | None = self.loop.call_soon(self._handle_timeout)

    def close(self) -> None:
        for number in list(self.pending):
            self._abandon_attempt(number)
        if self.timer:
            self.timer.cancel()
        for udp_socket in self.sockets:
            self.loop.remove_reader(udp_socket)
            udp_socket.close()

    def is_window_full(self) -> bool:
        return len(self.attempts) + 1 - self._get_min_request_number() >= REQUEST_WINDOW_SIZE

    def send_attempt(self, attempt: Attempt, future: asyncio.Future[Reply | None]) -> None:
        number = attempt.request_number = len(self.attempts) + 1
        self.attempts[number], self.pending[number] = attempt, future
        self._send_packet(self.sockets[0], self._encode_frame(number))
        if self._draw_fault():
            self._send_packet(self.sockets[1], self._encode_frame(number))
        self.timer = self.timer or self.loop.call_later(RETRANSMISSION_INTERVAL_S, self._handle_timeout)

    def _draw_fault(self) -> bool:
        return random.random() < self.fault_rate

    def _get_min_request_number(self) -> int:
        return next(iter(self.pending), len(self.attempts) + 1)

    def _abandon_attempt(self, number: int) -> None:
        self.attempts[number].is_disconnected = True
        self.pending.pop(number).set_result(None)

    def _encode_frame(self, number: int) -> bytes:
        attempt = self.attempts[number]
        key = (attempt.request_type, attempt.session_id, attempt.sequence)
        frame = encode_request(*key, attempt.mark, attempt.payload)
        return frame[:6] + struct.pack("<H", number - self._get_min_request_number()) + frame[8:]

    def _send_packet(self, udp_socket: socket.socket, body: bytes) -> None:
        packet_number = next(self.packet_numbers)
        header = PACKET_HEADER.pack(self.channel_id, packet_number, 0, self._get_min_request_number())
        packet = header + (self.send_key.encrypt_body(packet_number, header, body) if self.send_key else body)

        def transmit_packet() -> None:
            with contextlib.suppress(OSError):  # An ICMP error, a full buffer, a firewall, or a closed channel.
                udp_socket.send(packet)

        for _ in range(1 - self._draw_fault() + self._draw_fault()):
            if self._draw_fault():
                self.loop.call_later(MAX_PACKET_DELAY_S * random.random() ** 3, transmit_packet)
            else:
                transmit_packet()

    def _retransmit_overdue_attempts(self) -> None:
        overdue_time_ns = time.monotonic_ns() - RETRANSMISSION_INTERVAL_S * 1e9
        if self._draw_fault() and self.attempts[self._get_min_request_number()].send_time_ns < overdue_time_ns:
            self._abandon_attempt(self._get_min_request_number())
        bodies = [b""]
        for number in (each for each in self.pending if self.attempts[each].send_time_ns < overdue_time_ns):
            frame = self._encode_frame(number)
            if len(bodies[-1]) + len(frame) > MAX_BODY_SIZE_BYTES:
                if len(bodies) == MAX_RETRANSMITTED_PACKETS:
                    break
                bodies.append(b"")
            bodies[-1] += frame
        for body in filter(None, bodies):
            self._send_packet(self.sockets[1], body)

    def _handle_timeout(self) -> None:
        self.timer = None
        if not self.is_confirmed:
            self._send_packet(self.sockets[0], bytes(MAX_BODY_SIZE_BYTES))
            self.timer = self.loop.call_later(10 * RETRANSMISSION_INTERVAL_S, self._handle_timeout)
        elif self.pending:
            self._retransmit_overdue_attempts()
            self.timeout_count += 1
            if self.timeout_count % TIMEOUTS_PER_PROBE == 0:
                self.probe_connection()
            self.timer = self.loop.call_later(RETRANSMISSION_INTERVAL_S, self._handle_timeout)

    def _receive_packets(self, udp_socket: socket.socket) -> None:
        while True:
            try:
                packet = udp_socket.recv(65536)
            except OSError:  # No further packet, or an ICMP error.
                return
            self._handle_packet(packet)

    def _handle_packet(self, packet: bytes) -> None:
        channel_id, packet_number, client_token, min_request_number = PACKET_HEADER.unpack_from(packet)
        if (channel_id, client_token) != (self.channel_id, self.client_token):
            return  # For an earlier user of this port.
        description = f"channel_id={channel_id} packet_number={packet_number}"
        if len(packet) > MAX_PACKET_SIZE_BYTES or min_request_number:
            self.history.invalid_packets.append(f"{description}: size={len(packet)}, {min_request_number=}")
        if self.received_packet_hashes.setdefault(packet_number, hash(packet)) != hash(packet):
            self.history.invalid_packets.append(f"{description} names two different packets")
        header, body = packet[: PACKET_HEADER.size], packet[PACKET_HEADER.size :]
        try:
            body = self.receive_key.decrypt_body(packet_number, header, body) if self.receive_key else body
        except InvalidTag:
            self.history.invalid_packets.append(f"{description} has a wrong tag")
            return
        self.is_confirmed, self.timeout_count = True, 0
        for frame in split_frames(body):
            self._record_reply(int.from_bytes(frame[60:64], "little"), decode_reply(frame))

    def _record_reply(self, number: int, reply: Reply) -> None:
        attempt = self.attempts.get(number)
        if not attempt or reply[:3] != (attempt.request_type, attempt.session_id, attempt.sequence):
            self.history.unsolicited_replies.append(reply)
        elif number in self.pending and not self._draw_fault():
            attempt.reply, attempt.reply_time_ns = reply, time.monotonic_ns()
            self.pending.pop(number).set_result(reply)
        else:
            attempt.ignored_replies += ((reply, time.monotonic_ns()),)
