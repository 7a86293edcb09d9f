"""A follower behind a slow link stays the relay, so every commit crosses that link.

The link's delay rises gradually; --rate limits its rate instead. --control uses replication_mode = "direct".
"""
import sys
import time

from harness import SMALL_SETTINGS, Cluster, PipelinedClient, SetupError, run_case, wait_until

# The long heartbeat interval only keeps the scheduling delays of a loaded test host from changing the routes.
SETTINGS = dict(
    SMALL_SETTINGS,
    ring_size_mib=64,
    segment_size_mib=16,
    heartbeat_interval_ms=400,
    election_timeout_ms=4000,
    recovery_timeout_ms=20000,
)
MIN_RATE = 700  # Commits per second. Through the slow link, one window of commands allows at most 380.


def slow_down_link(cluster, leader, follower):
    if "--rate" in sys.argv:
        return cluster.set_links([leader], [follower], is_two_way=False, rate_kb_per_s=200, buffer_ms=5000)
    for delay_ms in range(20, 801, 20):
        cluster.set_links([leader], [follower], is_two_way=False, delay_ms=delay_ms)
        time.sleep(0.1)


def check(is_control):
    settings = dict(SETTINGS, replication_mode="direct" if is_control else "relayed")
    with Cluster(3, settings=settings, is_volatile=True, poll_interval_s=0.05) as cluster:
        leader = cluster.get_leader()
        client = PipelinedClient(cluster, leader, window_size=256)
        # Only the leader knows which follower is the relay, and a slow recipient changes no route.
        for follower in cluster.get_followers() * 2:
            if not wait_until(lambda: client.measure_commits(1)[0] > MIN_RATE and cluster.is_healthy(), 20):
                raise SetupError(f"the cluster is slow without a fault: {cluster.describe_nodes()}")
            healthy_rate, healthy_latency_ms = client.measure_commits(1)
            slow_down_link(cluster, leader, follower)
            time.sleep(2)
            for elapsed_s in range(4, 11, 2):
                rate, latency_ms = client.measure_commits(2)
                if rate > MIN_RATE:
                    break
            print(f"slow link to replica {follower}: from {healthy_rate:.0f} commits/s with a median of "
                  f"{healthy_latency_ms:.0f} ms to {rate:.0f} with {latency_ms:.0f} ms after {elapsed_s} s")
            cluster.heal_links()
            if rate <= MIN_RATE:
                break
    return (
        rate > MIN_RATE,
        (
            f"expected over {MIN_RATE} commits/s with one slow follower of two, got {rate:.0f} with a median "
            f"latency of {latency_ms:.0f} ms after {elapsed_s} s"
        ),
    )


run_case(check)
