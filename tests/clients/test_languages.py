"""Runs each language's tests against a real cluster."""

import os
import re
import subprocess

import pytest
from local_cluster import REPOSITORY_ROOT

TEST_SOURCES = {
    "c": "tests/clients/client_test.c",
    "java": "clients/java/tests/ClientTest.java",
    "go": "clients/go/flatlog/client_test.go",
}


@pytest.fixture(scope="module", params=TEST_SOURCES)
def test_command(request, installation, tmp_path_factory):
    build = getattr(installation, f"build_{request.param}")
    return build(REPOSITORY_ROOT / TEST_SOURCES[request.param], tmp_path_factory.mktemp(request.param))


@pytest.mark.parametrize("tls", ["false", "true"])
def test_client(test_command, start_cluster, tls):
    """A program prints a line to request a fault, and receives an empty line once it has happened."""
    cluster = start_cluster(tls=tls, segment_size_mib=8, ring_size_mib=8)
    environment = os.environ | {"FLATLOG_CONFIG": str(cluster.config_path), "FLATLOG_TLS": tls}
    with subprocess.Popen(["timeout", "300", *test_command], env=environment, text=True, bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        for line in process.stdout:
            print(line, end="")
            if line == "kill the leader\n":
                cluster.stop_nodes([cluster.wait_until_recovered()])
                process.stdin.write("\n")
            elif line == "stop the cluster\n":
                cluster.kill_nodes()
                process.stdin.write("\n")
    assert process.returncode == 0
    assert not cluster.processes


def test_shared_library_exports_exactly_the_header(installation):
    header = (installation.prefix / "include/flatlog/flatlog.h").read_text()
    symbols = installation.run_tool("nm", "--dynamic", "--defined-only", "--just-symbols", installation.library_path)
    expected_symbols = {f"{name}@@FLATLOG_1" for name in re.findall(r"(flatlog_\w+)\(", header)}
    expected_symbols.remove("flatlog_client_poll@@FLATLOG_1")
    expected_symbols |= {"flatlog_client_poll@FLATLOG_1", "flatlog_client_poll@@FLATLOG_2"}
    assert set(symbols.split()) == expected_symbols | {"FLATLOG_1", "FLATLOG_2"}


@pytest.mark.parametrize("header, enum, go_prefix, c_prefix", [
    ("types.h", "Status", "Status", "FLATLOG_STATUS_"),
    ("types.h", "Reason", "Reason", None),
    ("ledger.h", "Operation", "Operation", "FLATLOG_LEDGER_"),
    ("ledger.h", "ResultCode", "Code", "FLATLOG_CODE_"),
    ("ledger.h", "HoldState", "Hold", "FLATLOG_HOLD_"),
    ("ledger.h", "AccountStatus", "Account", "FLATLOG_ACCOUNT_"),
    ("ledger_card.h", "CardOperation", "Card", "FLATLOG_CARD_"),
])
def test_constants_equal_those_of_cpp(header, enum, go_prefix, c_prefix):
    def find_constants(pattern, text):
        return {name.replace("_", "").lower(): int(value) for name, value in re.findall(pattern, text)}

    def read_source(path):
        return (REPOSITORY_ROOT / path).read_text()

    body = re.search(rf"enum class {enum.removeprefix('Card')} .*?}};",
                     read_source(f"include/flatlog/{header}"), re.DOTALL)[0]
    expected = find_constants(r"\bk(\w+) = (\d+)", body)
    assert find_constants(r"(\w+)\((\d+)\),", read_source(f"clients/java/src/flatlog/{enum}.java")) == expected
    go_source = read_source("clients/go/flatlog/constants.go")
    assert find_constants(rf"{go_prefix}(\w+) +{enum} = (\d+)", go_source) == expected
    if c_prefix:
        assert find_constants(rf"{c_prefix}(\w+) = (\d+)", read_source("include/flatlog/flatlog.h")) == expected
