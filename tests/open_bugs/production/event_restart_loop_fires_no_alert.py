"""An event server that exits at every start fires no alert under the packaged unit's Restart=always.

The instance has fallen behind the log during an outage, and one replica is still down. --control does not restart it.
"""
# Extended: it takes 2 minutes.

import re
import signal
import time

from harness import ROOT, Cluster, fetch_url, parse_arguments, query_prometheus, report_result, wait_until

from flatlog.card import Operation, Request, encode_request

arguments = parse_arguments(__doc__)
METRICS_PORT = 27800
OBSERVATION_S = 85  # FlatlogEventsStale needs 70 s.
unit = (ROOT / "packaging/systemd/flatlog-events.service").read_text()
restart_delay_s = float(re.search(r"(?m)^RestartSec=([\d.]+)", unit)[1])
final_exit_statuses = " ".join(re.findall(r"(?m)^RestartPreventExitStatus=(.*)", unit)).split()

with Cluster() as cluster:
    def start_event_server():
        return cluster.start_process("events", "events", f"--directory={cluster.directory}/events",
                                     "--kafka-address=127.0.0.1:27801", f"--metrics-port={METRICS_PORT}")

    leader_id = cluster.start_all()
    start_event_server()
    wait_until(lambda: fetch_url(METRICS_PORT, "/readyz")[0] == 200)
    cluster.stop_process("events", signal.SIGTERM)
    cluster.stop_process(next(replica_id for replica_id in cluster.replica_ids if replica_id != leader_id))
    payload = encode_request(
        Request(Operation.SET_ACCOUNT, account_id=1, version=1, currency=840, user_data=bytes(440))
    )
    while any(
        replica["reachable"] and replica["first_retained_index"] < 1000 for replica in cluster.get_status()["replicas"]
    ):
        cluster.commit_commands([payload] * 20_000)

    cluster.start_prometheus([leader_id], [METRICS_PORT], interval_s=3)
    process = start_event_server()
    exit_statuses, alert_names = [], set()
    deadline_s = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline_s and not alert_names:
        time.sleep(0.1)
        if process is not None and process.poll() is not None:
            exit_statuses.append(process.returncode)
            time.sleep(restart_delay_s)
            is_restarted = not arguments.control and str(process.returncode) not in final_exit_statuses
            process = start_event_server() if is_restarted else None
        alert_names = {
            labels["alertname"] for labels, _ in query_prometheus('ALERTS{job="events",alertstate="firing"}')
        }
    has_recovered = fetch_url(METRICS_PORT, "/readyz")[0] == 200
    print(cluster.read_log("events")[-600:])
report_result(alert_names or has_recovered, f"a firing alert for the event server within {OBSERVATION_S} s",
              f"firing_alerts={sorted(alert_names)} exit_statuses={exit_statuses} has_recovered={has_recovered}")
