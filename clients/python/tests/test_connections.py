"""Addresses, certificates and leader notices."""

import dataclasses
import math
import shutil
import socket
import struct
import threading
import time
from datetime import datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from local_cluster import TIMEOUT_S, wait_until
from scripted_node import Request, build_notice, build_reply, make_config, parse_request, serve_node
from test_retries import DISCONNECT, OK, ScriptedLeader

from flatlog import Client, HandshakeError, Node, Reason, Status, load_config
from flatlog.connection import Connection, Connector
from flatlog.errors import ProtocolError
from flatlog.protocol import RequestType


def test_timeout_without_a_leader_is_a_refusal():
    leader, is_serving = ScriptedLeader(OK), True

    def answer_frame(frame):
        """Stops serving with its first command, and leaves any later one unanswered."""
        nonlocal is_serving
        request = parse_request(frame)
        if request.type == RequestType.WATCH_LEADER:
            return build_notice(request, is_serving)
        if request.type != RequestType.COMMAND:
            return leader(frame)
        was_serving, is_serving = is_serving, False
        notice = build_notice(Request(RequestType.WATCH_LEADER, 0, 0, 0, b""), is_serving=False)
        return notice + leader(frame) if was_serving else b""

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_command(b"a")
        assert client.execute_commands([b"b"], timeout_s=0.2)[0].status is Status.NOT_LEADER


def test_member_that_the_leader_announced_is_tried_after_the_leader_fails():
    first_leader = ScriptedLeader(OK)
    with serve_node(ScriptedLeader(OK), 4) as added_node:
        def answer_frame(frame):
            if first_leader.attempts:
                raise ConnectionError
            reply = first_leader(frame)
            notice = build_notice(Request(RequestType.WATCH_LEADER, 0, 0, 0, b""), members=[added_node])
            return notice + reply if first_leader.attempts else reply

        with serve_node(answer_frame) as node, Client(make_config(node)) as client:
            assert [client.execute_query(query).result for query in (b"a", b"b")] == [b"a", b"b"]


def test_session_of_a_previous_certificate_subject_is_replaced():
    leader = ScriptedLeader(OK)

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type == RequestType.COMMAND and request.session_id == 1:
            return build_reply(request, Status.INVALID_REQUEST, reason=Reason.SESSION_OF_OTHER_IDENTITY)
        return leader(frame)

    with serve_node(answer_frame) as node, Client(make_config(node)) as client:
        assert client.execute_commands([b"a"])[0].status is Status.SESSION_EXPIRED
        assert client.execute_command(b"b").result == b"b"


def test_close_ends_a_connection_that_a_child_has_inherited():
    local_socket, remote_socket = socket.socketpair()
    with remote_socket, local_socket.dup():  # A child's descriptor is such a duplicate.
        Connection(local_socket).close()
        assert remote_socket.recv(1, socket.MSG_DONTWAIT) == b""


def test_failover_skips_a_removed_replica():
    removed_frames, first_leader = [], ScriptedLeader(OK, DISCONNECT)

    def answer_as_removed(frame):
        removed_frames.append(frame)
        raise ConnectionError

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type == RequestType.WATCH_LEADER:
            return build_notice(request, members=[node, last_node])
        return first_leader(frame)

    with serve_node(answer_frame) as node, serve_node(answer_as_removed, 2) as removed:
        with serve_node(ScriptedLeader(OK), 3) as last_node, Client(make_config(node, removed, last_node)) as client:
            assert [client.execute_query(query).result for query in (b"a", b"b")] == [b"a", b"b"]
    assert removed_frames == []


