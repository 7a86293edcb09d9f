"""A node does not exit after SIGTERM while its data volume is frozen. --control omits the freeze."""

import subprocess
import time

from harness import Workspace, parse_arguments, report_result

arguments = parse_arguments(__doc__)
with Workspace() as workspace:
    image, volume = workspace.directory / "image", workspace.directory / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "512M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)
    workspace.callback(subprocess.run, ["umount", "--lazy", volume])
    cluster = workspace.start_cluster("cluster", 3, settings={"replica.1.data_directory": volume / "data"})
    cluster.run_checked("admin", "transfer-leadership", "--replica=3")
    cluster.run_checked("admin", "wait-healthy")
    time.sleep(1)
    if not arguments.control:
        subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        workspace.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume])
    cluster.processes[1].terminate()
    time.sleep(5)
    has_exited = cluster.processes[1].poll() is not None
    report_result(has_exited, "an exit within 5 s", f"has_exited={has_exited}")
