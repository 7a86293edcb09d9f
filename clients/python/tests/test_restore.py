"""Subscriptions that resume on a restored cluster."""

import json

import pytest
from local_cluster import LocalCluster

from flatlog import NotRetainedError, Subscription


def deposit(cluster):
    return json.loads(cluster.run("ledger", "deposit", "--account=1", "--amount=1", "--json"))["index"]


def test_only_a_subscription_at_the_restored_index_continues(start_cluster, tmp_path):
    old_cluster = start_cluster()
    restored_index = deposit(old_cluster)
    old_cluster.run("backup", "--directory", tmp_path / "backup")
    lost_index = deposit(old_cluster)
    with Subscription(old_cluster.config_path, restored_index, restored_index) as subscription:
        checksum = next(subscription).checksum
    old_cluster.stop()

    cluster = LocalCluster(old_cluster.config_path.parent / "new", {})
    cluster.run("restore", "--from", tmp_path / "backup", "--to", restored_index)
    try:
        for replica_id in cluster.replica_ids:
            cluster.start_replica(replica_id)
        cluster.wait_for_leader()
        new_indexes = [deposit(cluster) for _ in range(lost_index - restored_index + 1)]
        with Subscription(cluster.config_path, lost_index + 1) as subscription, pytest.raises(NotRetainedError):
            next(subscription)
        with Subscription(cluster.config_path, restored_index + 1, new_indexes[-1],
                          previous_checksum=checksum) as subscription:
            assert [command.log_index for command in subscription] == new_indexes
    finally:
        cluster.stop()
