"""A client whose certificate the event server refuses must get the cause, as it does from a node."""

import re

from harness import HISTORY_PORT, HOST, Cluster, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Cluster(init_options=["--tls"], replica_count=1) as cluster:
    cluster.start_all()
    cluster.issue_certificate("events", "--role=subscriber", f"--host={HOST}")
    cluster.start_event_server()
    result = (
        cluster.run_command("ledger", "get-account", "--account=1", "--certificate=subscriber")
        if arguments.control
        else cluster.run_command("history", "account", 1, f"--server={HOST}:{HISTORY_PORT}", "--certificate=client")
    )
assert result.returncode != 0
report_result(
    bool(re.search("role|certificate|access denied", result.stderr)),
    "an error that names the certificate or role",
    repr(result.stderr[-160:]),
)
