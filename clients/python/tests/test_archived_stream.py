"""A subscription reads an archive and the live log as one stream."""

import pytest
from local_cluster import TIMEOUT_S

from flatlog import ChecksumError, Client, FlatlogError, NotRetainedError, Subscription


def test_subscription_starts_anywhere_in_a_wrapped_log(start_cluster, tmp_path):
    cluster, archives, indexes = start_cluster(), [tmp_path / "archive"], []
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        while not indexes or cluster.run("tail", "--from=1", f"--to={indexes[0]}", check=False):
            indexes += [client.execute_command(bytes(4000)).log_index for _ in range(50)]
            cluster.run("archive", f"--directory={archives[0]}", f"--to={indexes[-1]}")
        archived_count = len(indexes)
        indexes += [client.execute_command(b"live").log_index for _ in range(10)]

        def read_commands(**options):
            return list(Subscription(cluster.config_path, last_index=indexes[-1], archives=archives, **options))

        with pytest.raises(NotRetainedError):
            next(Subscription(cluster.config_path))
        assert indexes[0] < next(Subscription(cluster.config_path, start="earliest")).log_index
        commands = read_commands()
        assert [command.log_index for command in commands] == indexes
        assert read_commands(start="earliest") == commands
        assert list(Subscription(None, archives=archives)) == commands[:archived_count]
        for number in (5, archived_count + 5):
            command = commands[number]
            assert read_commands(start_timestamp_ns=command.timestamp_ns) == commands[number:]
            position = {"first_index": command.log_index + 1, "start": "latest"}
            assert read_commands(previous_checksum=command.checksum, **position) == commands[number + 1 :]
        with pytest.raises(ChecksumError):
            read_commands(first_index=indexes[5], previous_checksum=1)
        with Subscription(cluster.config_path, start="latest") as subscription:
            assert client.execute_command(b"new").log_index == next(subscription).log_index


@pytest.mark.parametrize("options, error_type, message", [
    ({"start": "first"}, ValueError, "start='first'"),
    ({"start": "latest", "start_timestamp_ns": 1}, ValueError, "exclude"),
    ({"start_timestamp_ns": 1.5}, TypeError, "start_timestamp_ns=1.5"),
    ({"archives": "archive"}, TypeError, "expected a list"),
    ({"archives": ["a\0"]}, ValueError, "NUL"),
    ({"previous_checksum": -1}, ValueError, "previous_checksum=-1"),
    ({}, ValueError, "config=None needs archives"),
    ({"archives": ["missing-archive"]}, FlatlogError, "missing-archive"),
])
def test_invalid_option_is_named(options, error_type, message):
    with pytest.raises(error_type, match=message):
        list(Subscription(None, **options))
