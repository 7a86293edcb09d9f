"""`admin drain` of a healthy voter times out on a learner's stalled disk. --control leaves the disk working."""

from harness import Workspace, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    cluster = workspace.start_cluster("cluster", 3, settings={
        "election_timeout_ms": 1000, "fault_injection": "true", "disk_stall_timeout_ms": 30000})
    cluster.start_spares([4], "east")
    cluster.run_checked("admin", "add-learner", "--replica=4")
    cluster.run_checked("admin", "wait-healthy", "--replica=4", "--timeout-ms=60000")
    follower_id = cluster.wait_for_leader() % 3 + 1
    if not arguments.control:
        cluster.run_checked("admin", "inject-fault", "--replica=4", "--disk-delay-us=50000000")
    result = cluster.run_command("admin", "drain", f"--replica={follower_id}")
report_result(result.returncode == 0, "exit status 0 with three healthy voters", f"exit status {result.returncode}")
