"""After the runbook's steps for raising a capacity, `admin replace` writes a cluster.toml with
which no replica can run.

--control also raises the key in the operator's file, which the runbook does not ask for.
"""

from harness import BASE_PORT, EXECUTABLE, ClusterWithOperatorFile, parse_arguments, report_result, wait_until

arguments = parse_arguments(__doc__)

with ClusterWithOperatorFile() as cluster:
    cluster.start_all()
    cluster.change_setting("max_accounts", 200_000, changes_operator_file=arguments.control)

    output_path = cluster.directory / "log-4/cluster.toml"
    replace = cluster.start_process(
        "replace",
        "admin",
        "replace",
        "--replica=3",
        "--host=127.0.0.1",
        f"--port={BASE_PORT + 3}",
        f"--output={output_path.parent}",
        "--timeout-ms=40000",
    )
    wait_until(lambda: output_path.exists() or replace.poll() is not None)
    if not output_path.exists():
        assert "max_accounts" in cluster.read_log("replace"), cluster.read_log("replace")
        report_result(True, "a usable file, or a refusal that names max_accounts", "such a refusal")
    new_replica = cluster.start_program(4, [EXECUTABLE, "serve", "--replica=4", f"--config={output_path}"])
    wait_until(lambda: replace.poll() is not None or new_replica.poll() is not None)
    replace_status, replica_status = replace.poll(), new_replica.poll()
    last_line = cluster.read_log(4).strip().splitlines()[-1]
report_result(replace_status == 0 and replica_status is None, "replica 4 to become a voter",
              f"replace_exit_status={replace_status} replica_exit_status={replica_status}: {last_line[28:]}")
