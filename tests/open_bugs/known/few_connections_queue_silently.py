"""Four clients send more than the leader admits while log writes take 60 ms, and wait for seconds.

--control sends a tenth.
"""

from harness import Cluster, build_cpp_program, parse_arguments
from queueing import report_outcomes, run_load

arguments = parse_arguments(__doc__)
with Cluster({"state_machine": "sequencer", "queue_size_kib": None, "max_write_kib": None, "segment_size_mib": 32,
              "ring_size_mib": 64, "allow_volatile_storage": "true", "emulated_write_latency_us": 60_000},
             parent_directory="/dev/shm") as cluster:
    load_path = build_cpp_program("open_loop_load.cc", cluster.directory)
    cluster.start_all()
    outcomes = run_load(load_path, cluster, "command", 4, 3000 if arguments.control else 30_000, window_size=8192,
                        size_bytes=512)
report_outcomes(outcomes)
