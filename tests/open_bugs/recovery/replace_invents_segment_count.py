"""`admin replace` reports and writes a segment_count that no node has. --control uses a current file."""

import re

from harness import Workspace, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    cluster = workspace.start_cluster("cluster", 3, settings={
        "election_timeout_ms": 1000, "segment_size_mib": 8, "segment_count": 6})
    if not arguments.control:
        cluster.config_path.write_text(
            cluster.config_path.read_text().replace("segment_size_mib = 8", "segment_size_mib = 2"))
    output_directory = workspace.directory / "host-4"
    print(cluster.run_command("admin", "replace", "--replica=3", "--host=127.0.0.1", "--port=27010",
                              f"--output={output_directory}", "--timeout-ms=4000").stderr)
    segment_count = int(re.search(r"(?m)^segment_count = (\d+)", (output_directory / "cluster.toml").read_text())[1])
report_result(segment_count == 6, "segment_count=6, as on every node", f"segment_count={segment_count}")
