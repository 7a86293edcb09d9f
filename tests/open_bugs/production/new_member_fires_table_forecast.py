"""A new member reports empty tables until it has caught up, so FlatlogTableFillsSoon triggers although no table grows.

--control scrapes the new member only after it has caught up. --firing waits for the rule's 5 minutes.
"""

import time

from harness import (BASE_PORT, Cluster, fetch_url, get_alert_state, parse_arguments, query_prometheus, report_result,
                     wait_until)

from flatlog.card import Operation, Request, encode_request

arguments = parse_arguments(__doc__, lambda parser: parser.add_argument("--firing", action="store_true"))

with Cluster({"max_accounts": 10_000}) as cluster:
    cluster.start_all()
    cluster.commit_commands(
        [
            encode_request(Request(Operation.SET_ACCOUNT, account_id=account_id, version=1, currency=840))
            for account_id in range(1, 6001)
        ]
    )
    with cluster.config_path.open("a") as config_file:
        config_file.write(f'\n[[replica]]\nid = 4\nhost = "127.0.0.1"\nport = {BASE_PORT + 3}\n'
                          f"metrics_port = {BASE_PORT + 53}\nfounding_member = false\n")
    cluster.run_checked("admin", "wait-healthy")
    cluster.start_node(4)
    wait_until(lambda: "flatlog_term" in fetch_url(BASE_PORT + 53, "/metrics")[1])
    if not arguments.control:
        cluster.start_prometheus([1, 2, 4])
    cluster.run_checked("admin", "replace", "--replica=3", "--with=4", "--timeout-ms=60000")
    cluster.run_checked("admin", "wait-healthy")
    if arguments.control:
        cluster.start_prometheus([1, 2, 4])
    time.sleep(330 if arguments.firing else 15)
    alert_state = get_alert_state("FlatlogTableFillsSoon")
    used_counts = [value for _, value in query_prometheus('flatlog_table_used{table="max_accounts"}')]
    assert used_counts == [6000] * 3, used_counts
report_result(
    alert_state == "inactive",
    "alert_state=inactive with a constant 6,000 of 10,000 accounts",
    f"alert_state={alert_state}",
)
