"""A killed event server without --archive cannot resume, although the node retains all entries after its events.

--control stops it with SIGTERM.
"""

import signal

from harness import Cluster, EventInstance, parse_arguments, report_result, wait_until

INDEX_NOT_RETAINED_STATUS = 3


def commit_batch():
    """Commits about a quarter of a segment, and returns the last index."""
    return max(completion.log_index for completion in cluster.commit_commands([bytes(500)] * 500))


def read_entry(index):
    """Returns the exit status."""
    return cluster.run_command("tail", f"--from={index}", f"--to={index}").returncode


arguments = parse_arguments(__doc__)
with Cluster({"segment_size_mib": 1, "segment_count": 32, "max_write_kib": 256}, replica_count=1) as cluster:
    cluster.start_all()
    instance = EventInstance(cluster, 1).start_process()
    instance.wait_for_index(saved_index := commit_batch()).stop_process()
    instance.start_process()
    for _ in range(10):  # Less than the 4 segments between two saves.
        stored_index = commit_batch()
    wait_until(lambda: instance.read_metric("events_durable_index") >= stored_index)
    instance.stop_process(signal.SIGTERM if arguments.control else signal.SIGKILL)
    while read_entry(saved_index + 100) != INDEX_NOT_RETAINED_STATUS:
        last_index = commit_batch()
    assert read_entry(stored_index + 1) == 0
    process = instance.start_process().process
    wait_until(lambda: process.poll() is not None or instance.read_metric("events_last_index") >= last_index)
    exit_status = process.poll()
    assert exit_status in (None, INDEX_NOT_RETAINED_STATUS), cluster.read_log(instance.name)
report_result(exit_status is None, f"the events after index {stored_index}", f"exit_status={exit_status}")
