"""Each fork() of an embedding program makes its hot threads page-fault.

The replica runs in compact mode, which has the same faults as dedicated mode and does not spin.
--control starts the child processes with posix_spawn().
"""

import subprocess
import time

from harness import Cluster, build_cpp_program, parse_arguments, report_result

CHILD_COUNT = 3
COUNTER_UPDATE_DELAY_S = 0.5


def count_page_faults(cluster):
    cluster.create_accounts(range(1, 101))
    time.sleep(COUNTER_UPDATE_DELAY_S)
    return cluster.get_node_status(1)["hot_path_page_faults"]


arguments = parse_arguments(__doc__)
with Cluster(replica_count=1) as cluster:
    server_path = build_cpp_program("forking_server.cc", cluster.directory)
    cluster.run_checked("format", "--replica=1")
    server = cluster.start_program(1, server_path, cluster.config_path, 1, stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, text=True)
    cluster.wait_for_leader()
    initial_fault_count = count_page_faults(cluster)
    for _ in range(CHILD_COUNT):
        print("posix_spawn" if arguments.control else "fork", file=server.stdin, flush=True)
        if (line := server.stdout.readline()) != "exited\n":
            raise RuntimeError(f"the server printed line={line!r} instead of 'exited': {cluster.read_log(1)}")
    fault_count = count_page_faults(cluster) - initial_fault_count
report_result(fault_count == 0, f"fault_count=0 with child_count={CHILD_COUNT}", f"fault_count={fault_count}")
