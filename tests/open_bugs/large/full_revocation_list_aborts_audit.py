"""With about 4,000 of the documented 4,096 names revoked, the audit and the event server abort on every snapshot."""
# Extended: it issues 4,096 certificates, which takes over a minute.
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import EXECUTABLE, SMALL_SETTINGS, Cluster, parse_arguments, report_result, wait_until

arguments = parse_arguments(__doc__, lambda parser: parser.add_argument("--name-count", type=int, default=4096))
name_count = 100 if arguments.control else arguments.name_count


def revoke_gateway(number):
    cluster.run_checked("admin", "issue-certificate", f"--name=gateway-{number}")
    cluster.run_checked("admin", "revoke", f"--name=gateway-{number}")


def has_current_events():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open("http://127.0.0.1:8081/readyz", timeout=2).status == 200
    except OSError:
        return False


def start_event_server():
    """Returns the process, once its events are current or it has exited."""
    process = cluster.start_program("events", [EXECUTABLE, "events", f"--config={cluster.config_path}",
                                               f"--directory={cluster.directory / 'events'}", "--metrics-port=8081"])
    wait_until(lambda: process.poll() is not None or has_current_events())
    return process


settings = SMALL_SETTINGS | {"thread_mode": "compact", "election_timeout_ms": 1000, "segment_count": 16}
with Cluster(settings, init_options=["--tls"]) as cluster:
    cluster.start_all()
    cluster.run_checked("admin", "issue-certificate", "--name=events", "--role=subscriber", "--host=127.0.0.1")
    cluster.run_checked("ledger", "deposit", "--account=1", "--amount=100", "--id=1")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(revoke_gateway, range(name_count)))
    cluster.run_checked("admin", "snapshot")
    cluster.run_checked("ledger", "deposit", "--account=1", "--amount=100", "--id=2")
    backup_directory = cluster.directory / "backup"
    cluster.run_checked("backup", f"--directory={backup_directory}")

    # The first start replays the log from index 1; a restart loads the snapshot.
    if start_event_server().poll() is not None:
        raise RuntimeError(f"the event server did not start: {cluster.read_log('events')}")
    cluster.stop_process("events", 15)
    exit_statuses = {"events": start_event_server().poll() or 0}
    print(cluster.read_log("events"))
    for name, command in {"ledger list": ["ledger", "list"],
                          "ledger list --archive": ["ledger", "list", f"--archive={backup_directory}"]}.items():
        result = cluster.run_command(*command)
        print(name, result.stdout[-200:], result.stderr[-300:])
        exit_statuses[name] = result.returncode
report_result(not any(exit_statuses.values()),
              f"a restarted event server and two listings with {name_count} revoked names",
              f"the exit statuses {exit_statuses}")
