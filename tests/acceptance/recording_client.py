"""Connections that add every request and reply to a History, and the workload that they send."""

import asyncio
import itertools
import random
import struct
import time
from collections import deque

from card_model import encode_card_request
from card_workload import CardWorkload, choose_account_id
from datagram_channel import DatagramChannel
from history import Attempt, History
from ledger_model import MAX_BALANCE, Operation, encode_operation, make_time_ordered_id
from packet_protection import KeyLog
from wire import (
    CONNECTION_ERRORS, Channel, ClusterFile, Reply, RequestType, Status, decode_reply, encode_request, read_frame,
)

RETRY_TIMEOUT_S = 0.3
RETRY_PAUSE_S = 0.02
DATAGRAM_REQUEST_TYPES = (RequestType.COMMAND, RequestType.QUERY)
CONNECTION_IDS = itertools.count(1)
REQUEST_NUMBERS = itertools.count(1)  # The `sequence` of requests other than commands.


def make_id(number: int) -> int:
    """One id in eight is not time-ordered. The others come from three sources, whose clocks are decades apart."""
    return number if number % 8 == 0 else make_time_ordered_id(1 + number + number % 3 * 2**60, source=number % 3)


class Workload:
    """Ledger requests of 64 to 512 bytes that contend for a few accounts and the most recent ids.

    Half are card requests. Some repeat an earlier command under a new sequence number, as a restarted gateway does.
    """

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.last_id_number = 64
        self.recent_requests: deque[bytes] = deque(maxlen=1000)
        self.card_workload = CardWorkload(self.random)

    def _choose_hold_id(self) -> int:
        return make_id(self.last_id_number + self.random.randint(-64, 1))

    def _create_request(self) -> bytes:
        operation = self.random.choices(list(Operation)[:5], weights=(20, 40, 15, 24, 1))[0]
        account_id, hold_id = choose_account_id(self.random), self._choose_hold_id()
        amount = MAX_BALANCE + 1 if self.random.random() < 0.01 else self.random.randrange(1000)
        if operation == Operation.HOLD and self.random.random() < 0.95:
            self.last_id_number += 1
            hold_id = make_id(self.last_id_number)
            self.card_workload.hold_keys.append((account_id, hold_id))
        elif operation == Operation.DEPOSIT and self.random.random() < 0.5:
            hold_id = 0
        elif operation in (Operation.RELEASE, Operation.SETTLE) and self.random.random() < 0.9:
            account_id, amount = 0, amount if operation == Operation.SETTLE else 0
        timeout_ms = self.random.choice((0, 5, 50, 1000))
        return encode_operation(operation, account_id, hold_id, amount, timeout_ms, int(self.random.random() < 0.1))

    def create_command(self) -> bytes:
        if self.random.random() < 0.5:
            request = encode_card_request(self.card_workload.create_command())
        elif self.recent_requests and self.random.random() < 0.1:
            request = self.random.choice(self.recent_requests)
        else:
            request = self._create_request()
            self.recent_requests.append(request)
        return request + self.random.randbytes(self.random.randint(24, 512 - len(request)))

    def create_query(self) -> bytes:
        if self.random.random() < 0.5:
            return encode_card_request(self.card_workload.create_query())
        operation = self.random.choice((Operation.BALANCE, Operation.GET_HOLD))
        return encode_operation(operation, choose_account_id(self.random), self._choose_hold_id())