def test_leader_that_lacks_the_addition_of_a_known_voter_is_ignored():
    leader, highest_used_id = ScriptedLeader(OK), 4

    def answer_frame(frame):
        """After its first command, it has forgotten the addition of voter 4."""
        nonlocal highest_used_id
        request = parse_request(frame)
        if request.type == RequestType.COMMAND:
            highest_used_id = 3
        elif request.type != RequestType.WATCH_LEADER:
            return leader(frame)
        members = [node, dataclasses.replace(node, id=highest_used_id)]
        notice = build_notice(Request(RequestType.WATCH_LEADER, 0, 0, 0, b""), True, 1, members, highest_used_id)
        return notice + leader(frame) if request.type == RequestType.COMMAND else notice

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_command(b"a")
        assert client.execute_commands([b"b"], timeout_s=0.2)[0].status is Status.NOT_LEADER
    assert len(leader.attempts) == 1


def test_slow_registration_is_not_repeated_while_the_leader_answers():
    leader, frames = ScriptedLeader(OK), {}

    def answer_frame(frame):
        """Answers a registration only with the next request of its connection."""
        request_type = parse_request(frame).type
        if request_type == RequestType.REGISTER_SESSION:
            frames[threading.current_thread()] = frame
            return b""
        registration = frames.pop(threading.current_thread(), None)
        return leader(frame) + (leader(registration) if registration else b"")

    with serve_node(answer_frame) as node, Client(make_config(node, election_timeout_s=0.05)) as client:
        assert client.execute_command(b"a").result == b"a"


@pytest.mark.parametrize("session_timeout_ns, expected_count", [(10**12, 1), (10**6, 2)])
def test_later_call_uses_an_abandoned_registration_unless_it_may_have_expired(session_timeout_ns, expected_count):
    leader, is_committed, registrations = ScriptedLeader(OK), threading.Event(), []

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type == RequestType.REGISTER_SESSION:
            registrations.append(request)
            if len(registrations) == 1:
                is_committed.wait(TIMEOUT_S)
                return build_reply(request, payload=struct.pack("<QQq", 9, 64, session_timeout_ns))
        return leader(frame)

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_query(b"connects")
        while not registrations:
            client.execute_commands([b"a"], timeout_s=0.02)
        for _ in range(5):
            assert client.execute_commands([b"a"], timeout_s=0.02)[0].status is Status.NOT_LEADER
        is_committed.set()
        client.execute_query(b"reads the grant")
        assert client.execute_command(b"b").result == b"b"
    assert len(registrations) == expected_count


def test_call_with_an_infinite_timeout_continues_a_dial(monkeypatch):
    connect = Connector.connect
    monkeypatch.setattr(Connector, "connect", lambda *arguments: time.sleep(0.5) or connect(*arguments))
    with serve_node(ScriptedLeader(OK)) as node, Client(make_config(node)) as client:
        client.execute_queries([b"a"], timeout_s=0.05)
        assert client.execute_query(b"b", timeout_s=math.inf).result == b"b"


def test_calls_that_are_shorter_than_a_handshake_connect(monkeypatch):
    connect = Connector.connect

    def connect_slowly(connector, node, deadline_s):
        time.sleep(0.3)
        if time.monotonic() > deadline_s:
            raise ProtocolError("the handshake did not finish")
        return connect(connector, node, deadline_s)

    monkeypatch.setattr(Connector, "connect", connect_slowly)
    with serve_node(ScriptedLeader(OK)) as node, Client(make_config(node), timeout_s=0.1) as client:
        wait_until(lambda: client.execute_queries([b"a"])[0].status is Status.OK)


def test_timeout_keeps_the_connection_and_discards_the_late_reply():
    leader, has_timed_out, handler_threads = ScriptedLeader(OK), threading.Event(), set()

    def answer_frame(frame):
        handler_threads.add(threading.current_thread())
        if parse_request(frame).payload == b"late":
            has_timed_out.wait(TIMEOUT_S)
        return leader(frame)

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_command(b"a")
        assert client.execute_commands([b"late"], timeout_s=0.3)[0].status is Status.OUTCOME_UNKNOWN
        has_timed_out.set()
        assert client.execute_command(b"b").result == b"b"
    assert len(handler_threads) == 1


