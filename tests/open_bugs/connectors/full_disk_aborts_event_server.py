"""A full disk aborts an instance with the history."""

import subprocess

from harness import Cluster, EventInstance, encode_set_account, parse_arguments, poll_until, report_result, run_shell

arguments = parse_arguments(__doc__)
with Cluster({"allow_volatile_storage": "true"}, replica_count=1) as cluster:
    cluster.start_all()
    [index] = cluster.commit_ok_commands([encode_set_account(1)])
    volume = cluster.directory / "volume"
    run_shell(f"mkdir {volume}; mount -t tmpfs -o size=32m tmpfs {volume}")
    cluster.callback(run_shell, f"umount -l {volume}")
    instance = EventInstance(cluster, 1, has_history=not arguments.control)
    instance.directory = volume / "events"
    instance.start_process().wait_for_metric("events_durable_index", index)
    subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4k"], capture_output=True)
    cluster.commit_ok_commands(map(encode_set_account, range(2, 100)))
    poll_until(lambda: instance.process.poll() is not None, 20)
    status, log = instance.process.returncode, cluster.read_log(instance.name)
    print(log, end="")
    names_cause = "No space left on device" in log
report_result(
    status in (None, 1) and names_cause,
    "exit status 1 and a message that names the failed write",
    (f"signal {-status}" if (status or 0) < 0 else f"status {status}")
    + ("" if names_cause else " and no such message"),
)
