"""A running event server must keep its certificate if the new one is such that it refuses to start with it."""

import time

from harness import EVENT_METRICS_PORT, HISTORY_PORT, HOST, Cluster, fetch_url, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Cluster(init_options=["--tls"], replica_count=1) as cluster:
    cluster.start_all()
    cluster.issue_certificate("events", "--role=subscriber", f"--host={HOST}")
    cluster.start_event_server()
    context = cluster.create_tls_context("subscriber")
    assert fetch_url(HISTORY_PORT, "/accounts/1", context)[0] == 200
    # A fix may also refuse this renewal, or keep the hosts.
    cluster.run_command(
        "admin", "issue-certificate", "--name=events", *([] if arguments.control else ["--role=subscriber"])
    )
    time.sleep(4)
    status, body = fetch_url(HISTORY_PORT, "/accounts/1", context)
    readiness_status = fetch_url(EVENT_METRICS_PORT, "/readyz")[0]
    print(cluster.read_log("events-0"))
report_result(status == 200, "that a new consumer connects after the renewal",
              f"status {status} {body.strip()[:130]}, with /readyz {readiness_status}")
