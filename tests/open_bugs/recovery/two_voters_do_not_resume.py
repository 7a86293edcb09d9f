"""With two voters, a repeated `admin replace` or `admin switch-site` refuses to finish the interrupted one."""

import socket
import subprocess

from harness import Workspace, describe_result, parse_arguments, report_result

SILENT_PORT = 27099

arguments = parse_arguments(__doc__)
voter_count = 3 if arguments.control else 2
new_ids = list(range(11, 11 + voter_count))
results = {}
for name, options in {"replace": ("--replica=1", "--with=11"), "switch-site": ("--to=west",)}.items():
    # A configured replica that never answers delays each step by 250 ms, so the command is killed between two steps.
    with Workspace() as workspace, socket.create_server(("127.0.0.1", SILENT_PORT), backlog=1000):
        cluster = workspace.start_cluster("cluster", voter_count, init_options=["--sites=east"])
        with cluster.config_path.open("a") as file:
            for replica_id, port, site in [(each, 27000 + each, "west") for each in new_ids] + [
                (99, SILENT_PORT, "north")
            ]:
                file.write(f'\n[[replica]]\nid = {replica_id}\nhost = "127.0.0.1"\nport = {port}\n'
                           f'founding_member = false\nsite = "{site}"\n')
        cluster.start_nodes(new_ids)
        command = cluster.start_process("command", "admin", name, *options, stderr=subprocess.PIPE, text=True)
        assert any("is a voter" in line for line in command.stderr)
        cluster.stop_process("command")
        assert len(cluster.get_status()["voters"]) == voter_count + 1
        results[name] = cluster.run_command("admin", name, *options)
        print(describe_result(results[name]))
exit_statuses = {name: result.returncode for name, result in results.items()}
report_result(not any(exit_statuses.values()), "exit status 0 from both repeated commands", exit_statuses)
