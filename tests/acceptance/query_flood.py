"""Keeps a leader's client threads unevenly busy, and overloads them every other second, until it is killed.

Queries leave no entry in the log, so a recorder that runs at the same time still accounts for every command. Its
connections are then moved between threads, and its requests compete for full queues. The replies are discarded.
"""

import argparse
import asyncio
import contextlib
import logging
import random
import time
from pathlib import Path

from ledger_model import Operation, encode_operation
from wire import CONNECTION_ERRORS, REPLY_HEADER, Channel, ClusterFile, RequestType, encode_request

CONNECTION_COUNT = 24
MAX_OVERLOAD_BURST_SIZE = 400
QUERY = encode_request(RequestType.QUERY, 0, 1, 0, encode_operation(Operation.BALANCE))


async def send_queries(cluster: ClusterFile, node_id: int) -> None:
    with contextlib.suppress(*CONNECTION_ERRORS):
        reader, writer = await cluster.open_channel(node_id, Channel.CLIENT)
        with contextlib.closing(writer):
            while True:
                is_overload = int(time.monotonic()) % 2 == 1
                burst_size = random.randint(1, MAX_OVERLOAD_BURST_SIZE if is_overload else 4)
                writer.write(QUERY * burst_size)
                # Parsing would limit the load. This waits for most of the replies, and takes all that have arrived.
                missing_bytes = REPLY_HEADER.size * burst_size
                while missing_bytes > 0:
                    if not (data := await reader.read(2**20)):
                        return
                    missing_bytes -= len(data)


async def flood_leader(cluster: ClusterFile) -> None:
    tasks: list[asyncio.Task[None]] = []
    leader_id = 0
    while True:
        statuses = await asyncio.gather(*(cluster.fetch_status(each, 0.2) for each in cluster.replica_ids))
        new_leader_id = next((each.node_id for each in statuses if each and each.is_serving), leader_id)
        if new_leader_id != leader_id or any(task.done() for task in tasks):
            leader_id = new_leader_id
            for task in tasks:
                task.cancel()
            tasks = [asyncio.create_task(send_queries(cluster, leader_id)) for _ in range(CONNECTION_COUNT)]
        await asyncio.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's cluster.toml")
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns about each write to a killed node.
    asyncio.run(flood_leader(ClusterFile(parser.parse_args().config)))


if __name__ == "__main__":
    main()
