"""On a log that takes under 500,000 entries/s, the no-ops of a mass expiry get nearly all client commands refused."""
# Extended: it takes 2 minutes, and opens 8,000,000 holds.
import json
import re
import time

from harness import Cluster, Connection, parse_arguments, report_result

HOLD_COUNT = 8_000_000
RATE = 2000
WORKLOAD = f"""seed = 1
commands = "card"
connection_count = 50
account_count = 1000
warmup_s = 1

[[phase]]
duration_s = {{duration_s}}
rate = {RATE}
arrival = "poisson"
account_zipf = 0.0
mix = {{{{ hold = 50, settle = 50 }}}}
sizes = [[72, 100]]
"""
MAX_REFUSED_COUNT = 2 * RATE  # The expiry takes over 10 s.


def add_arguments(parser):
    parser.add_argument("--write-latency-us", type=int, default=20000)
    parser.add_argument("--max-write-kib", type=int, default=64)


arguments = parse_arguments(__doc__, add_arguments)
settings = {"thread_mode": "compact", "election_timeout_ms": 1000, "segment_count": 8, "max_accounts": 10_000,
            "max_holds": 1000, "max_card_records": 2 * HOLD_COUNT + 1_000_000, "id_retention_s": 3600}
with Cluster(settings, replica_count=1) as cluster:
    cluster.start_all()
    cluster.run_checked("ledger", "set-account", "--account=1", "--currency=978", f"--credit-limit={2 * HOLD_COUNT}")
    expiry_time_s = int(time.time()) + 75
    delay_s = 3600 if arguments.control else 0
    codes = Connection(cluster, 1, 60).send_card_holds(HOLD_COUNT, lambda: expiry_time_s + delay_s - int(time.time()))
    if codes != {0}:
        raise RuntimeError(f"the holds got the result codes {codes}")
    cluster.run_checked("admin", "snapshot", "--timeout-ms=60000")
    # The manual's way to emulate a slower disk: 3 MB/s, or 24,000 of the workload's commands per second.
    cluster.stop_process(1, 15)
    text = cluster.config_path.read_text()
    for key, value in {"emulated_write_latency_us": arguments.write_latency_us, "write_depth": 1,
                       "max_write_kib": arguments.max_write_kib}.items():
        text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
    cluster.config_path.write_text(text)
    cluster.start_node(1)
    cluster.wait_for_leader()
    if time.time() > expiry_time_s - 5:
        raise RuntimeError("the set-up did not end before the expiry")
    time.sleep(max(expiry_time_s - 10 - time.time(), 0))
    workload_path = cluster.directory / "workload.toml"
    workload_path.write_text(WORKLOAD.format(duration_s=25))
    report = json.loads(cluster.run_command("bench", f"--workload={workload_path}", "--json").stdout)
    print("refusals by second:", [second["miss_count"] for second in report["seconds"]])
    print("p50_ms by second:", [round(second["client_us"]["p50"] / 1000) for second in report["seconds"]])
    print(report["misses"], cluster.run_command("ledger", "get-account", "--account=1").stdout)
report_result(report["miss_count"] <= MAX_REFUSED_COUNT, f"few refusals of {RATE} commands/s, 8% of the capacity",
              f"{report['miss_count']} refusals")
