"""A firewall rejects the packets between the leader and its successor. The control drops them instead."""
import re
import subprocess
import time

from harness import BASE_PORT, SMALL_SETTINGS, Cluster, parse_arguments, report_result, wait_until

# The ratios of the documented handover_timeout_us=1000, with longer times, so that a loaded host causes no election.
SETTINGS = {"thread_mode": "compact", "heartbeat_interval_ms": 200, "election_timeout_ms": 4000,
            "recovery_timeout_ms": 8000, "handover_timeout_us": 40_000}
ATTEMPT_COUNT = 3


def list_source_ports(process_id, destination_port):
    lines = subprocess.check_output(["ss", "-Htnp", f"dport = :{destination_port}"], text=True).splitlines()
    return [re.search(r":(\d+) ", line)[1] for line in lines if f"pid={process_id}," in line]


def block_link(cluster, first_id, second_id, verdict):
    """Blocks the connections between two replicas, and new connections to either. Others stay open."""
    first_port, second_port = BASE_PORT + first_id - 1, BASE_PORT + second_id - 1
    ports = (list_source_ports(cluster.processes[first_id].pid, second_port)
             + list_source_ports(cluster.processes[second_id].pid, first_port))
    if len(ports) != 2:
        raise RuntimeError(f"expected one connection in each direction, got source ports {ports}")
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip firewall {{ chain input {{
        type filter hook input priority 0;
        tcp flags & rst == rst accept
        tcp sport {{ {",".join(ports)} }} {verdict}
        tcp dport {{ {",".join(ports)} }} {verdict}
        tcp dport {{ {first_port},{second_port} }} tcp flags & (syn | ack) == syn {verdict}
        }}; }}""")


def find_successor_id(cluster, leader_id):
    return int(next((value for name, value in cluster.read_metrics(leader_id).items()
                     if "handover_successor_id" in name), 0))


arguments = parse_arguments(__doc__)
with Cluster(SMALL_SETTINGS | SETTINGS) as cluster:
    cluster.start_all()
    messages = []
    for _ in range(ATTEMPT_COUNT):
        leader_id = cluster.wait_for_leader()
        wait_until(lambda: find_successor_id(cluster, leader_id), 25)
        time.sleep(1)
        successor_id = wait_until(lambda: find_successor_id(cluster, leader_id), 10)
        log_size = len(cluster.read_log(successor_id))
        block_link(cluster, leader_id, successor_id, "drop" if arguments.control else "reject with tcp reset")
        time.sleep(2)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        new_text = cluster.read_log(successor_id)[log_size:]
        print(new_text)
        messages += re.findall(r"replica \d+ takes over.*", new_text)
        if cluster.processes[leader_id].poll() is not None:
            raise RuntimeError(f"leader {leader_id} exited")
        time.sleep(2)
report_result(
    not messages,
    f"no handover in {ATTEMPT_COUNT} faults of one link, since the other follower hears the leader",
    f"{len(messages)} handovers",
)
