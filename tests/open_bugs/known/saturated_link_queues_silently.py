"""32 clients send three times as many bytes as their link to the leader carries, and wait for seconds.

--control omits the rate limit.
"""

from harness import Cluster, build_cpp_program, create_hosts, parse_arguments, run_shell
from queueing import report_outcomes, run_load

arguments = parse_arguments(__doc__)
prefixes = create_hosts(4)
with Cluster({"state_machine": "sequencer", "insecure": "true", "segment_size_mib": 16},
             ["--hosts=10.27.0.1,10.27.0.2,10.27.0.3"]) as cluster:
    cluster.prefixes = prefixes
    load_path = build_cpp_program("open_loop_load.cc", cluster.directory)
    cluster.start_all()
    if not arguments.control:
        run_shell("tc -n host4 qdisc add dev eth0 root tbf rate 3mbit burst 16kb latency 20ms")
    outcomes = run_load(load_path, cluster, "command", 32, 4000, size_bytes=256, prefix=prefixes[4])
report_outcomes(outcomes)
