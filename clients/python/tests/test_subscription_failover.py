"""The stream failover rules, against scripted nodes. A subscription tries the observer first."""

import contextlib
import dataclasses
import struct
import threading
import time
from enum import IntEnum

import pytest
from local_cluster import TIMEOUT_S
from scripted_node import CLUSTER_ID, load_vectors, make_config, serve_node
from test_retries import run_in_child
from xxhash import xxh3_64_intdigest

from flatlog import BeyondLogError, ChecksumError, NotRetainedError, Subscription

ENTRIES = [bytes.fromhex(entry["hex"]) for entry in load_vectors("stream.json")["entries"]]


class ErrorReason(IntEnum):
    NOT_RETAINED = 1
    TOO_SLOW = 2
    TOO_MANY_SUBSCRIBERS = 3
    UNREADABLE = 5
    NODE_IS_LEADER = 7


def compute_restored_first_index(next_index, cluster_id):
    return next_index + 2**40 + xxh3_64_intdigest(next_index.to_bytes(8, "little"), cluster_id) % 2**44


@pytest.mark.parametrize("site, expected_id", [("b", 2), ("other", 4)])
def test_nodes_of_the_site_of_the_process_come_first(monkeypatch, site, expected_id):
    asked_ids = []
    with contextlib.ExitStack() as cleanup:
        def start_node(node_id, node_site):
            node = serve_node(lambda request: asked_ids.append(node_id) or serve_entries(request), node_id)
            return dataclasses.replace(cleanup.enter_context(node), site=node_site)

        config = make_config(start_node(1, "a"), start_node(2, "b"), observers=(start_node(4, "a"),))
        monkeypatch.setenv("FLATLOG_SITE", site)
        assert len(list(Subscription(config, 1, 3))) == 2
    assert asked_ids == [expected_id]


def build_frame(frame_type, payload=b"", staleness_ns=0, commit_index=3):
    return struct.pack("<IH2xQQq", 32 + len(payload), frame_type, 1, commit_index, staleness_ns) + payload


def repeat_frame(frame):
    while True:
        yield frame
        time.sleep(0.02)


def serve_stale_heartbeats(request):
    return repeat_frame(build_frame(17, staleness_ns=10**12, commit_index=0))


def build_heartbeat(is_confirmed):
    return build_frame(17, struct.pack("<24xQ", is_confirmed))


def build_notice(member):
    notice = struct.pack("<16xI4xII126sH", 1, member.id, 1, member.host.encode(), member.port)
    return build_frame(22, notice.ljust(1252, b"\0") + struct.pack("<I", xxh3_64_intdigest(b"") & 0xFFFFFFFF))


def build_error(reason, first_available_index=0):
    return build_frame(20, struct.pack("<QB7x", first_available_index, reason))


def serve_entries(request):
    first_index, last_index = struct.unpack_from("<QQ", request, 8)
    return build_frame(16, b"".join(ENTRIES[first_index - 1 : last_index]))


def read_indexes(answer_observer, answer_replica, election_timeout_s=0.3):
    with serve_node(answer_observer, 2) as observer, serve_node(answer_replica) as replica:
        config = make_config(replica, observers=(observer,), election_timeout_s=election_timeout_s)
        with Subscription(config, 1, 3) as subscription:
            return [command.log_index for command in subscription]


@pytest.mark.parametrize("failure", [
    pytest.param(b"", id="silence"),
    pytest.param(build_frame(16, ENTRIES[2])[:-1], id="partial frame"),
    pytest.param(build_frame(16, ENTRIES[2][:-1] + b"x"), id="corrupt payload"),
    pytest.param(build_frame(16, ENTRIES[1]), id="duplicate entry"),
    pytest.param(build_frame(17, staleness_ns=10**12), id="stale heartbeat"),
    pytest.param(build_error(ErrorReason.TOO_SLOW), id="too slow"),
    pytest.param(build_error(ErrorReason.NOT_RETAINED, 9), id="not retained"),
])
def test_subscription_resumes_on_the_next_node(failure):
    output = build_frame(16, ENTRIES[0] + ENTRIES[1]) + failure
    assert read_indexes(lambda request: output, serve_entries, election_timeout_s=0.05) == [2, 3]


def test_lowest_first_available_index_is_reported():
    with pytest.raises(NotRetainedError) as raised:
        read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5),
                     lambda request: build_error(ErrorReason.NOT_RETAINED, 9))
    assert (raised.value.index, raised.value.first_available_index) == (1, 5)


