"""A metric must show that the certificate of an event server expires within 30 days."""

import time

from harness import (BASE_PORT, EVENT_METRICS_PORT, HISTORY_PORT, HOST, Cluster, fetch_url, parse_arguments, poll_until,
                     read_metrics, report_result)


def list_expiring_certificates():
    return [name for port in (BASE_PORT + 50, EVENT_METRICS_PORT) for name, value in read_metrics(port).items()
            if "certificate_expiry" in name and value - time.time() < 30 * 86400]


arguments = parse_arguments(__doc__)
with Cluster(init_options=["--tls"], replica_count=1) as cluster:
    cluster.start_all()
    cluster.issue_certificate(
        "events", "--role=subscriber", f"--host={HOST}", f"--days={825 if arguments.control else 1}"
    )
    if arguments.control:
        cluster.issue_certificate("subscriber", "--days=1")
    cluster.start_event_server()
    assert fetch_url(HISTORY_PORT, "/accounts/1", cluster.create_tls_context("subscriber"))[0] == 200
    names = poll_until(list_expiring_certificates, 5)
    print("warnings:", cluster.get_status()["warnings"])
report_result(bool(names), "a metric for the certificate that expires tomorrow", names)
