"""Each language gets query results of up to 64 KiB from the state machine of tests/support/pattern_state_machine.h.

A driver's arguments are the configuration and the queries. It prints each result in hexadecimal.
"""

import asyncio
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_cluster import EXECUTABLE, REPOSITORY_ROOT, TIMEOUT_S, LocalCluster
from small_cluster import create_small_cluster
from wire import Channel, RequestType, decode_reply, encode_request, read_frame

from flatlog import Client, Reason, Status

SERVER = EXECUTABLE.parent / "tests/cluster/embedded_server"
DRIVER_SOURCES = {
    "c": "tests/clients/query_driver.c",
    "java": "clients/java/tests/QueryDriver.java",
    "go": "clients/go/flatlog/internal/querydriver/main.go",
}
SIZES = [8, 65, 65536, 64, 4000, 0]
RESULTS = [bytes(index % 251 for index in range(size)) for size in SIZES]

pytestmark = pytest.mark.skipif(not SERVER.exists(), reason="an installation has no embedded_server")


class EmbeddedCluster(LocalCluster):
    def start_nodes(self, node_ids):
        for node_id in node_ids:
            self.config_path.with_name(f"node-{node_id}.build").write_text("1 1 0 0 0")
            self.processes[node_id] = subprocess.Popen(
                [SERVER, "serve", "--config", self.config_path, "--replica", str(node_id)])


@pytest.fixture(scope="module")
def cluster():
    with tempfile.TemporaryDirectory(prefix="flatlog-python-", dir="/dev/shm") as directory:
        config_path = create_small_cluster(Path(directory), {"state_machine": "pattern", "tls": "true"}).config_path
        with EmbeddedCluster(EXECUTABLE, config_path) as cluster:
            cluster.wait_until_recovered()
            yield cluster


@pytest.mark.parametrize("language", DRIVER_SOURCES)
def test_driver_gets_whole_results(language, installation, cluster, tmp_path):
    driver = getattr(installation, f"build_{language}")(REPOSITORY_ROOT / DRIVER_SOURCES[language], tmp_path)
    output = subprocess.check_output([*driver, cluster.config_path, *map(str, SIZES)], timeout=TIMEOUT_S, text=True)
    assert [bytes.fromhex(line) for line in output.splitlines()] == RESULTS


def test_program_that_was_linked_before_long_results_gets_a_refusal(installation, cluster, tmp_path):
    (source_path := tmp_path / "old.c").write_text(
        '__asm__(".symver flatlog_client_poll, flatlog_client_poll@FLATLOG_1");\n' +
        (REPOSITORY_ROOT / DRIVER_SOURCES["c"]).read_text())
    process = subprocess.run([*installation.build_c(source_path, tmp_path), cluster.config_path, "64", "65"],
                             stdout=subprocess.PIPE, timeout=TIMEOUT_S, text=True)
    assert (process.returncode, process.stdout) == (1, RESULTS[3].hex() + "\n")


def test_python_gets_whole_results(cluster):
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        assert [client.execute_query(str(size).encode()).result for size in SIZES] == RESULTS


def test_client_of_an_earlier_release_gets_a_refusal_instead_of_a_long_frame(cluster):
    async def send_queries(leader_id):
        reader, writer = await cluster.file.open_channel(leader_id, Channel.CLIENT)
        writer.write(b"".join(encode_request(RequestType.QUERY, 0, 0, 0, query) for query in (b"65", b"64")))
        replies = [decode_reply(await asyncio.wait_for(read_frame(reader), TIMEOUT_S)) for _ in range(2)]
        writer.close()
        return replies

    refusal, answer = asyncio.run(send_queries(cluster.wait_until_recovered()))
    assert (refusal.status, refusal.reason, refusal.payload) == (Status.INVALID_REQUEST, Reason.RESULT_TOO_LARGE, b"")
    assert (answer.status, answer.payload) == (Status.OK, RESULTS[3])
