"""Expected failures: each test asserts the correct behavior for an open bug."""

import contextlib
import shutil

import pytest
from local_cluster import TIMEOUT_S

from flatlog import Client, RequestError


@pytest.mark.xfail(strict=True, reason="the session id of a running client is granted again")
def test_client_gets_no_result_of_another_after_a_rollback_of_all_disks(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.config_path.parent
    cluster.kill_nodes()
    shutil.copytree(directory, tmp_path / "copy")
    cluster.reboot_nodes()
    with Client(cluster.config_path) as old_client:
        old_client.execute_command(b"a", timeout_s=TIMEOUT_S)
        cluster.kill_nodes()
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "copy", directory)
        cluster.reboot_nodes()
        with Client(cluster.config_path) as new_client:
            indexes = [new_client.execute_command(b"b", timeout_s=TIMEOUT_S).log_index for _ in range(2)]
            with contextlib.suppress(RequestError):
                assert old_client.execute_command(b"b", timeout_s=TIMEOUT_S).log_index not in indexes
