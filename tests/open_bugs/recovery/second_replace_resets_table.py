"""The cluster.toml of a second `admin replace` has a wrong table for the first new replica, which
then cannot restart.
"""

import shutil
import signal
import subprocess
import tomllib

from harness import Workspace, parse_arguments, poll_until, report_result, wait_until

arguments = parse_arguments(__doc__)
for number in range(1, 8):
    subprocess.run(["ip", "address", "add", f"10.27.0.{number}/32", "dev", "lo"], check=True)


def read_table(config_path, replica_id):
    return next(table for table in tomllib.loads(config_path.read_text())["replica"] if table["id"] == replica_id)


def start_host(replica_id, config_path):
    """Each host has a directory with its own copy of cluster.toml, and its volume at the relative path `volume`."""
    host_directory = workspace.directory / f"host-{replica_id}"
    (host_directory / "volume").mkdir(parents=True, exist_ok=True)
    cluster.node_config_paths[replica_id] = shutil.copy(config_path, host_directory)
    if replica_id <= 5:
        assert cluster.start_process(replica_id, "format", f"--replica={replica_id}").wait() == 0
    cluster.start_node(replica_id)


def replace_voter(old_id, new_id):
    config_path = workspace.directory / f"log-{new_id}/cluster.toml"
    command = cluster.start_process("replace", "admin", "replace", f"--replica={old_id}", f"--host=10.27.0.{new_id}",
                                    f"--port={27000 + new_id}", f"--output={config_path.parent}", "--timeout-ms=40000")
    wait_until(lambda: config_path.exists() or command.poll() is not None)
    if command.poll() is not None:
        return None
    start_host(new_id, config_path)
    assert poll_until(lambda: command.poll() == 0, 40), cluster.read_log("replace") + cluster.read_log(new_id)
    cluster.stop_process(old_id, signal.SIGTERM)
    return config_path


with Workspace() as workspace:
    cluster = workspace.init_cluster(
        "operator",
        5,
        settings={"insecure": "true"} | {f"replica.{number}.data_directory": "volume" for number in range(1, 6)},
        init_options=["--hosts=" + ",".join(f"10.27.0.{number}" for number in range(1, 6)), "--sites=a,b,c"],
    )
    for replica_id in range(1, 6):
        start_host(replica_id, cluster.config_path)
    cluster.wait_for_leader()
    cluster.create_accounts()
    first_path = replace_voter(1, 6)
    assert first_path, cluster.read_log("replace")
    if arguments.control:
        shutil.copy(first_path, cluster.config_path)
    second_path = replace_voter(4, 7)
    if second_path is None:
        report_result(
            "cluster.toml" in cluster.read_log("replace"),
            "a correct table or a refusal that names cluster.toml",
            cluster.read_log("replace").strip().splitlines()[-1],
        )
    expected_table, table = read_table(first_path, 6), read_table(second_path, 6)
    print(f"the table of replica 6 was {expected_table}, and is now {table}")
    # Step 5 of the runbook, and later a restart.
    shutil.copy(second_path, cluster.node_config_paths[6])
    cluster.stop_process(6, signal.SIGTERM)
    process = cluster.start_node(6)
    poll_until(lambda: process.poll() is not None or cluster.get_node_status(6).get("verified"), 30)
    print("\n".join(cluster.read_log(6).splitlines()[-3:]))
    changed_keys = sorted(key for key in expected_table if table.get(key) != expected_table[key])
    report_result(not changed_keys and process.poll() is None, "an unchanged table, and a running replica 6",
                  f"changed_keys={changed_keys}, exit_status={process.poll()}")