def test_leader_is_the_last_resort():
    def answer_as_leader(request):
        return build_error(ErrorReason.NODE_IS_LEADER) if request[28] else serve_entries(request)

    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), answer_as_leader) == [2, 3]


def test_full_node_is_retried_instead_of_reporting_not_retained():
    answers = iter([build_error(ErrorReason.TOO_MANY_SUBSCRIBERS), build_frame(16, b"".join(ENTRIES))])
    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), lambda _: next(answers)) == [2, 3]


def test_checksum_of_another_log_raises():
    with (serve_node(serve_entries) as node,
          Subscription(make_config(node, election_timeout_s=0.3), 2, previous_checksum=1) as subscription):
        with pytest.raises(ChecksumError, match="index=2"):
            next(subscription)


def test_read_returns_nothing_after_its_timeout():
    with serve_node(lambda request: build_frame(17)) as node, Subscription(make_config(node)) as subscription:
        assert subscription.read_commands(timeout_s=0.05) == []
        assert not subscription.is_finished


def test_index_beyond_the_log_raises():
    with serve_node(lambda request: repeat_frame(build_heartbeat(is_confirmed=True))) as node:
        with Subscription(make_config(node, election_timeout_s=0.05), 5) as subscription:
            with pytest.raises(BeyondLogError) as raised:
                next(subscription)
    assert (raised.value.index, raised.value.commit_index) == (5, 3)


def test_node_without_a_confirmed_quorum_does_not_decide_the_end_of_the_log():
    with serve_node(lambda request: repeat_frame(build_heartbeat(is_confirmed=False))) as node:
        with Subscription(make_config(node, election_timeout_s=0.05), 5) as subscription:
            assert subscription.read_commands(timeout_s=1) == []


def test_slow_node_is_awaited_instead_of_reporting_not_retained():
    def answer_slowly(request):
        time.sleep(0.4)
        return serve_entries(request)

    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), answer_slowly, 0.05) == [2, 3]


def test_not_retained_is_reported_despite_a_node_that_stays_silent():
    with pytest.raises(NotRetainedError):
        read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), lambda request: b"", 0.05)


def close_connection(request):
    raise ConnectionError


def test_stopped_node_is_awaited_instead_of_reporting_not_retained():
    answers = iter([close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5),
                        lambda request: next(answers)(request)) == [2, 3]


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "silent"])
def test_outage_that_ends_between_two_reads_is_no_gap(is_stopped):
    outage_end, has_resumed = threading.Event(), threading.Event()

    def answer_observer(request):
        if not outage_end.wait(0 if is_stopped else TIMEOUT_S):
            return close_connection(request)
        if struct.unpack_from("<Q", request, 8)[0] == 1:
            return build_frame(16, ENTRIES[0]) + build_error(ErrorReason.TOO_SLOW)
        has_resumed.set()
        return serve_entries(request)

    with (serve_node(answer_observer, 2) as observer,
          serve_node(lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) as replica,
          Subscription(make_config(replica, observers=(observer,), election_timeout_s=0.1), 1, 3) as subscription):
        while not subscription.last_error.startswith(f"node {replica.id} "):
            assert subscription.read_commands(timeout_s=0) == []
        time.sleep(6)  # Longer than the wait for the observer.
        outage_end.set()
        assert has_resumed.wait(TIMEOUT_S)
        assert [command.log_index for command in subscription] == [2, 3]


@pytest.mark.parametrize("last_frame", [b"", build_error(ErrorReason.NOT_RETAINED, 9), build_frame(16, ENTRIES[0])],
                         ids=["none", "error", "corrupt"])
def test_read_returns_the_commands_of_all_frames_that_have_arrived(last_frame):
    output = b"".join(build_frame(16, entry) + build_frame(17) for entry in ENTRIES) + last_frame
    has_started, has_received_all = threading.Event(), threading.Event()

    def answer_request(request):
        if struct.unpack_from("<Q", request, 8)[0] == 4:  # The subscription's thread has reconnected.
            has_received_all.set()
            return
        has_started.wait(TIMEOUT_S)
        yield output
        raise ConnectionError

    with serve_node(answer_request) as node, Subscription(make_config(node)) as subscription:
        assert subscription.read_commands(timeout_s=0) == []
        has_started.set()
        assert has_received_all.wait(TIMEOUT_S)
        assert [command.log_index for command in subscription.read_commands()] == [2, 3]
        assert subscription.next_index == 4


