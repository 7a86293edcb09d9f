"""`flatlog history` and the HTTP resources, compared with the stream of events."""

import json
import resource
import shutil
import socket
import ssl
import subprocess
import urllib.error
import urllib.request

import pytest
from event_instance import execute_commands, make_deposits, make_mixed_commands, read_records
from local_cluster import EXECUTABLE, TIMEOUT_S


def start_history(instance, *options):
    return instance.start("--http-address", instance.http_address, *options).wait_for_index(1)


def run_history(instance, *arguments):
    return subprocess.run([EXECUTABLE, "history", *map(str, arguments), "--config", instance.cluster.config_path,
                           "--server", instance.http_address], capture_output=True, text=True, timeout=TIMEOUT_S)


def read_history(instance, *arguments):
    result = run_history(instance, *arguments)
    assert result.returncode == 0, result.stderr
    *events, summary = map(json.loads, result.stdout.splitlines())
    return events, summary


def fetch_page(instance, target, context=None):
    url = f"{'https' if context else 'http'}://{instance.http_address}{target}"
    try:
        with urllib.request.urlopen(url, timeout=TIMEOUT_S, context=context) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def test_lookups_equal_the_stream_after_a_kill_and_a_rebuild(start_cluster, create_instance):
    cluster = start_cluster()
    instance = start_history(create_instance(cluster))
    execute_commands(cluster, make_mixed_commands(1000, seed=1) + make_deposits(1) * 1100)
    instance.kill()
    last_index = execute_commands(cluster, make_mixed_commands(500, seed=2))
    start_history(instance).wait_for_index(last_index, "history_complete_index")
    records = [record for record in read_records(instance) if record.event["index"] <= last_index]
    events = [record.event for record in records if "is_counterparty" not in record.event]
    statement = [record.event for record in records if record.key == b"1"]
    repeated_id = next(event["id"] for event in events if event.get("is_repeat") and "id" in event)
    credit = next(event for event in statement if "is_counterparty" in event)
    bounds = ("--to", last_index, "--min-index", last_index)
    summary = {"first_index": 1, "complete_index": last_index, "next_cursor": None}

    for _ in range(2):
        assert read_history(instance, "account", 1, *bounds) == (statement, summary)
        assert read_history(instance, "account", 1, "--newest-first", *bounds) == (statement[::-1], summary)
        assert read_history(instance, "message", repeated_id, *bounds)[0] == [
            event for event in events if event.get("id") == repeated_id]
        assert read_history(instance, "hold", 2, "--account", 3, *bounds)[0] == [
            record.event for record in records if record.event.get("hold_id") == "2" and record.key == b"3"]
        assert read_history(instance, "message", credit["id"], "--account", 1, *bounds)[0] == [
            event for event in statement if event.get("id") == credit["id"]]
        assert read_history(instance, "message", 2**128 - 1, *bounds) == ([], summary)
        instance.stop()
        shutil.rmtree(instance.directory / "history")
        start_history(instance).wait_for_index(last_index, "history_complete_index")

    page, summary = read_history(instance, "account", 1, "--limit", 7)
    assert page + read_history(instance, "account", 1, "--cursor", summary["next_cursor"], *bounds)[0] == statement
    first_time_ns, last_time_ns = (int(statement[position]["timestamp_ns"]) for position in (20, 60))
    assert read_history(instance, "account", 1, "--from-time-ns", first_time_ns, "--to-time-ns", last_time_ns)[0] == [
        event for event in statement if first_time_ns <= int(event["timestamp_ns"]) <= last_time_ns]


def test_range_that_is_not_covered_is_an_error(start_cluster, create_instance):
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(100))
    instance = start_history(create_instance(cluster), "--from", 50)
    events, summary = read_history(instance, "account", 1, "--min-index", last_index)
    assert summary["first_index"] == 50 and 0 < len(events) < 5
    assert run_history(instance, "account", 1, "--from", 49).returncode == 3
    assert fetch_page(instance, "/accounts/1?from_time_ns=1")[0] == 410
    assert fetch_page(instance, "/accounts/1?cursor=7")[0] == 410
    assert fetch_page(instance, f"/accounts/1?min_index={10**9}")[0] == 503
    assert fetch_page(instance, "/accounts")[0] == 404
    for target in ("/accounts/-1", f"/holds/{2**128}", "/holds/0", "/accounts/1?limit=1001", "/accounts/1?order=up",
                   "/accounts/1?limit=1&limit=2", '/accounts/1?"\\=1', "/messages/1?from_time_ns=1"):
        status, body = fetch_page(instance, target)
        assert (status, body["error"]) == (400, "invalid_request")


