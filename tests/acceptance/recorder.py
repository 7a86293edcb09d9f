"""Runs sessions, readers and subscribers against a new ledger cluster, and records all that they send and receive.

It stops at SIGTERM or SIGINT. Heal the cluster first: the record ends with a command, every balance, and the
retained log of every voter and observer.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import logging
import resource
import signal
import struct
from collections import deque
from pathlib import Path

from card_model import CardOperation, CardRequest, encode_card_request
from card_workload import ACCOUNT_COUNT
from history import History, Subscription, save_history
from ledger_model import Operation, encode_operation
from product_clients import Archiver, Auditor, LibraryClient
from recording_client import RETRY_TIMEOUT_S, Gateway, Workload
from wire import (
    CONNECTION_ERRORS, MAX_WINDOW_SIZE, STREAM_HEADER, Channel, ClusterFile, Reply, RequestType, Status,
    StreamFrameType, encode_subscription, read_frame, split_entries,
)

WINDOW_SIZE = 64
CALLERS_PER_SESSION = 16
FINAL_TIMEOUT_S = 90.0
# The gateways' transports, in rotation. None is the connection alone, and the others are rates of datagram faults.
DATAGRAM_FAULT_RATES = (None, 0.0, 0.02, 0.1)


class Session:
    """Sends commands with retries, duplicates and protocol violations that the cluster must refuse."""

    def __init__(self, gateway: Gateway, workload: Workload, registration: Reply) -> None:
        self.gateway = gateway
        self.workload = workload
        self.random = workload.random
        (self.session_id,) = struct.unpack_from("<Q", registration.payload)
        self.next_sequence = 1
        self.unfinished: set[int] = set()
        self.acknowledged: deque[tuple[bytes, int, int]] = deque(maxlen=4 * WINDOW_SIZE)
        self.is_expired = False

    async def execute_command(self, command: bytes) -> Reply | None:
        """Returns the final reply, or None for a command that was given up."""
        sequence = self.next_sequence
        self.next_sequence += 1
        self.unfinished.add(sequence)
        while True:
            mark = min(self.unfinished)
            if self.random.random() < 0.05:
                self._send_extra_attempt(command, sequence, mark)
            reply = await self.gateway.call_leader(RequestType.COMMAND, command, self.session_id, sequence, mark)
            if reply or self.random.random() < 0.02:
                break
        self.unfinished.remove(sequence)
        if reply and reply.status == Status.OK:
            self.acknowledged.append((command, sequence, mark))
        self.is_expired |= reply is not None and reply.status == Status.SESSION_EXPIRED
        return reply

    def send_stale_attempt(self) -> None:
        """Repeats an acknowledged command: unchanged, with other bytes, or with a number beyond the window."""
        if self.acknowledged:
            command, sequence, mark = self.random.choice((self.acknowledged[-1], self.random.choice(self.acknowledged)))
            other_command = self.workload.create_command()
            variants = ((command, sequence), (command, sequence), (other_command, sequence), (command, sequence << 32))
            self._send_extra_attempt(*self.random.choice(variants), mark)

    def _send_extra_attempt(self, command: bytes, sequence: int, mark: int) -> None:
        node_id = self.random.choice((self.gateway.leader_id, self.random.choice(list(self.gateway.connections))))
        self.gateway.connections[node_id].send_request(RequestType.COMMAND, command, self.session_id, sequence, mark)


class Recorder:
    def __init__(self, cluster: ClusterFile, seed: int) -> None:
        self.cluster = cluster
        self.history = History()
        self.workload = Workload(seed)
        self.random = self.workload.random
        self.gateways: list[Gateway] = []
        self.library_client: LibraryClient | None = None
        self.archiver: Archiver | None = None
        self.auditor: Auditor | None = None

    def add_product_clients(self, executable: Path, archive_directory: Path) -> None:
        self.library_client = LibraryClient(executable.with_name("libflatlog.so"), self.history, self.workload)
        self.archiver = Archiver(executable, self.cluster.path, archive_directory, self.history)

    def create_gateway(self, datagram_fault_rate: float | None = None) -> Gateway:
        self.gateways.append(Gateway(self.cluster, self.history, datagram_fault_rate))
        return self.gateways[-1]

    async def open_session(self, gateway: Gateway) -> Session:
        registration = await gateway.retry_until_ok(RequestType.REGISTER_SESSION, struct.pack("<Q", WINDOW_SIZE))
        return Session(gateway, self.workload, registration)

    async def run_caller(self, session: Session, last_sequence: int, rate_per_s: float) -> None:
        while session.next_sequence <= last_sequence and not session.is_expired:
            await asyncio.sleep(self.random.expovariate(rate_per_s))
            await session.execute_command(self.workload.create_command())
            if self.random.random() < 0.1:
                await session.gateway.call_leader(RequestType.QUERY, self.workload.create_query())
            if self.random.random() < 0.05:
                session.send_stale_attempt()

    async def run_sessions(self, gateway: Gateway, rate_per_s: float) -> None:
        while True:
            session = await self.open_session(gateway)
            arguments = (session, self.random.randint(100, 3000), rate_per_s / CALLERS_PER_SESSION)
            await asyncio.gather(*(self.run_caller(*arguments) for _ in range(CALLERS_PER_SESSION)))
            await gateway.call_leader(RequestType.CLOSE_SESSION, b"", session.session_id)
            session.send_stale_attempt()
            # This is refused if it exceeds the remaining max_window_slots.
            reply = await gateway.call_leader(RequestType.REGISTER_SESSION, struct.pack("<Q", MAX_WINDOW_SIZE))
            if reply and reply.status == Status.OK:
                await gateway.call_leader(RequestType.CLOSE_SESSION, b"", struct.unpack_from("<Q", reply.payload)[0])

    async def run_bursts(self, gateway: Gateway) -> None:
        """Pipelines commands on one connection without retries, so that an overload refuses some in each burst."""
        while True:
            session = await self.open_session(gateway)
            connection = gateway.connections[gateway.leader_id]
            for mark in range(1, 20 * WINDOW_SIZE, WINDOW_SIZE):
                commands = enumerate((self.workload.create_command() for _ in range(WINDOW_SIZE)), mark)
                futures = [
                    connection.send_request(RequestType.COMMAND, command, session.session_id, sequence, mark)
                    for sequence, command in commands
                ]
                await asyncio.wait(futures, timeout=RETRY_TIMEOUT_S)
                await asyncio.sleep(0.05)
            await gateway.call_leader(RequestType.CLOSE_SESSION, b"", session.session_id)

    async def query_all_replicas(self, gateway: Gateway) -> None:
        """Does not wait for replies, so a paused or partitioned leader has new queries after it is deposed."""
        while True:
            for connection in gateway.connections.values():
                connection.send_request(RequestType.QUERY, self.workload.create_query())
            await asyncio.sleep(0.01)

    async def poll_status(self, node_id: int) -> None:
        while True:
            if status := await self.cluster.fetch_status(node_id):
                self.history.statuses.append(status)
            await asyncio.sleep(0.2)

    async def read_stream(self, subscription: Subscription, last_index: int = 2**64) -> int:
        """Reads until `last_index` or the end of the stream. Returns the next index that the node can serve."""
        next_index = subscription.first_index
        with contextlib.suppress(*CONNECTION_ERRORS):
            reader, writer = await self.cluster.open_channel(subscription.node_id, Channel.STREAM)
            with contextlib.closing(writer):
                writer.write(encode_subscription(next_index))
                while next_index <= last_index:
                    async with asyncio.timeout(3):
                        frame = await read_frame(reader)
                    frame_type, payload = STREAM_HEADER.unpack_from(frame)[1], frame[STREAM_HEADER.size :]
                    if frame_type == StreamFrameType.ERROR:
                        first_available_index, subscription.error_reason = struct.unpack_from("<QB", payload)
                        return int(max(next_index, first_available_index))
                    if frame_type == StreamFrameType.ENTRIES:
                        subscription.frames.append(payload)
                        next_index += sum(1 for _ in split_entries(payload))
        return next_index

    async def follow_stream(self, node_id: int) -> None:
        first_index = 1
        while True:
            subscription = Subscription(node_id, first_index)
            self.history.subscriptions.append(subscription)
            first_index = await self.read_stream(subscription)
            if not subscription.error_reason:
                # The overlap compares what a restarted node recovered with what it served before.
                first_index = max(subscription.first_index, first_index - 500)
                await asyncio.sleep(0.05)

    async def read_retained_log(self, node_id: int) -> bool:
        """Returns False if the node's log starts after the final index."""
        first_index = 1
        while True:
            subscription = Subscription(node_id, first_index)
            self.history.final_subscriptions.append(subscription)
            first_index = await self.read_stream(subscription, self.history.final_index)
            if first_index > self.history.final_index:
                return not subscription.error_reason
            await asyncio.sleep(0.05)

    async def record_final_state(self) -> None:
        if self.library_client:
            await self.library_client.close_session()
        gateway = self.create_gateway()
        status = None
        while not (status and status.is_serving):
            await gateway.retry_until_ok(RequestType.QUERY, self.workload.create_query())
            status = await self.cluster.fetch_status(gateway.leader_id)
        self.history.final_node_ids = status.voter_ids + self.cluster.observer_ids
        connections = [connection for each in self.gateways for connection in each.connections.values()]
        for connection in connections:
            if connection.pending:
                connection.probe_connection()
        queries = [encode_operation(Operation.BALANCE, account_id) for account_id in range(ACCOUNT_COUNT)]
        for account_id in range(ACCOUNT_COUNT):
            queries.append(encode_card_request(CardRequest(CardOperation.GET_ACCOUNT, account_id=account_id)))
        await asyncio.gather(*(gateway.retry_until_ok(RequestType.QUERY, query) for query in queries))
        while any(connection.has_unanswered_requests() for connection in connections):
            await asyncio.sleep(0.05)
        if self.auditor:
            await self.auditor.record_final_audit()
        # A node that is rebuilt from a snapshot of the last entry serves nothing until there is a later one.
        while True:
            session = await self.open_session(gateway)
            reply = await session.execute_command(self.workload.create_command())
            if reply and reply.status == Status.OK:
                self.history.final_index = reply.log_index
                if all(await asyncio.gather(*map(self.read_retained_log, self.history.final_node_ids))):
                    break
        if self.archiver:
            await self.archiver.record_files()

    async def record_history(self, session_count: int, rate_per_s: float) -> None:
        stop_event = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
        async with asyncio.TaskGroup() as group:
            monitors = [group.create_task(self.follow_stream(node_id)) for node_id in self.cluster.nodes]
            monitors += [group.create_task(self.poll_status(node_id)) for node_id in self.cluster.nodes]
            fault_rates = itertools.islice(itertools.cycle(DATAGRAM_FAULT_RATES), session_count)
            clients = [self.run_sessions(self.create_gateway(each), rate_per_s / session_count) for each in fault_rates]
            for run_client in (self.query_all_replicas, self.run_bursts):
                clients += [run_client(self.create_gateway(fault_rate)) for fault_rate in (None, 0.02)]
            if self.library_client and self.archiver:
                clients.append(self.library_client.send_bursts(self.cluster.path))
                clients.append(self.archiver.run_with_restarts(self.workload))
            if self.auditor:
                clients.append(self.auditor.record_audits())
            load = [group.create_task(client) for client in clients]
            await stop_event.wait()
            for task in load:
                task.cancel()
            with contextlib.suppress(TimeoutError):  # The checker reports what is missing.
                await asyncio.wait_for(self.record_final_state(), FINAL_TIMEOUT_S)
            for task in monitors:
                task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's cluster.toml")
    parser.add_argument("--output", type=Path, required=True, help="the history file to write")
    parser.add_argument("--sessions", type=int, default=32, help=f"each has {CALLERS_PER_SESSION} concurrent callers")
    parser.add_argument("--rate", type=float, default=5000, help="the callers' commands per second, at most")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--executable", type=Path, help="also record its archiver, and the libflatlog.so beside it")
    parser.add_argument("--audit-executable", type=Path, help="also record its `ledger list` and `tail --results`")
    arguments = parser.parse_args()
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns about each write to a killed node.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    gc.set_threshold(100_000, 50, 1_000_000)  # A full collection of the history would pause the load.
    recorder = Recorder(ClusterFile(arguments.config), arguments.seed)
    if arguments.executable:
        recorder.add_product_clients(arguments.executable, arguments.output.with_name("archive"))
    if arguments.audit_executable:
        recorder.auditor = Auditor(arguments.audit_executable, arguments.config, recorder.history)
    asyncio.run(recorder.record_history(arguments.sessions, arguments.rate))
    save_history(recorder.history, arguments.output)


if __name__ == "__main__":
    main()
