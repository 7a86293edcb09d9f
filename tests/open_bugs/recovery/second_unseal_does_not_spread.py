"""Replicas that remember the end of an earlier seal ignore that of the next, so a returning replica seals them."""

import time

from harness import Workspace, parse_arguments, poll_until, report_result

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    cluster = workspace.start_cluster("cluster", 5)
    cluster.create_accounts()
    for absent_ids in [[2]] if arguments.control else [[], [2]]:
        cluster.kill_nodes([3, 4, 5])
        time.sleep(1.5)
        cluster.run_checked("admin", "seal")
        cluster.kill_nodes(absent_ids)
        cluster.run_checked("admin", "unseal")
        cluster.start_nodes([3, 4, 5])
        cluster.wait_for_leader()
        time.sleep(1)
    cluster.kill_nodes([1])
    cluster.wait_for_leader()
    cluster.start_node(2)
    is_sealed = poll_until(lambda: cluster.get_node_status(3).get("wait_reason") == "sealed", 3)
    report_result(not is_sealed, "no seal after `admin unseal`", f"{is_sealed=}")
