"""`recover` reports a sealed voter if its survivor was replaced while it was down, and the old cluster commits.

It runs with the file of another operator, which lacks the table that `admin replace` appends.
"""

import json
import time

from harness import Gateway, Workspace, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    cluster = workspace.start_cluster("old", 3)
    cluster.create_accounts()
    cluster.run_checked("admin", "wait-healthy")
    cluster.kill_nodes([3])
    cluster.wait_for_leader()
    outdated_text = cluster.config_path.read_text()
    lost_ids = [1, 2] if arguments.control else [1, 2, cluster.replace_voter(3, port=27010)]
    cluster.kill_nodes(lost_ids)
    cluster.config_path.write_text(outdated_text)
    cluster.start_node(3)
    time.sleep(2)
    output = cluster.run_checked("recover", "--survivors=3", "--lost-replicas=1,2", "--replicas=1", "--base-port=28000",
                                 f"--directory={workspace.directory / 'new'}", "--json")
    voter_sealed = json.loads(output)["voter_sealed"]
    cluster.start_nodes(lost_ids)
    gateway = Gateway(cluster.config_path)
    time.sleep(4)
    acknowledged_count = gateway.stop()
    report_result(not voter_sealed or acknowledged_count == 0, "no acknowledged post beside a sealed voter",
                  f"{voter_sealed=} {acknowledged_count=}")
