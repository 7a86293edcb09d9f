"""Addresses, certificates and leader notices."""

import dataclasses
import math
import multiprocessing
import shutil
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from local_cluster import TIMEOUT_S, wait_until
from scripted_node import RequestType, build_notice, build_reply, make_config, parse_request, serve_node
from test_retries import DISCONNECT, OK, ScriptedLeader, answer_as_follower

from flatlog import Client, Reason, Status, load_config


def test_timeout_without_a_leader_is_a_refusal():
    leader, resignation_notices, has_reported_resignation = ScriptedLeader(OK), [], threading.Event()

    def answer_frame(frame):
        """Stops serving with its first command, and leaves any later one unanswered."""
        if not leader.attempts:
            return leader(frame)
        if parse_request(frame).type != RequestType.WATCH_LEADER:
            return b""
        if resignation_notices:  # The client asks again only once it has read the first notice.
            has_reported_resignation.set()
        resignation_notices.append(answer_as_follower(frame))
        return resignation_notices[-1]

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_command(b"a")
        assert has_reported_resignation.wait(TIMEOUT_S)
        assert client.execute_commands([b"b"], timeout_s=0.2)[0].status is Status.NOT_LEADER


def serve_successor(predecessor, node_id):
    """Returns serve_node of a follower that leads once `predecessor` has had a request."""
    leader = ScriptedLeader(OK)

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type != RequestType.WATCH_LEADER:
            return leader(frame)
        return build_notice(request, is_serving=bool(predecessor.attempts), term=1 + bool(predecessor.attempts))

    return serve_node(answer_frame, node_id)


def test_member_that_the_leader_announced_is_tried_after_the_leader_fails():
    first_leader = ScriptedLeader(OK)
    with serve_successor(first_leader, 4) as added_node:
        def answer_frame(frame):
            request = parse_request(frame)
            if first_leader.attempts:
                raise ConnectionError
            if request.type == RequestType.WATCH_LEADER:
                return build_notice(request, members=[node, added_node])
            return first_leader(frame)

        with serve_node(answer_frame) as node, Client(make_config(node)) as client:
            assert [client.execute_query(query).result for query in (b"a", b"b")] == [b"a", b"b"]
    assert len(first_leader.attempts) == 1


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
    leader, handler_threads = ScriptedLeader(OK), set()

    def answer_frame(frame):
        handler_threads.add(threading.current_thread())
        return leader(frame)

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_command(b"a")
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(2 * TIMEOUT_S,))
        child.start()
        try:
            client.close()
            wait_until(lambda: not any(thread.is_alive() for thread in handler_threads))
        finally:
            child.kill()
            child.join()


def test_client_connects_at_its_first_call_and_registers_at_its_first_command():
    leader, request_types = ScriptedLeader(OK), []

    def answer_frame(frame):
        request_types.append(parse_request(frame).type)
        return leader(frame)

    with serve_node(answer_frame) as node:
        Client(make_config(node)).close()
        with Client(make_config(node), timeout_s=TIMEOUT_S) as client:
            time.sleep(0.2)
            assert request_types == []
            client.execute_query(b"a")
            assert RequestType.REGISTER_SESSION not in request_types
            client.execute_command(b"b")
            assert RequestType.REGISTER_SESSION in request_types


def test_garbage_collection_closes_the_session():
    leader, is_closed = ScriptedLeader(OK), threading.Event()

    def answer_frame(frame):
        if parse_request(frame).type == RequestType.CLOSE_SESSION:
            is_closed.set()
        return leader(frame)

    with serve_node(answer_frame) as node:
        Client(make_config(node), timeout_s=TIMEOUT_S).execute_command(b"a")
        assert is_closed.wait(TIMEOUT_S)


def test_threads_that_share_a_client_get_their_own_results():
    with serve_node(ScriptedLeader(OK)) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        batches = [[f"{batch} {number}".encode() for number in range(batch)] for batch in range(100)]
        with ThreadPoolExecutor(8) as executor:
            results = [[item.result for item in items] for items in executor.map(client.execute_commands, batches)]
    assert results == batches


