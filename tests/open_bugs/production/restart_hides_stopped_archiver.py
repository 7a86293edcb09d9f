"""After one follower restarts, `status` reports a recent report of a dead archiver, and ArchiverStopped resolves.

--control restarts no replica.
"""

import time

from harness import Cluster, get_alert_state, parse_arguments, report_result, wait_until

arguments = parse_arguments(__doc__)

with Cluster() as cluster:
    leader_id = cluster.start_all()
    cluster.start_prometheus(cluster.replica_ids)
    cluster.start_process("archiver", "archive", f"--directory={cluster.directory}/archive")
    cluster.run_checked("ledger", "set-account", "--account=1", "--currency=840")
    wait_until(lambda: (cluster.get_status()["archive"] or {}).get("index", 0) >= cluster.get_commit_index())
    cluster.stop_process("archiver")
    stop_time_s = time.monotonic()
    wait_until(lambda: get_alert_state("FlatlogArchiverStopped") == "firing")
    wait_until(lambda: any("no archiver has reported" in warning for warning in cluster.get_status()["warnings"]))
    if not arguments.control:
        cluster.restart_node(next(replica_id for replica_id in cluster.replica_ids if replica_id != leader_id))
    time.sleep(5)
    status = cluster.get_status()
    alert_state = get_alert_state("FlatlogArchiverStopped")
    silence_s = time.monotonic() - stop_time_s
has_warning = any("archiver" in warning for warning in status["warnings"])
report_result(
    alert_state == "firing" and has_warning and status["archive"]["report_age_s"] > 30,
    f"alert_state=firing, a warning, and report_age_s of about {silence_s:.0f}",
    f"alert_state={alert_state} warnings={status['warnings']} report_age_s={status['archive']['report_age_s']}",
)
