"""Clients in a process that forks, exits or runs out of memory."""

import subprocess
import sys

import pytest
from local_cluster import REPOSITORY_ROOT, TIMEOUT_S

LATE_LOADER_SOURCE = """
import ctypes, os, ssl, struct, sys, time
ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
library = ctypes.CDLL(sys.argv[1])
library.flatlog_client_open.restype = ctypes.c_void_p
client = library.flatlog_client_open(sys.argv[2].encode(), struct.pack("<8xq48x", 60 * 10**9), None)
assert client
ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()  # As its exit handler does.
with open(sys.argv[3], "a") as certificate_file:  # A running network thread would load the changed file.
    print(file=certificate_file)
time.sleep(1)
os._exit(0)
"""
LATE_OPEN_SOURCE = """
import ctypes, os, ssl, struct, sys
ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
library = ctypes.CDLL(sys.argv[1])
library.flatlog_client_open.restype = ctypes.c_void_p
arguments = sys.argv[2].encode(), struct.pack("<8xq48x", 60 * 10**9)
client = ctypes.c_void_p(library.flatlog_client_open(*arguments, None))
assert client
ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()
error = ctypes.create_string_buffer(2048)
assert not library.flatlog_client_open(*arguments, error) and b"exit handler" in error.raw
one, zero = ctypes.c_int64(1), ctypes.c_int64(0)
assert library.flatlog_client_submit(client, b"x", one, one, zero, 0) < 0
library.flatlog_client_close(client)
os._exit(0)
"""
LATE_SUBSCRIPTION_SOURCE = """
import ctypes, os, ssl, sys
ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
library = ctypes.CDLL(sys.argv[1])
library.flatlog_subscription_open.restype = ctypes.c_void_p
library.flatlog_subscription_read.restype = ctypes.c_int64
error = ctypes.create_string_buffer(2048)
subscription = ctypes.c_void_p(library.flatlog_subscription_open(sys.argv[2].encode(), None, error))
arguments = subscription, ctypes.byref(ctypes.c_void_p()), ctypes.c_int64(5 * 10**8), error
assert library.flatlog_subscription_read(*arguments) == 0
ctypes.CDLL("libcrypto.so.3").OPENSSL_cleanup()
assert library.flatlog_subscription_read(*arguments) <= 0
library.flatlog_subscription_close(subscription)
os._exit(0)
"""


def test_c_client_survives_a_fork_and_works_in_an_exit_handler(installation, start_cluster, tmp_path):
    command = installation.build_c(REPOSITORY_ROOT / "tests/clients/exit_test.c", tmp_path)
    subprocess.run([*command, start_cluster(tls="true").config_path], check=True, timeout=3 * TIMEOUT_S)


def test_exit_with_an_open_client_after_an_earlier_use_of_openssl(installation, start_cluster):
    command = [sys.executable, "-c", LATE_LOADER_SOURCE, installation.library_path]
    config_path = start_cluster(tls="true").config_path
    process = subprocess.run([*command, config_path, config_path.parent / "tls/client.pem"], capture_output=True,
                             timeout=2 * TIMEOUT_S)
    assert (process.returncode, process.stderr) == (0, b"")


@pytest.mark.parametrize("scenario, options", [
    ("direct_memory", ["-Xms512m", "-Xmn256m", "-XX:MaxDirectMemorySize=1m", "-XX:+DisableExplicitGC"]),
    ("heap", ["-Xmx32m", "-XX:+UseSerialGC"]),
    ("exit", []),
    ("exit_and_join", []),
])
def test_java_client_completes_every_future_and_closes(installation, start_cluster, tmp_path, scenario, options):
    cluster = start_cluster()
    java, *arguments = installation.build_java(REPOSITORY_ROOT / "clients/java/tests/LifecycleTest.java", tmp_path)
    with subprocess.Popen([java, *options, *arguments, cluster.config_path, scenario], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == "stop the cluster\n"
            cluster.kill_nodes()
            assert process.communicate("\n", TIMEOUT_S)[0] == "4096\n"
            assert process.returncode == 0
        finally:
            process.kill()


def test_tls_client_refuses_calls_after_the_exit_handler_of_openssl(installation, start_cluster, tmp_path):
    command = [sys.executable, "-c", LATE_OPEN_SOURCE, installation.library_path, start_cluster(tls="true").config_path]
    assert subprocess.run(command, cwd=tmp_path, timeout=2 * TIMEOUT_S).returncode == 0


def test_tls_subscription_closes_after_the_exit_handler_of_openssl(installation, start_cluster, tmp_path):
    config_path = start_cluster(tls="true").config_path
    command = [sys.executable, "-c", LATE_SUBSCRIPTION_SOURCE, installation.library_path, config_path]
    assert subprocess.run(command, cwd=tmp_path, timeout=2 * TIMEOUT_S).returncode == 0
