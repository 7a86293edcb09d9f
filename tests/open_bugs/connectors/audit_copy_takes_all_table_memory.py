"""The audit's copy takes all of a replica's table memory, not half."""

import re
from pathlib import Path

from harness import ROOT, Cluster, EventInstance, encode_set_account, parse_arguments, report_result, wait_until

MAX_ACCOUNTS = 3_000_000
TABLE_MIB = MAX_ACCOUNTS * 59 >> 20  # By docs/operations/deployment.md. The other tables are small.
BASE_MIB = 50  # For the rest of the process.

arguments = parse_arguments(__doc__)
claims_half = "half the [memory]" in (ROOT / "docs/guide/audit.md").read_text()
limit_mib = (TABLE_MIB // 2 if claims_half else TABLE_MIB * 3 // 2) + BASE_MIB
account_count = 10 if arguments.control else MAX_ACCOUNTS
settings = {"max_accounts": MAX_ACCOUNTS, "max_card_records": 1000, "segment_size_mib": 32, "segment_count": 4,
            "ring_size_mib": 32, "allow_volatile_storage": "true"}
with Cluster(settings, replica_count=1, parent_directory="/dev/shm") as cluster:
    cluster.start_all()
    head, tail = encode_set_account(0)[:8], encode_set_account(0)[16:]
    for start in range(0, account_count, 200_000):
        last_index = max(
            cluster.commit_ok_commands(
                head + account_id.to_bytes(8, "little") + tail
                for account_id in range(start, min(account_count, start + 200_000))
            )
        )
    reader = cluster.start_process("tail", "tail", "--results", f"--from={last_index}")
    instance = EventInstance(cluster, 1, f"--from={last_index}", has_history=False).start_process()
    wait_until(lambda: f'"index":{last_index}' in cluster.read_log("tail"))
    instance.wait_for_metric("events_last_index", last_index)
    sizes_mib = [int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
                 for process in (reader, instance.process)]
report_result(max(sizes_mib) <= limit_mib, f"at most {limit_mib} MiB for a replica's tables of {TABLE_MIB} MiB",
              "{} MiB in tail --results and {} MiB in the event server".format(*sizes_mib))
