"""Confirms the read rate that docs/internals/architecture.md gives for a connection that floods the leader.

One connection pipelines large queries, first alone and then beside other clients. Alone it is the positive control,
and must exceed the limit. Every query must be answered. The result depends on timing, so it needs an idle host.
"""

import argparse
import asyncio
import contextlib
import sys
import tempfile
import time
from pathlib import Path

from ledger_model import Operation, encode_operation
from local_cluster import TIMEOUT_S, LocalCluster, create_cluster
from wire import Channel, ClusterFile, RequestType, encode_request, read_frame

QUERY = encode_request(RequestType.QUERY, 0, 1, 0, encode_operation(Operation.BALANCE).ljust(4096, b"\0"))
FLOOD_QUERY_COUNT = 50_000
OTHER_CLIENT_COUNT = 32
MAX_RATE_BYTES_PER_S = 82_000_000


async def send_single_queries(cluster: ClusterFile, node_id: int) -> None:
    reader, writer = await cluster.open_channel(node_id, Channel.CLIENT)
    with contextlib.closing(writer):
        while True:
            writer.write(encode_request(RequestType.QUERY, 0, 1, 0, encode_operation(Operation.BALANCE)))
            await read_frame(reader)
            await asyncio.sleep(0.005)


async def measure_flood_rate(cluster: ClusterFile, node_id: int, other_client_count: int) -> float:
    """Returns bytes per second."""
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
        tasks = [group.create_task(send_single_queries(cluster, node_id)) for _ in range(other_client_count)]
        reader, writer = await cluster.open_channel(node_id, Channel.CLIENT)
        await asyncio.sleep(0.5)

        async def send_flood() -> None:
            for _ in range(FLOOD_QUERY_COUNT // 100):
                writer.write(QUERY * 100)
                await writer.drain()

        start_time_s = time.monotonic()
        group.create_task(send_flood())
        for _ in range(FLOOD_QUERY_COUNT):
            await read_frame(reader)
        writer.close()
        for task in tasks:
            task.cancel()
        return len(QUERY) * FLOOD_QUERY_COUNT / (time.monotonic() - start_time_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=Path("build/release/flatlog"))
    parser.add_argument("--directory", type=Path, help="the parent of the data directories; not on tmpfs")
    parser.add_argument("--thread-mode", default="compact")
    arguments = parser.parse_args()
    executable, settings = arguments.executable, {"thread_mode": arguments.thread_mode, "segment_size_mib": 8}
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        LocalCluster(executable, create_cluster(executable, Path(directory), ["--replicas=3"], settings)) as cluster,
    ):
        cluster.wait_until_recovered()
        leader_id = cluster.wait_for_leader().node_id
        rates = [asyncio.run(measure_flood_rate(cluster.file, leader_id, count)) for count in (0, OTHER_CLIENT_COUNT)]
    print(f"Alone: {rates[0] / 1e6:.1f} MB/s. Beside {OTHER_CLIENT_COUNT} clients: {rates[1] / 1e6:.1f} MB/s.")
    if rates[0] <= MAX_RATE_BYTES_PER_S:
        sys.exit("the flood alone did not exceed the limit, so the measurement proves nothing")
    if rates[1] > MAX_RATE_BYTES_PER_S:
        sys.exit("the flood exceeded the limit")


if __name__ == "__main__":
    main()