def test_error_names_the_node_that_stays_stopped():
    with pytest.raises(NotRetainedError, match="may be retained.*start them cut off from the other nodes") as raised:
        read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), close_connection)
    assert raised.value.unanswered_node_ids == [1]


@pytest.mark.parametrize("first_answer", [serve_stale_heartbeats, lambda _: build_error(ErrorReason.UNREADABLE)],
                         ids=["stale", "unreadable"])
def test_node_that_could_not_serve_before_the_gap_is_awaited(first_answer):
    answers = iter([first_answer] + [close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: next(answers)(request),
                        lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) == [2, 3]


def test_node_that_stays_stale_counts_as_answered():
    with pytest.raises(NotRetainedError) as raised:
        read_indexes(serve_stale_heartbeats, lambda request: build_error(ErrorReason.NOT_RETAINED, 5))
    assert raised.value.unanswered_node_ids == []


def test_full_node_is_awaited_at_the_start_of_a_restored_log():
    start_index = compute_restored_first_index(1, CLUSTER_ID)

    def answer_replica(request):
        if struct.unpack_from("<Q", request, 8)[0] < start_index:
            return build_error(ErrorReason.NOT_RETAINED, start_index)
        return build_error(ErrorReason.TOO_MANY_SUBSCRIBERS)

    with (serve_node(lambda request: build_error(ErrorReason.NOT_RETAINED, start_index + 100), 2) as observer,
          serve_node(answer_replica) as replica,
          Subscription(make_config(replica, observers=(observer,))) as subscription):
        while subscription.next_index < start_index:
            subscription.read_commands(timeout_s=0.05)
        assert subscription.read_commands(timeout_s=0.5) == []


def test_stopped_replica_is_awaited_without_limit_while_no_node_is_current():
    stale_error = build_frame(20, struct.pack("<QB7x", 5, ErrorReason.NOT_RETAINED), staleness_ns=10**12)
    answers = iter([close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: stale_error, lambda request: next(answers)(request)) == [2, 3]


@pytest.mark.parametrize("answer_replica", [close_connection, lambda request: b""], ids=["stopped", "silent"])
def test_subscription_after_an_accepted_gap_does_not_wait_again(answer_replica):
    requests = []

    def answer_observer(request):
        requests.append(request)
        return build_error(ErrorReason.NOT_RETAINED, 9)

    with serve_node(answer_observer, 2) as observer, serve_node(answer_replica) as replica:
        config = make_config(replica, observers=(observer,), election_timeout_s=0.1)
        for first_index in (1, 2):
            requests.clear()
            with Subscription(config, first_index) as subscription, pytest.raises(NotRetainedError) as raised:
                next(subscription)
            assert raised.value.unanswered_node_ids == [replica.id]
    assert len(requests) <= 2  # After a timeout, one more pass renews the first available index.


def test_removed_replica_is_not_dialed():
    requests = []

    def answer_as_removed(request):
        requests.append(request)
        return serve_entries(request)

    with serve_node(answer_as_removed, 1) as removed, serve_node(serve_entries, 3) as member:
        output = build_notice(member) + build_frame(16, ENTRIES[0]) + build_error(ErrorReason.TOO_SLOW)
        with (serve_node(lambda request: output, 2) as observer,
              Subscription(make_config(removed, observers=(observer,), election_timeout_s=0.3), 1, 3) as subscription):
            assert [command.log_index for command in subscription] == [2, 3]
    assert not requests


def test_removed_replica_serves_what_the_members_lack():
    error = build_error(ErrorReason.NOT_RETAINED, 5)
    with (serve_node(serve_entries, 1) as removed, serve_node(lambda request: error, 3) as member,
          serve_node(lambda request: build_notice(member) + error, 2) as observer,
          Subscription(make_config(removed, observers=(observer,), election_timeout_s=0.3), 1, 3) as subscription):
        assert [command.log_index for command in subscription] == [2, 3]


def test_subscription_after_an_accepted_gap_does_not_wait_again_for_a_removed_replica():
    error, requests, removed_indexes = build_error(ErrorReason.NOT_RETAINED, 9), [], []

    def answer_observer(request):
        requests.append(request)
        return build_notice(member) + error

    def ignore_request(request):
        removed_indexes.append(struct.unpack_from("<Q", request, 8)[0])
        return b""

    with (serve_node(ignore_request, 1) as removed, serve_node(lambda request: error, 3) as member,
          serve_node(answer_observer, 2) as observer):
        config = make_config(removed, observers=(observer,), election_timeout_s=0.3)
        for first_index in (1, 2):
            requests.clear()
            with Subscription(config, first_index) as subscription, pytest.raises(NotRetainedError):
                next(subscription)
    assert len(requests) <= 3  # The first pass skips the removed replica.
    assert 1 in removed_indexes and removed_indexes.count(2) <= 1


def test_first_entries_come_from_a_current_node_if_there_is_one():
    other_history = bytes(8) + ENTRIES[2][8:]  # Without a previous checksum, this one is not verified.
    with (serve_node(lambda request: build_frame(16, other_history, staleness_ns=10**12), 2) as observer,
          serve_node(serve_entries) as replica):
        assert next(Subscription(make_config(replica, observers=(observer,)), 3, 3)).checksum != 0
        assert next(Subscription(make_config(observer), 3, 3)).checksum == 0


@pytest.mark.parametrize("is_same_history", [True, False])
def test_stale_node_serves_only_the_history_of_a_current_one(is_same_history):
    def build_term_notice(checksum, staleness_ns):
        start = struct.pack("<QQQQ", 1, term, checksum, 0)
        payload = struct.pack("<1248xII", 1, xxh3_64_intdigest(start) & 0xFFFFFFFF) + start
        return build_frame(22, payload, staleness_ns)

    checksum, term = struct.unpack_from("<Q8xQ", ENTRIES[0])
    stale_output = build_term_notice(checksum, 10**12) + build_frame(16, b"".join(ENTRIES), 10**12)
    current_output = build_term_notice(checksum if is_same_history else 1, 0) + build_error(ErrorReason.NOT_RETAINED, 9)
    if is_same_history:
        assert read_indexes(lambda request: stale_output, lambda request: current_output) == [2, 3]
    else:
        with pytest.raises(NotRetainedError):
            read_indexes(lambda request: stale_output, lambda request: current_output)


def test_subscription_continues_on_a_member_that_it_learned_of():
    with serve_node(serve_entries, 4) as member:
        with serve_node(lambda request: build_notice(member) + next(serve_stale_heartbeats(request))) as removed_node:
            with Subscription(make_config(removed_node)) as subscription:
                assert len(subscription.read_commands(timeout_s=10)) == 2


def test_checksum_of_another_log_raises_while_other_nodes_fail():
    with serve_node(serve_stale_heartbeats, 2) as observer, serve_node(serve_entries) as replica:
        config = make_config(replica, observers=(observer,), election_timeout_s=0.1)
        with Subscription(config, 2, previous_checksum=1) as subscription:
            with pytest.raises(ChecksumError, match="index=2"):
                subscription.read_commands(timeout_s=10)


@pytest.mark.parametrize("election_timeout_s", [0.1, 0.03])
def test_periodic_reader_waits_for_the_handshake_of_a_distant_node(election_timeout_s):
    with (serve_node(serve_entries, 2, handshake_delay_s=0.8) as observer,
          serve_node(lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) as replica,
          Subscription(make_config(replica, observers=(observer,), election_timeout_s=election_timeout_s),
                       1, 3) as subscription):
        while not subscription.last_error.startswith(f"node {observer.id} "):
            assert subscription.read_commands(timeout_s=0) == []
        time.sleep(5.1)
        assert [command.log_index for command in subscription] == [2, 3]


def test_child_process_continues_at_the_inherited_position():
    with serve_node(serve_entries) as node, Subscription(make_config(node), 1, 3) as subscription:
        def read_remaining_commands():
            assert [command.log_index for command in subscription] == [2, 3]

        run_in_child(read_remaining_commands)
        read_remaining_commands()


def test_close_from_another_thread_ends_a_read():
    with serve_node(lambda request: repeat_frame(build_frame(17, commit_index=0))) as node:
        subscription = Subscription(make_config(node))
        threading.Timer(0.1, subscription.close).start()
        assert subscription.read_commands(TIMEOUT_S) == [] and subscription.is_finished


def test_replica_serves_before_all_silent_observers_have_timed_out():
    asked_ids = set()
    with contextlib.ExitStack() as cleanup:
        def start_observer(node_id):
            return cleanup.enter_context(serve_node(lambda request: asked_ids.add(node_id) or b"", node_id))

        config = make_config(cleanup.enter_context(serve_node(serve_entries)), election_timeout_s=0.1,
                             observers=tuple(map(start_observer, range(2, 22))))
        assert [command.log_index for command in Subscription(config, 1, 3)] == [2, 3]
    assert len(asked_ids) < 20