def test_rejection_is_not_reported_while_another_replica_accepts(monkeypatch):
    connect = Connector.connect

    def reject_node_2(connector, node, deadline_s):
        if node.id != 2:
            return connect(connector, node, deadline_s)
        time.sleep(0.02)
        raise HandshakeError("another cluster")

    monkeypatch.setattr(Connector, "connect", reject_node_2)
    with serve_node(lambda frame: build_notice(parse_request(frame), is_serving=False)) as node:
        with Client(make_config(node, dataclasses.replace(node, id=2)), timeout_s=0.05) as client:
            assert {client.execute_queries([b"a"])[0].status for _ in range(10)} == {Status.NOT_LEADER}


def test_silent_name_server_delays_no_call(monkeypatch):
    resolve, is_answering = socket.getaddrinfo, threading.Event()

    def resolve_test_name(_, *arguments, **options):
        assert is_answering.wait(TIMEOUT_S)
        return resolve("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_test_name)
    with serve_node(ScriptedLeader(OK, DISCONNECT, OK)) as node:
        with Client(make_config(dataclasses.replace(node, host="localhost")), timeout_s=TIMEOUT_S) as client:
            assert client.execute_queries([b"a"], timeout_s=0.05)[0].status is Status.NOT_LEADER
            is_answering.set()
            assert client.execute_query(b"b").result == b"b"
            is_answering.clear()
            assert client.execute_query(b"c").result == b"c"
            is_answering.set()


def test_link_local_address_keeps_its_scope_id(monkeypatch):
    addresses = set()

    def refuse_connection(_, address):
        addresses.add(address)
        raise ConnectionRefusedError(111, "Connection refused")

    monkeypatch.setattr(socket.socket, "connect", refuse_connection)
    with Client(dataclasses.replace(make_config(Node(1, "fe80::1%1", 7)), insecure=True)) as client:
        while not addresses:
            client.execute_queries([b"a"], timeout_s=0.05)
    assert addresses == {("fe80::1", 7, 0, 1)}


def expire_certificate(path, ca_key_path):
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(certificate.issuer, certificate.subject, certificate.public_key(), 1,
                                      datetime(2020, 1, 1), datetime(2021, 1, 1), list(certificate.extensions))
    ca_key = serialization.load_pem_private_key(ca_key_path.read_bytes(), None)
    path.write_bytes(builder.sign(ca_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def test_issuing_ca_is_trusted_without_its_root(start_cluster):
    cluster = start_cluster(tls="true")
    ca_path = load_config(cluster.config_path).tls_directory / "ca.pem"
    ca = x509.load_pem_x509_certificate(ca_path.read_bytes())
    root_name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "root")])
    extensions = [item for item in ca.extensions if not isinstance(item.value, x509.AuthorityKeyIdentifier)]
    builder = x509.CertificateBuilder(root_name, ca.subject, ca.public_key(), 1, datetime(2020, 1, 1),
                                      datetime(2120, 1, 1), extensions)
    root_key = ec.generate_private_key(ec.SECP256R1())
    ca_path.write_bytes(builder.sign(root_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    for replica_id in cluster.voter_ids:
        cluster.stop_nodes([replica_id])
        cluster.start_nodes([replica_id])
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client:
        assert client.execute_queries([b"a"])[0].status is Status.OK


def test_only_a_valid_certificate_replaces_the_current_one(start_cluster, caplog):
    cluster = start_cluster(tls="true")
    directory = load_config(cluster.config_path).tls_directory
    with Client(cluster.config_path, timeout_s=TIMEOUT_S) as client, \
            Client(cluster.config_path, timeout_s=TIMEOUT_S, identity="subscriber") as renewed_client:
        for suffix in ("pem", "key"):
            shutil.copy(directory / f"client.{suffix}", directory / f"subscriber.{suffix}")
        assert renewed_client.execute_queries([b"a"])[0].status is Status.OK

        expire_certificate(directory / "client.pem", next(cluster.config_path.parent.rglob("ca.key")))
        assert client.execute_queries([b"a"])[0].status is Status.OK
    assert "keeping the previous TLS certificates" in caplog.text and "expired" in caplog.text
