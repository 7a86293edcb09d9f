"""Unwritten events take far more than 300 MiB."""
# Extended: it freezes a file system on a loop device.

import os
import re
import sys
import time
from pathlib import Path

from harness import (
    Cluster,
    EventInstance,
    encode_hold,
    encode_set_account,
    parse_arguments,
    poll_until,
    report_result,
    run_shell,
)

MAX_GROWTH_MIB = 300
GATEWAY_COUNT = 4
PAYLOAD = encode_hold(1, 1, 1)
# It sends one command at a time.
GATEWAY = """
import sys, flatlog
with flatlog.Client(sys.argv[1]) as client:
    while True:
        client.execute_commands([bytes.fromhex(sys.argv[2])])
"""


def add_arguments(parser):
    parser.add_argument("--partitions", type=int, default=256)
    parser.add_argument("--duration-s", type=int, default=80)


def read_anonymous_mib(process):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


arguments = parse_arguments(__doc__, add_arguments)
# The replica's log is in memory, so that the rate does not depend on this host's disk.
with Cluster({"allow_volatile_storage": "true"}, replica_count=1, parent_directory="/dev/shm") as cluster:
    cluster.start_all()
    volume = cluster.directory / "volume"
    run_shell(
        f"truncate -s 1G {volume}.img; mkfs.ext4 -q {volume}.img; mkdir {volume}; mount -o loop {volume}.img {volume}"
    )
    cluster.callback(run_shell, f"umount -l {volume}")
    instance = EventInstance(cluster, 1, f"--partitions={arguments.partitions}", has_history=False)
    instance.directory = volume / "events"
    instance.start_process()
    cluster.commit_ok_commands([encode_set_account(1)])
    instance.wait_until_ready()
    time.sleep(1)
    initial_mib = read_anonymous_mib(instance.process)
    if not arguments.control:
        run_shell(f"fsfreeze --freeze {volume}")
        cluster.callback(run_shell, f"fsfreeze --unfreeze {volume}")
    for number in range(GATEWAY_COUNT):
        cluster.start_program(f"gateway-{number}", [sys.executable, "-c", GATEWAY, cluster.config_path, PAYLOAD.hex()],
                              env=os.environ | {"PYTHONPATH": sys.path[0]})
    start_s = time.monotonic()
    poll_until(lambda: read_anonymous_mib(instance.process) - initial_mib > 1.5 * MAX_GROWTH_MIB, arguments.duration_s)
    growth_mib, duration_s = read_anonymous_mib(instance.process) - initial_mib, time.monotonic() - start_s
    event_count = instance.read_metric("events_published_total")
    if growth_mib <= MAX_GROWTH_MIB and event_count < 50_000:
        raise RuntimeError(f"event_count={event_count} is too low: {cluster.read_log('gateway-0')}")
report_result(growth_mib <= MAX_GROWTH_MIB, f"at most {MAX_GROWTH_MIB} MiB for unwritten events",
              f"{growth_mib} MiB after {duration_s:.0f} s and {event_count} events of about "
              f"{event_count * (175 + len(PAYLOAD)) >> 20} MiB")
