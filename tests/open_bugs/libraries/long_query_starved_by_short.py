"""A query with a long result is sent hundreds of times, and times out, while its session also has
short queries in flight.
"""
import tempfile

import harness


def check_case(is_control):
    with tempfile.TemporaryDirectory() as directory:
        server_path = harness.build_cpp_program("echo_server.cc", directory, counts_allocations=True)
        program_path = harness.build_cpp_program("long_query_beside_short.cc", directory)
        with harness.run_cluster(
            3, server_path, state_machine="echo", fault_injection="true", election_timeout_ms=1000
        ) as cluster:
            for replica_id in cluster.replica_ids:  # A round trip of 10 ms between the replicas.
                cluster.run_flatlog("admin", "inject-fault", f"--replica={replica_id}", "--network-delay-us=5000")
            output = harness.run_command(
                program_path, cluster.config_path, 16384, 8 if is_control else 24, timeout=60
            ).stdout
    status, attempt_count, duration_ms, _ = output.split()
    return (status == "ok" and int(attempt_count) <= 20, "ok after about 2 attempts",
            f"{status} after {attempt_count} attempts and {duration_ms} ms")


harness.run_case(check_case)
