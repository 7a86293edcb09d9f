"""32 clients send twice as many queries of 10 ms as the leader can answer, and none gets ok or busy.

--control sends a tenth.
"""

from harness import Cluster, parse_arguments
from queueing import build_programs, report_outcomes, run_load

arguments = parse_arguments(__doc__)
with Cluster({"state_machine": "counter", "queue_size_kib": None}) as cluster:
    cluster.embedded_server_path, load_path = build_programs(cluster.directory)
    cluster.start_all()
    outcomes = run_load(load_path, cluster, "query", 32, 20 if arguments.control else 200, cost_us=10_000)
report_outcomes(outcomes)