class Connection:
    """A connection to one node. It reconnects after the node closes it, and never closes it first, so a late reply
    from a deposed leader is recorded. Unless `datagram_fault_rate` is None, it opens a DatagramChannel."""

    def __init__(self, cluster: ClusterFile, node_id: int, history: History, datagram_fault_rate: float | None) -> None:
        self.cluster = cluster
        self.node_id = node_id
        self.history = history
        self.datagram_fault_rate = datagram_fault_rate
        needs_key_log = cluster.values["tls"] and datagram_fault_rate is not None
        self.tls_context = cluster.create_tls_context("client") if needs_key_log else None
        self.key_log = KeyLog(self.tls_context) if self.tls_context else None
        self.channel: DatagramChannel | None = None
        self.connection_id = 0
        self.writer: asyncio.StreamWriter | None = None
        self.task: asyncio.Task[None] | None = None
        self.pending: dict[tuple[int, ...], deque[tuple[Attempt, asyncio.Future[Reply | None]]]] = {}

    def send_request(
        self, request_type: int, payload: bytes, session_id: int = 0, sequence: int = 0, mark: int = 0
    ) -> asyncio.Future[Reply | None]:
        """The result is None if the request was not sent, or the connection closed before the reply."""
        future: asyncio.Future[Reply | None] = asyncio.get_running_loop().create_future()
        if self.task is None or self.task.done():
            if self.task:
                self.task.result()  # Raises any error other than a closed connection.
            self.task = asyncio.create_task(self._receive_replies())
        sequence = sequence or next(REQUEST_NUMBERS)
        key = (request_type, session_id, sequence)
        # Replies may be reordered, so two different requests with one key could not be told apart.
        is_ambiguous = key in self.pending and self.pending[key][0][0].payload != payload
        channel = self._select_channel(request_type)
        if self.writer is None or self.writer.is_closing() or is_ambiguous or (channel and channel.is_window_full()):
            future.set_result(None)
            return future
        attempt = Attempt(self.node_id, self.connection_id, *key, mark, payload, time.monotonic_ns())
        self.history.attempts.append(attempt)
        if channel:
            channel.send_attempt(attempt, future)
        else:
            self.pending.setdefault(key, deque()).append((attempt, future))
            self.writer.write(encode_request(*key, mark, payload))
        return future

    def has_unanswered_requests(self) -> bool:
        return bool(self.pending or (self.channel and self.channel.pending))

    def probe_connection(self) -> None:
        """Makes a connection to a host that lost power fail, instead of staying half open."""
        self.send_request(RequestType.GET_STATUS, b"")

    def _select_channel(self, request_type: int) -> DatagramChannel | None:
        if request_type not in DATAGRAM_REQUEST_TYPES or not (self.channel and self.channel.is_confirmed):
            return None
        return None if any(key[0] in DATAGRAM_REQUEST_TYPES for key in self.pending) else self.channel

    async def _open_datagram_channel(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, fault_rate: float
    ) -> None:
        payload = struct.pack("<I4x", self.connection_id)
        writer.write(encode_request(RequestType.OPEN_DATAGRAM_CHANNEL, 0, 0, 0, payload))
        if (reply := decode_reply(await read_frame(reader))).status == Status.OK:
            self.channel = DatagramChannel(
                writer.get_extra_info("peername"), struct.unpack("<Q", reply.payload)[0], self.connection_id,
                self.key_log.export_root_secret() if self.key_log else None, self.history, fault_rate,
                self.probe_connection,
            )

    async def _receive_replies(self) -> None:
        try:
            reader, writer = await self.cluster.open_channel(self.node_id, Channel.CLIENT, self.tls_context)
            self.connection_id = next(CONNECTION_IDS)
            if self.datagram_fault_rate is not None:
                await self._open_datagram_channel(reader, writer, self.datagram_fault_rate)
            self.writer = writer
            while True:
                self._record_reply(decode_reply(await read_frame(reader)))
        except CONNECTION_ERRORS:
            if self.writer:
                self.writer.transport.abort()
            if self.channel:
                self.channel.close()
            self.writer = self.channel = None
            for attempt, future in itertools.chain.from_iterable(self.pending.values()):
                attempt.is_disconnected = True
                future.set_result(None)
            self.pending.clear()
            await asyncio.sleep(0.1)

    def _record_reply(self, reply: Reply) -> None:
        key = (reply.request_type, reply.session_id, reply.sequence)
        if key not in self.pending:
            self.history.unsolicited_replies.append(reply)
            return
        attempt, future = self.pending[key].popleft()
        if not self.pending[key]:
            del self.pending[key]
        attempt.reply, attempt.reply_time_ns = reply, time.monotonic_ns()
        future.set_result(reply)


class Gateway:
    """One connection to each replica, and a guess at the leader."""

    def __init__(self, cluster: ClusterFile, history: History, datagram_fault_rate: float | None = None) -> None:
        self.connections = {
            node_id: Connection(cluster, node_id, history, datagram_fault_rate) for node_id in cluster.replica_ids
        }
        self.node_ids = itertools.cycle(cluster.replica_ids)
        self.leader_id = next(self.node_ids)

    async def call_leader(
        self, request_type: int, payload: bytes, session_id: int = 0, sequence: int = 0, mark: int = 0
    ) -> Reply | None:
        """Makes one attempt. Returns None, with a new guess at the leader, if the caller should retry."""
        node_id = self.leader_id
        future = self.connections[node_id].send_request(request_type, payload, session_id, sequence, mark)
        await asyncio.wait([future], timeout=RETRY_TIMEOUT_S)
        reply = future.result() if future.done() else None
        if reply and reply.status not in (Status.NOT_LEADER, Status.OUTCOME_UNKNOWN):
            return reply
        await asyncio.sleep(RETRY_PAUSE_S)
        if self.leader_id == node_id:
            self.leader_id = reply.leader_id if reply and reply.leader_id else next(self.node_ids)
        return None

    async def retry_until_ok(self, request_type: int, payload: bytes) -> Reply:
        """Sends a request that needs no session."""
        while not (reply := await self.call_leader(request_type, payload)) or reply.status != Status.OK:
            await asyncio.sleep(RETRY_PAUSE_S)
        return reply
