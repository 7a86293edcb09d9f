"""Times the Python client and `flatlog tail` against a running ledger cluster. It deposits into random accounts."""

import argparse
import random
import statistics
import subprocess
import time

from flatlog import Client, Subscription
from flatlog.ledger import Code, Operation, Request, decode_result, encode_request


def make_deposits(count: int, size_bytes: int) -> list[bytes]:
    account_ids = (int(random.paretovariate(1)) for _ in range(count))
    return [
        encode_request(Request(Operation.DEPOSIT, account_id, amount=1, user_data=random.randbytes(size_bytes - 40)))
        for account_id in account_ids
    ]


def print_rate(name: str, count: int, start_s: float) -> None:
    duration_s = time.perf_counter() - start_s
    print(f"  {name:14}{duration_s * 1000:9.2f} ms{count / duration_s:12,.0f} commands/s")


def time_single_commands(client: Client, commands: list[bytes]) -> None:
    latencies_us = []
    for command in commands:
        start_s = time.perf_counter()
        client.execute_command(command)
        latencies_us.append((time.perf_counter() - start_s) * 1e6)
    percentiles = statistics.quantiles(latencies_us, n=100)
    print(f"one at a time: p50 {percentiles[49]:.0f} us, p99 {percentiles[98]:.0f} us")


def time_bulk_paths(client: Client, config_path: str, executable: str, commands: list[bytes]) -> None:
    print(f"{len(commands)} commands of {len(commands[0])} bytes")
    start_s = time.perf_counter()
    completions = client.execute_commands(commands)
    print_rate("pipelined", len(commands), start_s)
    assert all(decode_result(completion).code is Code.OK for completion in completions)
    first_index, last_index = completions[0].log_index, completions[-1].log_index
    del completions

    start_s = time.perf_counter()
    payloads = [command.payload for command in Subscription(config_path, first_index, last_index)]
    print_rate("subscription", len(commands), start_s)
    assert payloads == commands

    start_s = time.perf_counter()
    subprocess.run([executable, "tail", f"--config={config_path}", f"--from={first_index}", f"--to={last_index}"],
                   stdout=subprocess.DEVNULL, check=True)
    print_rate("flatlog tail", len(commands), start_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="the cluster.toml of a cluster without other load")
    parser.add_argument("--executable", default="build/release/flatlog", help="the flatlog program")
    arguments = parser.parse_args()
    with Client(arguments.config) as client:
        time_single_commands(client, make_deposits(3000, 64))
        for count, size_bytes in ((10, 64), (200_000, 64), (100_000, 512)):
            time_bulk_paths(client, arguments.config, arguments.executable, make_deposits(count, size_bytes))


if __name__ == "__main__":
    main()
