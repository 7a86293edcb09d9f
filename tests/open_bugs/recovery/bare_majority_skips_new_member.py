"""`admin allow-bare-majority` does not reach a voter that `admin replace` added, so the cluster
stays without a leader.
"""

import time

from harness import Workspace, describe_result, parse_arguments, poll_until, report_result, wait_until

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    cluster = workspace.start_cluster("cluster", 5)
    cluster.create_accounts()
    new_id = cluster.replace_voter(2, port=27010)
    cluster.run_checked("admin", "wait-healthy")
    time.sleep(1)
    if arguments.control:
        cluster.config_path.write_text(cluster.node_config_paths[new_id].read_text())
    # A power loss, after which three of the five hosts return.
    cluster.kill_all()
    for node_id in (1, 3, new_id):
        cluster.remove_marker(node_id)
        cluster.start_node(node_id)
    wait_until(lambda: "allow-bare-majority" in (cluster.get_status().get("explanation") or ""))
    wait_until(lambda: cluster.get_node_status(new_id).get("reachable"))
    print(cluster.run_command("status").stdout.split("Settings")[0])
    for _ in range(2):
        result = cluster.run_command("admin", "allow-bare-majority")
        print(describe_result(result))
        if leader_id := poll_until(lambda: cluster.get_status().get("leader_id"), 12):
            break
    report_result(bool(leader_id), "a leader after `admin allow-bare-majority`",
                  f"leader_id={leader_id} after {describe_result(result)}")