def test_failover_skips_a_removed_replica():
    removed_types, first_leader = [], ScriptedLeader(OK, DISCONNECT)

    def answer_as_removed(frame):
        removed_types.append(parse_request(frame).type)
        raise ConnectionError

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type == RequestType.WATCH_LEADER:
            return build_notice(request, members=[node, last_node])
        return first_leader(frame)

    with serve_node(answer_frame) as node, serve_node(answer_as_removed, 2) as removed:
        with serve_successor(first_leader, 3) as last_node, Client(make_config(node, removed, last_node)) as client:
            assert [client.execute_query(query).result for query in (b"a", b"b")] == [b"a", b"b"]
    assert set(removed_types) <= {RequestType.WATCH_LEADER}  # Before the first notice, every replica is asked.


def test_leader_that_lacks_the_addition_of_a_known_voter_is_ignored():
    leader, outdated_notice_count = ScriptedLeader(OK), 0

    def answer_frame(frame):
        """After its first command, it has forgotten the addition of voter 4."""
        nonlocal outdated_notice_count
        request = parse_request(frame)
        if request.type != RequestType.WATCH_LEADER:
            return leader(frame)
        outdated_notice_count += bool(leader.attempts)
        highest_used_id = 3 if leader.attempts else 4
        members = [node, dataclasses.replace(follower, id=highest_used_id)]
        return build_notice(request, True, 1, members, highest_used_id)

    with serve_node(answer_frame) as node, serve_node(answer_as_follower, 4) as follower:
        with Client(make_config(node), timeout_s=TIMEOUT_S) as client:
            client.execute_command(b"a")
            wait_until(lambda: outdated_notice_count > 1)  # The client asks again only once it has read the first.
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


@pytest.mark.parametrize("has_expired", [False, True])
def test_later_call_uses_an_abandoned_registration_unless_it_has_expired(has_expired):
    leader, is_committed, registrations = ScriptedLeader(OK), threading.Event(), []

    def answer_frame(frame):
        request = parse_request(frame)
        if request.type == RequestType.REGISTER_SESSION:
            registrations.append(request)
            if len(registrations) == 1:
                is_committed.wait(TIMEOUT_S)
                return build_reply(request, payload=struct.pack("<QQq", 9, 64, 10**6 if has_expired else 10**12))
        if has_expired and request.session_id == 9:
            return build_reply(request, Status.SESSION_EXPIRED)
        return leader(frame)

    with serve_node(answer_frame) as node, Client(make_config(node), timeout_s=TIMEOUT_S) as client:
        client.execute_query(b"connects")
        while not registrations:
            client.execute_commands([b"a"], timeout_s=0.02)
        for _ in range(5):
            assert client.execute_commands([b"a"], timeout_s=0.02)[0].status is Status.NOT_LEADER
        is_committed.set()
        client.execute_query(b"reads the grant")
        time.sleep(0.01)
        client.execute_query(b"follows a keep-alive that is due")
        assert client.execute_command(b"b").result == b"b"
    assert len(registrations) == 1 + has_expired


def test_call_with_an_infinite_timeout_continues_a_dial():
    with serve_node(ScriptedLeader(OK), handshake_delay_s=0.5) as node, Client(make_config(node)) as client:
        client.execute_queries([b"a"], timeout_s=0.05)
        assert client.execute_query(b"b", timeout_s=math.inf).result == b"b"


def test_calls_that_are_shorter_than_a_handshake_connect():
    with serve_node(ScriptedLeader(OK), handshake_delay_s=0.3) as node:
        with Client(make_config(node), timeout_s=0.1) as client:
            wait_until(lambda: client.execute_queries([b"a"])[0].status is Status.OK)


def test_timeout_keeps_the_connection_and_discards_the_late_reply():
    leader, has_timed_out, handler_threads = ScriptedLeader(OK), threading.Event(), set()

    def answer_frame(frame):
        if parse_request(frame).type == RequestType.COMMAND:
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


def test_rejection_is_not_reported_while_another_replica_accepts():
    with serve_node(answer_as_follower) as node, serve_node(None, 2, 0.02, lambda: b"another cluster") as other_node:
        with Client(make_config(node, other_node), timeout_s=0.05) as client:
            assert {client.execute_queries([b"a"])[0].status for _ in range(10)} == {Status.NOT_LEADER}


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
        wait_until(lambda: renewed_client.execute_queries([b"a"])[0].status is Status.OK)

        expire_certificate(directory / "client.pem", next(cluster.config_path.parent.rglob("ca.key")))
        # Any call passes the messages of all clients to the logger.
        wait_until(lambda: renewed_client.execute_query(b"a") and "client.pem has expired" in caplog.text)
        assert client.execute_queries([b"a"])[0].status is Status.OK
    assert "keeping the previous TLS certificates" in caplog.text
