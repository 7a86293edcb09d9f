"""With the default retention, the history index outgrows the other half of the volume, and the event server exits."""
# Extended: it takes minutes, and fills 4 GiB of memory.
import shutil
import subprocess
import time

from harness import EXECUTABLE, Cluster, parse_arguments, report_result

WORKLOAD = """seed = 1
commands = "card"
connection_count = 16
account_count = 1000000
gateways = "grouped"
warmup_s = 1

[[phase]]
duration_s = {duration_s}
rate = {rate}
arrival = "poisson"
account_zipf = 0.5
mix = {{ hold = 50, release = 50 }}
sizes = [[72, 100]]
"""
MEBIBYTE = 1 << 20


def add_arguments(parser):
    parser.add_argument("--volume-mib", type=int, default=4096)
    parser.add_argument("--rate", type=int, default=200_000)
    parser.add_argument("--duration-s", type=int, default=260)
    parser.add_argument("--events-option", action="append", default=[])


def sum_file_mib(pattern):
    size_bytes = 0
    for path in volume.glob(pattern):
        try:
            size_bytes += path.stat().st_size
        except OSError:
            pass  # It was just deleted.
    return size_bytes // MEBIBYTE


arguments = parse_arguments(__doc__, add_arguments)
settings = {"thread_mode": "compact", "election_timeout_ms": 500, "segment_size_mib": 64, "segment_count": 32,
            "max_accounts": 2_000_000, "max_holds": 1, "id_retention_s": 12, "max_card_records": arguments.rate * 40,
            "max_packed_holds": 6_000_000, "max_subscribers": 16}
with Cluster(settings, replica_count=1) as cluster:
    cluster.start_all()
    config_option = f"--config={cluster.config_path}"
    volume = cluster.directory / "events"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={arguments.volume_mib}m", "tmpfs", volume], check=True)
    cluster.callback(subprocess.run, ["umount", "-l", volume])
    history_options = [] if arguments.control else ["--http-address=127.0.0.1:8080"]
    server = cluster.start_program("events", [EXECUTABLE, "events", config_option, f"--directory={volume}",
                                              *history_options, *arguments.events_option])
    workload_path = cluster.directory / "workload.toml"
    workload_path.write_text(WORKLOAD.format(**vars(arguments)))
    bench = cluster.start_program("bench", [EXECUTABLE, "bench", config_option, f"--workload={workload_path}"])
    start_s = next_print_s = time.monotonic()
    max_other_mib = 0
    while server.poll() is None and bench.poll() is None and time.monotonic() < start_s + arguments.duration_s + 20:
        event_mib = sum_file_mib("*.events")
        max_other_mib = max(max_other_mib, shutil.disk_usage(volume).used // MEBIBYTE - event_mib)
        if time.monotonic() >= next_print_s:
            next_print_s += 10
            print(f"time_s={time.monotonic() - start_s:.0f} event_mib={event_mib} "
                  f"history_mib={sum_file_mib('history/*')} max_other_mib={max_other_mib}")
        time.sleep(0.1)
    server_log = cluster.read_log("events")
    print(server_log[-1000:], cluster.read_log("bench")[-300:])
    has_filled_volume = "No space left" in server_log or server.poll() == -6
    if not has_filled_volume and server.poll() is not None:
        raise RuntimeError(f"the event server exited with {server.returncode} for another cause")
    if not has_filled_volume and any(volume.glob(f"{1:020}.events")):
        raise RuntimeError("the load did not reach the retention size")
    actual = (f"exit status {server.poll()} after {time.monotonic() - start_s:.0f} s, with {sum_file_mib('*.events')} "
              f"MiB of events and up to {max_other_mib} MiB of other files")
report_result(not has_filled_volume, f"an event server that keeps running on {arguments.volume_mib} MiB", actual)
