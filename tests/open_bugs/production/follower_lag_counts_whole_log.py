"""After the leader of an idle cluster is killed, its lag is reported as the whole log, and FollowerLagging triggers.

--control kills a follower instead.
"""

import time

from harness import Cluster, get_alert_state, parse_arguments, report_result, wait_until

from flatlog.card import Operation, Request, encode_request

arguments = parse_arguments(__doc__)

with Cluster({"segment_size_mib": 16}) as cluster:
    cluster.start_all()
    cluster.commit_commands(
        [encode_request(Request(Operation.SET_ACCOUNT, account_id=1, version=1, currency=840))] * 110_000
    )
    cluster.run_checked("admin", "wait-healthy")
    leader_id = cluster.wait_for_leader()
    cluster.start_prometheus(cluster.replica_ids)
    stored_index = cluster.get_commit_index()
    killed_id = leader_id % 3 + 1 if arguments.control else leader_id
    cluster.stop_process(killed_id)
    leader_id = wait_until(lambda: cluster.get_status().get("leader_id"))
    time.sleep(5)
    reported_lag = cluster.read_metrics(leader_id).get(f'flatlog_follower_lag_entries{{follower="{killed_id}"}}', 0)
    actual_lag = cluster.get_commit_index() - stored_index
    alert_state = get_alert_state("FlatlogFollowerLagging")
report_result(
    reported_lag < 1000 and alert_state == "inactive",
    f"a lag of about {actual_lag} or none, and alert_state=inactive",
    f"flatlog_follower_lag_entries={reported_lag:.0f} alert_state={alert_state}",
)
