"""Checks that the buffers into which hot threads decrypt commands are locked in memory. The control uses no TLS."""
# Extended: it pins CPUs.
import os
import re

from harness import (COMMAND, SMALL_SETTINGS, Cluster, Connection, create_dedicated_settings, parse_arguments,
                     report_result)

CONNECTION_COUNT = 400
MAX_MAPPING_KIB = 256 * 1024  # Only the arena is larger.


def read_writable_mappings(process_id):
    """Yields (start, end, is_locked, resident_kib) for each private, writable mapping with resident pages."""
    with open(f"/proc/{process_id}/smaps") as smaps:
        blocks = re.split(r"(?m)^(?=[0-9a-f]+-[0-9a-f]+ )", smaps.read())[1:]
    for block in blocks:
        start, end = (int(text, 16) for text in block.split()[0].split("-"))
        flags = re.search(r"VmFlags:(.*)", block)[1].split()
        resident_kib = int(re.search(r"Rss:\s+(\d+)", block)[1])
        if "wr" in flags and "sh" not in flags and resident_kib:
            yield start, end, "lo" in flags, resident_kib


arguments = parse_arguments(__doc__)
with Cluster(SMALL_SETTINGS | create_dedicated_settings(3, 1), 1, [] if arguments.control else ["--tls"]) as cluster:
    leader_id = cluster.start_all()
    process_id = cluster.processes[leader_id].pid
    if "not locked" in cluster.read_log(leader_id):
        raise RuntimeError("the case needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK")
    tls_context = None if arguments.control else cluster.create_tls_context()
    connections = [Connection(cluster, leader_id, tls_context=tls_context) for _ in range(CONNECTION_COUNT)]
    marker = os.urandom(16).hex().encode()
    for connection in connections:
        status = connection.execute_request(COMMAND, connection.register_session(), 1, 1, bytes(64) + marker)[0]
        if status != "ok":
            raise RuntimeError(f"a command got status={status}")
    unlocked_count = unlocked_kib = 0
    with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
        for start, end, is_locked, resident_kib in read_writable_mappings(process_id):
            if is_locked:
                continue
            if end - start > MAX_MAPPING_KIB * 1024:
                raise RuntimeError(f"a mapping of {end - start} bytes is not locked")
            unlocked_kib += resident_kib
            unlocked_count += os.pread(memory.fileno(), end - start, start).count(marker)
report_result(unlocked_count == 0, f"0 of {CONNECTION_COUNT} commands in memory that is not locked",
              f"{unlocked_count}, in {unlocked_kib} KiB of such memory")
