"""An event server that starts at index 1 reports flatlog_events_retained_seconds of 57 years.

--control starts it at a later index.
"""

import re

from harness import Cluster, fetch_url, parse_arguments, report_result, wait_until

arguments = parse_arguments(__doc__)
METRICS_PORT = 27800

with Cluster() as cluster:
    cluster.start_all()
    cluster.run_checked("ledger", "set-account", "--account=1", "--currency=840")
    cluster.start_process(
        "events",
        "events",
        f"--directory={cluster.directory}/events",
        "--kafka-address=127.0.0.1:27801",
        f"--metrics-port={METRICS_PORT}",
        *["--from=3"] * arguments.control,
    )
    wait_until(lambda: fetch_url(METRICS_PORT, "/readyz")[0] == 200)
    retained_s = float(
        re.search(r"(?m)^flatlog_events_retained_seconds (\S+)", fetch_url(METRICS_PORT, "/metrics")[1])[1]
    )
report_result(0 <= retained_s < 300, "flatlog_events_retained_seconds below 300 in a new cluster", f"{retained_s:.0f}")
