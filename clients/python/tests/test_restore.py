"""Subscriptions that resume on a restored cluster."""

import json

import pytest
from local_cluster import EXECUTABLE, wait_until
from small_cluster import create_small_cluster

from flatlog import NotRetainedError, Subscription
from flatlog.audit import AuditSubscription


def deposit(cluster):
    return json.loads(cluster.run("ledger", "deposit", "--account=1", "--amount=1", "--json"))["index"]


def test_only_a_subscription_at_the_restored_index_continues(start_cluster, tmp_path):
    old_cluster = start_cluster()
    restored_index = deposit(old_cluster)
    old_cluster.run("backup", "--directory", tmp_path / "backup")
    lost_index = deposit(old_cluster)
    with Subscription(old_cluster.config_path, restored_index, restored_index) as subscription:
        checksum = next(subscription).checksum
    old_cluster.kill_nodes()

    cluster = create_small_cluster(old_cluster.config_path.parent / "new", {})
    cluster.run("restore", "--from", tmp_path / "backup", "--to", restored_index)
    try:
        cluster.start_stopped_nodes()
        cluster.wait_until_recovered()
        new_indexes = [deposit(cluster) for _ in range(lost_index - restored_index + 1)]
        with Subscription(cluster.config_path, lost_index + 1) as subscription, pytest.raises(NotRetainedError):
            next(subscription)
        with Subscription(cluster.config_path, restored_index + 1, new_indexes[-1],
                          previous_checksum=checksum) as subscription:
            assert [command.log_index for command in subscription] == new_indexes
    finally:
        cluster.kill_nodes()


def read_to_index(subscription, read_batch, index):
    def has_read_index():
        read_batch(0.01)
        return subscription.next_index > index

    wait_until(has_read_index)


def test_saved_positions_include_entries_without_commands(start_cluster, tmp_path):
    old_cluster = start_cluster()
    command_index = deposit(old_cluster)
    old_cluster.run("admin", "snapshot")
    restored_index = json.loads(old_cluster.run("backup", "--directory", tmp_path / "backup", "--json"))["last_index"]
    assert restored_index > command_index
    with AuditSubscription(old_cluster.config_path, 1, restored_index, executable=EXECUTABLE) as audit:
        read_to_index(audit, audit.read_events, restored_index)
    with Subscription(old_cluster.config_path, 1, restored_index) as subscription:
        read_to_index(subscription, subscription.read_commands, restored_index)
    old_cluster.kill_nodes()

    cluster = create_small_cluster(old_cluster.config_path.parent / "new", {})
    cluster.run("restore", "--from", tmp_path / "backup")
    try:
        cluster.start_stopped_nodes()
        cluster.wait_until_recovered()
        index = deposit(cluster)
        with AuditSubscription(cluster.config_path, audit.next_index, executable=EXECUTABLE) as resumed_audit:
            assert next(resumed_audit).log_index == index
        assert subscription.previous_checksum
        with Subscription(cluster.config_path, subscription.next_index,
                          previous_checksum=subscription.previous_checksum) as resumed_subscription:
            assert next(resumed_subscription).log_index == index
    finally:
        cluster.kill_nodes()


@pytest.mark.parametrize("checkpoint_command", ["checksum", pytest.param("snapshot", marks=pytest.mark.xfail(
    strict=True, raises=NotRetainedError, reason="a snapshot does not record the index of its last command"))])
def test_position_after_the_last_command_continues(start_cluster, tmp_path, checkpoint_command):
    old_cluster = start_cluster()
    command_index = deposit(old_cluster)
    with Subscription(old_cluster.config_path, command_index, command_index) as subscription:
        checksum = next(subscription).checksum
    old_cluster.retry_admin_command(checkpoint_command)
    old_cluster.run("backup", "--directory", tmp_path / "backup")
    old_cluster.kill_nodes()

    cluster = create_small_cluster(old_cluster.config_path.parent / "new", {})
    cluster.run("restore", "--from", tmp_path / "backup")
    try:
        cluster.start_stopped_nodes()
        cluster.wait_until_recovered()
        index = deposit(cluster)
        for options in ({}, {"previous_checksum": checksum}):
            with Subscription(cluster.config_path, command_index + 1, **options) as subscription:
                assert next(subscription).log_index == index
        for first_index, options in ((command_index, {}), (command_index + 1, {"previous_checksum": checksum ^ 1})):
            with Subscription(cluster.config_path, first_index, **options) as subscription:
                with pytest.raises(NotRetainedError):
                    next(subscription)
    finally:
        cluster.kill_nodes()
