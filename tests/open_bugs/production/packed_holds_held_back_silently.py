"""`status` has no warning while an observer keeps max_packed_holds at 0, although every replica has raised it.

--control raises max_accounts instead.
"""

import re
import time

from harness import ClusterWithOperatorFile, parse_arguments, report_result

arguments = parse_arguments(__doc__)
key = "max_accounts" if arguments.control else "max_packed_holds"

with ClusterWithOperatorFile(init_options=["--observers=1"]) as cluster:
    cluster.start_all()
    cluster.start_node(4)
    cluster.run_checked("admin", "wait-healthy", "--replica=4")
    path = cluster.node_config_path
    path.write_text(re.sub(rf"(?m)^(# )?{key} = .*", f"{key} = 200000", path.read_text()))
    for replica_id in cluster.replica_ids:
        cluster.restart_node(replica_id)
    time.sleep(5)
    status = cluster.get_status()
warnings = [warning for warning in status["warnings"] if key in warning]
report_result(warnings or status["settings"][key] == 200000, f"{key}=200000 in force, or a warning that names it",
              f"{key}={status['settings'][key]} warning_count={len(warnings)}")
