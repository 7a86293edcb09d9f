"""`flatlog ledger deposit` against a scripted node with ledger version 1."""

import subprocess

from local_cluster import EXECUTABLE, TIMEOUT_S
from scripted_node import CLUSTER_ID, RequestType, build_reply, parse_request, serve_node
from test_retries import INVALID, ScriptedLeader

from flatlog.ledger import Code, decode_request


def test_deposit_is_sent_without_an_id_only_on_request(tmp_path):
    leader = ScriptedLeader(INVALID)

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type != RequestType.COMMAND:
            return leader(frame)
        code = Code.MALFORMED_REQUEST if decode_request(request.payload).hold_id else Code.OK
        return build_reply(request, payload=bytes([code]) + bytes(16))

    config_path = tmp_path / "cluster.toml"
    command = [EXECUTABLE, "ledger", "deposit", "--config", config_path, "--account=1", "--amount=7",
               f"--timeout-ms={TIMEOUT_S * 1000}"]
    with serve_node(answer_frame) as node:
        config_path.write_text(f'cluster_id = {CLUSTER_ID}\ntls = false\ninsecure = true\n'
                               f'[[replica]]\nid = 1\nhost = "{node.host}"\nport = {node.port}\n')
        process = subprocess.run(command, capture_output=True, text=True)
        assert process.returncode == 1 and "upgrade every member first, or pass --id 0" in process.stderr
        subprocess.run([*command, "--id=0"], check=True)
