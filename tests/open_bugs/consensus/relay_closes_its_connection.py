"""A relay closes its healthy connection every 2 s, so an election later waits for TCP. Needs 10 CPUs."""
# Extended: it pins 10 CPUs.
import subprocess
import time

from harness import SMALL_SETTINGS, Cluster, SetupError, get_address, get_dedicated_settings, run_case, wait_until


def list_connections(cluster, node, peer):
    """Returns the addresses and ports of the established TCP connections between two nodes."""
    command = cluster.wrap_command(node, ["ss", "-tnH", "state", "established", "dst", get_address(peer)])
    return {tuple(line.split()[2:4]) for line in subprocess.check_output(command, text=True).splitlines()}


def check(is_control):
    # The long heartbeat interval only keeps the scheduling delays of a loaded test host from causing elections.
    settings = dict(SMALL_SETTINGS, **get_dedicated_settings(3), heartbeat_interval_ms=50, election_timeout_ms=1000,
                    replication_mode="direct" if is_control else "relayed")
    with Cluster(3, settings=settings, is_volatile=True, poll_interval_s=0.05) as cluster:
        cluster.start_load(300)
        time.sleep(1)
        leader, followers = cluster.get_leader(), cluster.get_followers()
        connections = set()
        for _ in range(40):
            connections |= list_connections(cluster, *followers)
            time.sleep(0.25)
        print(f"without any fault, the two followers used {len(connections)} connections in 10 s; they need 2")
        cluster.set_links(followers, followers, tcp_loss=1)
        time.sleep(4)
        if cluster.get_leader() != leader:
            raise SetupError(f"replica {leader} no longer leads: {cluster.describe_nodes()}")
        cluster.set_links([leader], cluster.members, loss=1)
        start_s = time.monotonic()
        has_leader = wait_until(lambda: cluster.get_leader() in followers, 15)
        outcome = f"a leader after {time.monotonic() - start_s:.1f} s" if has_leader else "no leader for 15 s"
        print(cluster.describe_nodes())
    return (
        has_leader and len(connections) <= 3,
        (
            "expected 2 connections between the followers, and an election over UDP, got"
            f" {len(connections)} connections and {outcome}"
        ),
    )


run_case(check)
