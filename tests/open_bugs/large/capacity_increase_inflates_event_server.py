"""Any capacity increase makes the event server hold its state and a whole snapshot of it in memory at once."""
# Extended: it commits 11,500,000 commands.
import re
import urllib.request
from pathlib import Path

from harness import EXECUTABLE, Cluster, Connection, parse_arguments, report_result, wait_until

OUTCOME_COUNT = 11_500_000
MAX_GROWTH_RATIO = 0.2


def read_memory_mib(field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{server.pid}/status").read_text())[1]) // 1024


def wait_for_events():
    commit_index = cluster.read_metrics(1)["flatlog_commit_index"]

    def has_stored_events():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open("http://127.0.0.1:8081/metrics", timeout=30).read().decode()
        return int(re.search(r"(?m)^flatlog_events_durable_index (\d+)", text)[1]) >= commit_index

    wait_until(has_stored_events, 120)


arguments = parse_arguments(__doc__)
settings = {"thread_mode": "compact", "election_timeout_ms": 1000, "segment_count": 16, "max_accounts": 1000,
            "max_holds": 1000, "max_card_records": 12_000_000, "max_window_slots": 65536, "id_retention_s": 3600}
with Cluster(settings, replica_count=1) as cluster:
    cluster.start_all()
    server = cluster.start_program("events", [EXECUTABLE, "events", f"--config={cluster.config_path}",
                                              f"--directory={cluster.directory / 'events'}", "--metrics-port=8081",
                                              "--retention-mib=256"])
    Connection(cluster, 1, timeout_s=60).send_card_holds(OUTCOME_COUNT)  # Each decline records an outcome.
    wait_for_events()
    cluster.stop_process(1, 15)
    if not arguments.control:
        cluster.config_path.write_text(
            cluster.config_path.read_text().replace("max_accounts = 1000\n", "max_accounts = 1001\n"))
    resident_mib = read_memory_mib("VmRSS")
    Path(f"/proc/{server.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    cluster.start_node(1)
    wait_until(lambda: cluster.get_status().get("tables", {}).get("max_accounts", {}).get("capacity")
               == (1000 if arguments.control else 1001))
    wait_for_events()
    peak_mib = read_memory_mib("VmHWM")
report_result(peak_mib <= (1 + MAX_GROWTH_RATIO) * resident_mib,
              f"an event server that stays near its {resident_mib} MiB", f"a peak of {peak_mib} MiB")
