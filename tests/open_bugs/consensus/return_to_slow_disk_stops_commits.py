"""A healthy leader stops serving in order to hand over to a preferred voter with a slow disk."""
import itertools
import time

from harness import SMALL_SETTINGS, Cluster, SetupError, run_case, wait_until

# The timeouts and the disk's delay are scaled by 4, so that the pauses of a loaded test host stay far below the gap.
SETTINGS = dict(
    SMALL_SETTINGS, ring_size_mib=64, election_timeout_ms=1000, disk_stall_timeout_ms=2000, fault_injection="true"
)
DISK_DELAY_MS = 1500


def check(is_control):
    with Cluster(
        3, settings=SETTINGS, is_volatile=True, poll_interval_s=0.05, sites=None if is_control else "a,b,c"
    ) as cluster:
        commit_times_s = cluster.start_load(100)
        if not wait_until(
            lambda: cluster.run_command("admin", "transfer-leadership", "--replica", 2).returncode == 0, 20
        ):
            raise SetupError(f"replica 2 does not lead: {cluster.describe_nodes()}")
        if (
            cluster.run_command(
                "admin", "inject-fault", "--replica", 1, "--disk-delay-us", 1000 * DISK_DELAY_MS
            ).returncode
            != 0
        ):
            raise SetupError("inject-fault failed")
        time.sleep(1)
        start_s = time.monotonic()
        time.sleep(20)
        times_s = [start_s, *(time_s for time_s in list(commit_times_s) if time_s > start_s), time.monotonic()]
        gap_s = max(later_s - earlier_s for earlier_s, later_s in itertools.pairwise(times_s))
        print("\n".join(line for line in cluster.read_log("node-2").splitlines() if "leadership" in line))
    return (
        gap_s < DISK_DELAY_MS / 1000,
        (
            f"expected no commit to wait for the slow disk of one follower ({DISK_DELAY_MS} ms per "
            f"write), got a longest gap between commits of {1000 * gap_s:.0f} ms"
        ),
    )


run_case(check)
