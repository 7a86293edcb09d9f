"""After the documented renewal of a running gateway's certificate, `status` and the critical alert
still report its expiry.

--control also restarts the gateway's client.
"""

import time

from harness import Cluster, get_alert_state, parse_arguments, poll_until, report_result, wait_until

from flatlog import CardLedger, Client

arguments = parse_arguments(__doc__)

with Cluster(init_options=["--tls"]) as cluster:
    cluster.start_all()
    cluster.start_prometheus(cluster.replica_ids)
    cluster.run_checked("admin", "issue-certificate", "--name=gateway-1", "--days=2")
    client = Client(cluster.config_path, identity="gateway-1")
    CardLedger(client).get_account(1)
    wait_until(lambda: get_alert_state("FlatlogCertificateExpires") == "firing")
    cluster.run_checked("admin", "issue-certificate", "--name=gateway-1")
    if arguments.control:
        client.close()
        client = Client(cluster.config_path, identity="gateway-1")
    time.sleep(2)

    def is_alert_resolved():
        CardLedger(client).get_account(1)
        return get_alert_state("FlatlogCertificateExpires") == "inactive"

    poll_until(is_alert_resolved, 40)
    alert_state, warnings = get_alert_state("FlatlogCertificateExpires"), cluster.get_status()["warnings"]
    client.close()
report_result(alert_state == "inactive" and not warnings, "alert_state=inactive and no warning after the renewal",
              f"alert_state={alert_state} warnings={warnings}")
