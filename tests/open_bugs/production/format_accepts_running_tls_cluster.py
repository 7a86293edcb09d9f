"""With TLS, `format` on a new host silently skips its check for a running cluster.

The host has only the files that docs/operations/deployment.md lists. --control adds client.pem and client.key.
"""

import re
import shutil
import subprocess
from pathlib import Path

from harness import EXECUTABLE, Cluster, parse_arguments, report_result

arguments = parse_arguments(__doc__)

with Cluster(init_options=["--tls"]) as cluster:
    cluster.start_all()
    cluster.run_checked("ledger", "set-account", "--account=1", "--currency=840")
    cluster.stop_process(3)
    cluster.wait_for_leader()

    config_text = cluster.config_path.read_text()
    marker_directory = re.search(r'(?m)^marker_directory = "(.*)"', config_text)[1]
    Path(marker_directory, "new-host").mkdir()
    host_directory = cluster.directory / "new-host"
    (host_directory / "tls").mkdir(parents=True)
    (host_directory / "cluster.toml").write_text(config_text.replace(marker_directory, f"{marker_directory}/new-host"))
    for name in ["ca.pem", "node-3.pem", "node-3.key"] + ["client.pem", "client.key"] * arguments.control:
        shutil.copy(cluster.directory / "tls" / name, host_directory / "tls")
    result = subprocess.run([EXECUTABLE, "format", f"--config={host_directory}/cluster.toml", "--replica=3"],
                            capture_output=True, text=True)
report_result(result.returncode != 0, "format to refuse the running cluster",
              f"exit_status={result.returncode}: {result.stderr.strip().splitlines()[-1]}")
