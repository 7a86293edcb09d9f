"""Each language reads an archive and the live log as one stream.

A driver's arguments are the configuration, the archive, the certificate name, a flatlog_start, the start timestamp and
the last index. It prints its first position, and then the index of each command.
"""

import json
import subprocess

import pytest
from local_cluster import REPOSITORY_ROOT, TIMEOUT_S

from flatlog import Client

DRIVER_SOURCES = {
    "c": "tests/clients/stream_driver.c",
    "java": "clients/java/tests/StreamDriver.java",
    "go": "clients/go/flatlog/internal/streamdriver/main.go",
}
POSITION, EARLIEST, LATEST, TIME = range(4)


@pytest.mark.parametrize("language", DRIVER_SOURCES)
def test_subscription_starts_anywhere_in_a_wrapped_log(language, installation, start_cluster, tmp_path):
    driver = getattr(installation, f"build_{language}")(REPOSITORY_ROOT / DRIVER_SOURCES[language], tmp_path)
    cluster, archive, indexes = start_cluster(tls="true"), tmp_path / "archive", []
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        while not indexes or cluster.run("tail", "--from=1", f"--to={indexes[0]}", check=False):
            indexes += [client.execute_command(bytes(4000)).log_index for _ in range(50)]
            cluster.run("archive", f"--directory={archive}", f"--to={indexes[-1]}")
        archived_count = len(indexes)
        indexes += [client.execute_command(b"live").log_index for _ in range(10)]

    def run_driver(start, timestamp_ns=0, config_path=cluster.config_path, certificate="subscriber", count=None):
        arguments = [config_path, archive, certificate, start, timestamp_ns, indexes[:count][-1]]
        output = subprocess.check_output([*driver, *map(str, arguments)], timeout=TIMEOUT_S)
        first_index, *read_indexes = map(int, output.split())
        return first_index, read_indexes

    assert run_driver(POSITION) == run_driver(EARLIEST) == (1, indexes)
    assert run_driver(EARLIEST, config_path="", count=archived_count) == (1, indexes[:archived_count])
    for number in (5, archived_count + 5):
        line = cluster.run("tail", f"--archive={archive}", f"--from={indexes[number]}", f"--to={indexes[number]}")
        assert run_driver(TIME, int(json.loads(line)["timestamp_ns"]))[1] == indexes[number:]
    first_index, read_indexes = run_driver(LATEST)
    assert first_index > indexes[-1] and not read_indexes
    with pytest.raises(subprocess.CalledProcessError):
        run_driver(POSITION, certificate="client")
