"""Expected failures: each test asserts the correct behavior for an open bug."""

import contextlib
import copy
import shutil
import time

import pytest
from local_cluster import TIMEOUT_S

from flatlog import Client, RequestError, ledger


@pytest.mark.xfail(strict=True,
                   reason="copies of a process image whose clocks do not step share the source of their ids")
def test_copies_of_a_process_image_generate_different_ids(monkeypatch):
    ledger.generate_id()
    saved_generator, now_ns = ledger._ID_GENERATOR, time.time_ns()
    monkeypatch.setattr(time, "time_ns", lambda: now_ns)  # A virtual machine's snapshot includes its clock.
    generated_ids = set()
    for _ in range(2):
        monkeypatch.setattr(ledger, "_ID_GENERATOR", copy.copy(saved_generator))
        generated_ids.add(ledger.generate_id())
    assert len(generated_ids) == 2


def reboot_replicas(cluster):
    for path in cluster.config_path.parent.glob("*.marker"):
        path.unlink()
    for replica_id in cluster.replica_ids:
        cluster.start_replica(replica_id)
    cluster.wait_for_leader()


@pytest.mark.xfail(strict=True, reason="the session id of a running client is granted again")
def test_client_gets_no_result_of_another_after_a_rollback_of_all_disks(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.config_path.parent
    cluster.stop()
    shutil.copytree(directory, tmp_path / "copy")
    reboot_replicas(cluster)
    with Client(cluster.config_path) as old_client:
        old_client.execute_command(b"a", timeout_s=TIMEOUT_S)
        cluster.stop()
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "copy", directory)
        reboot_replicas(cluster)
        with Client(cluster.config_path) as new_client:
            indexes = [new_client.execute_command(b"b", timeout_s=TIMEOUT_S).log_index for _ in range(2)]
            with contextlib.suppress(RequestError):
                assert old_client.execute_command(b"b", timeout_s=TIMEOUT_S).log_index not in indexes
