"""A subscription loses no command when its consumer runs out of memory."""

import os
import subprocess

from local_cluster import REPOSITORY_ROOT


def test_java_subscription_continues_after_out_of_memory_error(installation, start_cluster, tmp_path):
    command = installation.build_java(REPOSITORY_ROOT / "clients/java/tests/SubscriptionMemoryTest.java", tmp_path)
    cluster = start_cluster(segment_size_mib=32, ring_size_mib=64)
    environment = os.environ | {"FLATLOG_CONFIG": str(cluster.config_path), "JAVA_TOOL_OPTIONS": "-Xmx16m"}
    subprocess.run(command, env=environment, check=True, timeout=300)
