"""During a save, a backup gets a diverged snapshot once an archiver's download has timed out.

--control starts no archiver.
"""
# Extended: it takes about a minute.

import time

from harness import Cluster, build_cpp_program, parse_arguments, report_result


def count_wrong_downloads(cluster, command, *options):
    """Runs 12 instances of `command`, which select their sources at random."""
    directories = [cluster.directory / f"{command}{number}" for number in range(12)]
    processes = [cluster.start_process(path.name, command, "--directory", path, *options) for path in directories]
    exit_statuses = [process.wait() for process in processes]
    return sum(exit_status == 0 and any(path.is_file() and b"WRONG STATE" in path.read_bytes()
                                        for path in directory.rglob("*"))
               for exit_status, directory in zip(exit_statuses, directories))


is_control = parse_arguments(__doc__).control
with Cluster({"state_machine": "padded", "election_timeout_ms": 200, "snapshot_mib_per_s": 1}) as cluster:
    server = build_cpp_program("padded_server.cc", cluster.directory)
    for replica_id, text in enumerate(["RIGHT STATE", "RIGHT STATE", "WRONG STATE"], 1):
        cluster.run_checked("format", f"--replica={replica_id}")
        cluster.start_program(replica_id, server, cluster.config_path, replica_id, text)
    cluster.run_checked("status", "--wait-ms=60000")
    cluster.run_checked("admin", "transfer-leadership", "--replica=1")
    cluster.commit_commands([b"c" * 900] * 30000)
    cluster.run_checked("admin", "snapshot")
    cluster.commit_commands([b"c"])
    cluster.start_process("save", "admin", "snapshot")
    time.sleep(0.5)
    last_index = cluster.commit_commands([b"c"])[0].log_index
    if is_control:
        time.sleep(5)
    else:
        count_wrong_downloads(cluster, "archive", "--allow-gap", f"--to={last_index}")
    wrong_count = count_wrong_downloads(cluster, "backup")
report_result(wrong_count == 0, "no backup with the wrong state", wrong_count)