def test_cursor_fails_on_an_instance_that_is_behind_and_claims_no_newer_events(start_cluster, create_instance):
    cluster = start_cluster()
    current, behind = start_history(create_instance(cluster)), start_history(create_instance(cluster))
    behind.wait_for_index(execute_commands(cluster, make_deposits(1) * 10)).stop()
    start_history(behind, "--no-follow")
    current.wait_for_index(execute_commands(cluster, make_deposits(1) * 20), "history_complete_index")
    first_page = fetch_page(current, "/accounts/1?order=desc&limit=5")[1]
    target = f"/accounts/1?order=desc&cursor={first_page['next_cursor']}"
    assert fetch_page(behind, target)[0] == 503

    current.wait_for_index(execute_commands(cluster, make_deposits(1)), "history_complete_index")
    last_page = fetch_page(current, target)[1]
    assert len(last_page["events"]) == 25 and last_page["complete_index"] <= first_page["complete_index"]


def test_ascending_page_claims_no_events_before_its_cursor(start_cluster, create_instance):
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(1) * 100)
    older, newer = start_history(create_instance(cluster)), start_history(create_instance(cluster), "--from", 50)
    first_page = fetch_page(newer, f"/accounts/1?limit=5&min_index={last_index}")[1]
    last_page = fetch_page(older, f"/accounts/1?cursor={first_page['next_cursor']}&min_index={last_index}")[1]
    assert first_page["first_index"] == 50
    assert last_page["first_index"] == last_page["events"][0]["index"]


@pytest.mark.parametrize("repairs_with_history", [True, False])
def test_index_is_rebuilt_after_a_repair_that_starts_earlier(start_cluster, create_instance, repairs_with_history):
    cluster = start_cluster()
    last_index = execute_commands(cluster, make_deposits(1) * 100)
    instance = start_history(create_instance(cluster), "--from", 50)
    instance.wait_for_index(last_index, "history_complete_index").stop()
    for path in instance.directory.glob("*.events"):
        path.unlink()
    start_history(instance) if repairs_with_history else instance.start()
    instance.wait_for_index(last_index, "events_durable_index").kill()
    assert len(read_history(start_history(instance), "account", 1, "--min-index", last_index)[0]) == 100


def test_failed_writes_end_the_instance_with_their_cause(start_cluster, create_instance):
    cluster = start_cluster()
    instance = create_instance(cluster)
    instance.process = subprocess.Popen(instance.get_command("--http-address", instance.http_address),
                                        stderr=subprocess.PIPE, text=True)
    instance.wait_for_index(execute_commands(cluster, make_deposits(10)), "history_complete_index")
    resource.prlimit(instance.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    execute_commands(cluster, make_deposits(10))
    assert ".events: File too large" in instance.process.communicate(timeout=TIMEOUT_S)[1]
    assert instance.process.returncode == 1


def test_tls_needs_the_subscriber_role(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name", "events", "--role", "subscriber", "--host", "127.0.0.1")
    instance = start_history(create_instance(cluster))
    last_index = execute_commands(cluster, make_deposits(1))
    events, _ = read_history(instance, "account", 1, "--min-index", last_index)
    assert len(events) == 1
    assert run_history(instance, "account", 1, "--certificate", "client").returncode == 1

    directory = cluster.config_path.parent / "tls"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    with pytest.raises(OSError):
        fetch_page(instance, "/accounts/1", context)
    context.load_cert_chain(directory / "subscriber.pem", directory / "subscriber.key")
    assert fetch_page(instance, "/accounts/1", context)[1]["events"] == events
    instance.http_address = instance.http_address.replace("127.0.0.1", "localhost")
    assert "hostname mismatch" in run_history(instance, "account", 1).stderr


def test_revocation_closes_connections_and_holds_without_the_cluster(start_cluster, create_instance):
    cluster = start_cluster(tls="true")
    cluster.run("admin", "issue-certificate", "--name", "events", "--role", "subscriber", "--host", "127.0.0.1")
    cluster.run("admin", "issue-certificate", "--name", "reports", "--role", "subscriber")
    instance = start_history(create_instance(cluster))
    read_history(instance, "account", 1, "--certificate", "reports")
    directory = cluster.config_path.parent / "tls"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "reports.pem", directory / "reports.key")
    host, port = instance.address.split(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_S)
    with context.wrap_socket(connection, server_hostname=host) as connection:
        cluster.run("admin", "revoke", "--name", "reports")
        assert connection.recv(1) == b""
    assert run_history(instance, "account", 1, "--certificate", "reports").returncode == 1

    instance.stop()
    cluster.kill_nodes()
    start_history(instance)
    read_history(instance, "account", 1)
    assert run_history(instance, "account", 1, "--certificate", "reports").returncode == 1
