"""The stream failover rules, against scripted nodes. A subscription tries the observer first."""

import math
import struct
import time
from types import SimpleNamespace

import pytest
from scripted_node import CLUSTER_ID, load_vectors, make_config, serve_node
from xxhash import xxh3_64_intdigest

from flatlog import BeyondLogError, ChecksumError, NotRetainedError, Subscription, source_selector
from flatlog.config import Node
from flatlog.errors import TransportTimeoutError
from flatlog.stream_protocol import ErrorReason, compute_restored_first_index

ENTRIES = [bytes.fromhex(entry["hex"]) for entry in load_vectors("stream.json")["entries"]]


def test_nodes_of_the_site_of_the_process_come_first(monkeypatch):
    near_replica, far_observer = Node(2, "near", 1, "b"), Node(4, "far", 1, "a")
    config = make_config(Node(1, "far", 1, "a"), near_replica, observers=(far_observer,))
    monkeypatch.setenv("FLATLOG_SITE", "b")
    assert source_selector.SourceSelector(config, 1).attempt.node == near_replica
    monkeypatch.setenv("FLATLOG_SITE", "other")
    assert source_selector.SourceSelector(config, 1).attempt.node == far_observer


def build_frame(frame_type, payload=b"", staleness_ns=0):
    return struct.pack("<IH2xQQq", 32 + len(payload), frame_type, 1, 3, staleness_ns) + payload


def build_heartbeat(is_confirmed):
    return build_frame(17, struct.pack("<24xQ", is_confirmed))


def build_notice(member):
    notice = struct.pack("<16xI4xII126sH", 1, member.id, 1, member.host.encode(), member.port)
    return build_frame(22, notice.ljust(1256, b"\0"))


def build_error(reason, first_available_index=0):
    return build_frame(20, struct.pack("<QB7x", first_available_index, reason))


def serve_entries(request):
    first_index, last_index = struct.unpack_from("<QQ", request, 8)
    return build_frame(16, b"".join(ENTRIES[first_index - 1 : last_index]))


def read_indexes(answer_observer, answer_replica, election_timeout_s=10.0):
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
    with serve_node(serve_entries) as node, Subscription(make_config(node), 2, previous_checksum=1) as subscription:
        with pytest.raises(ChecksumError, match="index=2"):
            next(subscription)


def test_read_returns_nothing_after_its_timeout():
    with serve_node(lambda request: build_frame(17)) as node, Subscription(make_config(node)) as subscription:
        assert subscription.read_commands(timeout_s=0.05) == []
        assert not subscription.is_finished


def test_index_beyond_the_log_raises():
    with serve_node(lambda request: build_heartbeat(is_confirmed=True)) as node:
        with Subscription(make_config(node, election_timeout_s=0.05), 5) as subscription:
            with pytest.raises(BeyondLogError) as raised:
                next(subscription)
    assert (raised.value.index, raised.value.commit_index) == (5, 3)


def test_node_without_a_confirmed_quorum_does_not_decide_the_end_of_the_log():
    with serve_node(lambda request: build_heartbeat(is_confirmed=False)) as node:
        with Subscription(make_config(node, election_timeout_s=0.05), 5) as subscription:
            assert subscription.read_commands(timeout_s=1) == []


def test_slow_node_is_awaited_instead_of_reporting_not_retained():
    def answer_slowly(request):
        time.sleep(0.4)
        return serve_entries(request)

    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), answer_slowly, 0.05) == [2, 3]


def test_not_retained_is_reported_despite_a_node_that_stays_silent(monkeypatch):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 0.3)
    with pytest.raises(NotRetainedError):
        read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), lambda request: b"", 0.05)


def close_connection(request):
    raise ConnectionError


def test_stopped_node_is_awaited_instead_of_reporting_not_retained():
    answers = iter([close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5),
                        lambda request: next(answers)(request)) == [2, 3]


@pytest.mark.parametrize("answer_during_outage", [close_connection, lambda request: b""], ids=["stopped", "silent"])
def test_time_between_reads_does_not_end_the_wait_for_a_node(monkeypatch, answer_during_outage):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 2.0)
    monkeypatch.setattr(source_selector, "_reported_gaps", {})
    answers = [answer_during_outage] * 2

    def answer_observer(request):
        return (answers.pop() if answers else serve_entries)(request)

    with (serve_node(answer_observer, 2) as observer,
          serve_node(lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) as replica,
          Subscription(make_config(replica, observers=(observer,), election_timeout_s=0.1), 1, 3) as subscription):
        while answers or not subscription.last_error.startswith(str(observer)):
            assert subscription.read_commands(timeout_s=0) == []
        time.sleep(2.1)
        assert [command.log_index for command in subscription] == [2, 3]


@pytest.mark.parametrize("last_frame", [b"", build_error(ErrorReason.NOT_RETAINED, 9), build_frame(16, ENTRIES[0])],
                         ids=["none", "error", "corrupt"])
def test_read_returns_the_commands_of_all_frames_that_have_arrived(last_frame):
    output = b"".join(build_frame(16, entry) + build_frame(17) for entry in ENTRIES) + last_frame
    with serve_node(lambda request: output) as node, Subscription(make_config(node)) as subscription:
        assert [command.log_index for command in subscription.read_commands()] == [2, 3]
        assert subscription.next_index == 4


def test_error_names_the_node_that_stays_stopped(monkeypatch):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 0.3)
    with pytest.raises(NotRetainedError, match="may be retained.*start them cut off from the other nodes") as raised:
        read_indexes(lambda request: build_error(ErrorReason.NOT_RETAINED, 5), close_connection)
    assert raised.value.unanswered_node_ids == [1]


@pytest.mark.parametrize("first_answer", [build_frame(17, staleness_ns=10**12), build_error(ErrorReason.UNREADABLE)],
                         ids=["stale", "unreadable"])
def test_node_that_could_not_serve_before_the_gap_is_awaited(first_answer):
    answers = iter([lambda request: first_answer] + [close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: next(answers)(request),
                        lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) == [2, 3]


def test_node_that_stays_stale_counts_as_answered():
    with pytest.raises(NotRetainedError) as raised:
        read_indexes(lambda request: build_frame(17, staleness_ns=10**12),
                     lambda request: build_error(ErrorReason.NOT_RETAINED, 5))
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


def test_stopped_replica_is_awaited_without_limit_while_no_node_is_current(monkeypatch):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 0)
    stale_error = build_frame(20, struct.pack("<QB7x", 5, ErrorReason.NOT_RETAINED), staleness_ns=10**12)
    answers = iter([close_connection] * 4 + [serve_entries])
    assert read_indexes(lambda request: stale_error, lambda request: next(answers)(request)) == [2, 3]


@pytest.mark.parametrize("answer_replica", [close_connection, lambda request: b""], ids=["stopped", "silent"])
def test_subscription_after_an_accepted_gap_does_not_wait_again(monkeypatch, answer_replica):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 2.0)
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
              Subscription(make_config(removed, observers=(observer,)), 1, 3) as subscription):
            assert [command.log_index for command in subscription] == [2, 3]
    assert not requests


def test_removed_replica_serves_what_the_members_lack():
    error = build_error(ErrorReason.NOT_RETAINED, 5)
    with (serve_node(serve_entries, 1) as removed, serve_node(lambda request: error, 3) as member,
          serve_node(lambda request: build_notice(member) + error, 2) as observer,
          Subscription(make_config(removed, observers=(observer,)), 1, 3) as subscription):
        assert [command.log_index for command in subscription] == [2, 3]


def test_subscription_after_an_accepted_gap_does_not_wait_again_for_a_removed_replica(monkeypatch):
    monkeypatch.setattr(source_selector, "_RETENTION_TIMEOUT_S", 3.0)
    requested_indexes = []

    def ignore_request(request):
        requested_indexes.append(struct.unpack_from("<Q", request, 8)[0])
        return b""

    error = build_error(ErrorReason.NOT_RETAINED, 9)
    with (serve_node(ignore_request, 1) as removed, serve_node(lambda request: error, 3) as member,
          serve_node(lambda request: build_notice(member) + error, 2) as observer):
        config = make_config(removed, observers=(observer,), election_timeout_s=0.3)
        for first_index in (1, 2):
            with Subscription(config, first_index) as subscription, pytest.raises(NotRetainedError):
                next(subscription)
    assert requested_indexes.count(2) <= 1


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


def test_stale_node_that_still_sends_entries_is_left():
    stale_frame = struct.pack("<IH2xQQq", 32 + len(ENTRIES[0]), 16, 1, 1, 10**12) + ENTRIES[0]
    answers = iter([build_error(ErrorReason.TOO_MANY_SUBSCRIBERS), build_frame(16, ENTRIES[1] + ENTRIES[2])])
    with serve_node(lambda request: stale_frame, 2) as observer, serve_node(lambda request: next(answers)) as replica:
        with Subscription(make_config(replica, observers=(observer,))) as subscription:
            assert len(subscription.read_commands(timeout_s=10)) == 2


def test_subscription_continues_on_a_member_that_it_learned_of():
    with serve_node(serve_entries, 4) as member:
        with serve_node(lambda request: build_notice(member) + build_frame(17, staleness_ns=10**12)) as removed_node:
            with Subscription(make_config(removed_node)) as subscription:
                assert len(subscription.read_commands(timeout_s=10)) == 2


def test_checksum_of_another_log_raises_while_other_nodes_fail():
    with (serve_node(lambda request: build_frame(17, staleness_ns=10**12), 2) as observer,
          serve_node(serve_entries) as replica):
        with Subscription(make_config(replica, observers=(observer,)), 2, previous_checksum=1) as subscription:
            with pytest.raises(ChecksumError, match="index=2"):
                subscription.read_commands(timeout_s=10)


@pytest.mark.parametrize("election_timeout_s", [0.1, 0.03])
def test_periodic_reader_waits_for_the_handshake_of_a_distant_node(monkeypatch, election_timeout_s):
    monkeypatch.setattr(source_selector, "_reported_gaps", {})
    with (serve_node(serve_entries, 2, handshake_delay_s=0.8) as observer,
          serve_node(lambda request: build_error(ErrorReason.NOT_RETAINED, 5)) as replica,
          Subscription(make_config(replica, observers=(observer,), election_timeout_s=election_timeout_s),
                       1, 3) as subscription):
        while not subscription.last_error.startswith(str(observer)):
            assert subscription.read_commands(timeout_s=0) == []
        time.sleep(5.1)
        assert [command.log_index for command in subscription] == [2, 3]


class SimulatedReader:
    """Runs a selector in simulated time. The replicas answer not_retained, and only the observer has index 1."""

    def __init__(self, monkeypatch):
        self.time_s = 0.0
        monkeypatch.setattr(source_selector, "_reported_gaps", {})
        monkeypatch.setattr(source_selector, "time",
                            SimpleNamespace(monotonic=lambda: self.time_s, sleep=self.advance_time))
        *replicas, self.observer = (Node(node_id, "node", node_id) for node_id in range(1, 5))
        config = make_config(*replicas, observers=(self.observer,), election_timeout_s=0.1)
        self.selector = source_selector.SourceSelector(config, 1)

    def advance_time(self, duration_s):
        self.time_s += duration_s

    def read_from_observer(self, get_latency_s):
        """Returns when the observer answers. `get_latency_s` gets whether the selected node is the observer."""
        while self.time_s < 120:
            is_observer = self.selector.select_node(1).node == self.observer
            latency_s, timeout_s = get_latency_s(is_observer), self.selector.connect_timeout_s
            self.advance_time(min(latency_s, timeout_s))
            if latency_s > timeout_s:
                self.selector.report_failure(TransportTimeoutError("no input"))
            elif is_observer:
                return
            else:
                self.selector.report_failure(source_selector.StreamEndedError(ErrorReason.NOT_RETAINED, 5, True))
        pytest.fail("expected entries or NotRetainedError within 120 s")


@pytest.mark.parametrize("partition_start_s", [0, 0.305, 0.315, 0.325, 0.35, 2])
def test_partition_of_the_reader_does_not_end_the_wait_for_a_node(monkeypatch, partition_start_s):
    def get_latency_s(is_observer):
        is_silent = (0 if is_observer else partition_start_s) <= reader.time_s < partition_end_ms / 1000
        return math.inf if is_silent else 0.01

    for partition_end_ms in range(6000, 30_000, 250):
        reader = SimulatedReader(monkeypatch)
        reader.read_from_observer(get_latency_s)


def test_attempts_before_the_first_answer_do_not_end_the_wait_for_a_distant_node(monkeypatch):
    def get_latency_s(is_observer):
        reader.advance_time(1.3)  # The interval between reads.
        return 0.8 if is_observer else 0.4

    reader = SimulatedReader(monkeypatch)
    reader.read_from_observer(get_latency_s)


def test_gap_is_reported_although_the_reader_is_partitioned_repeatedly(monkeypatch):
    reader = SimulatedReader(monkeypatch)
    with pytest.raises(NotRetainedError):
        reader.read_from_observer(lambda is_observer: math.inf if is_observer or reader.time_s % 6 > 2 else 0.01)


def test_reader_that_accepts_gaps_gets_entries_although_the_log_wraps_during_a_distant_attempt(monkeypatch):
    reader = SimulatedReader(monkeypatch)
    config = make_config(Node(1, "node", 1), observers=(reader.observer,), election_timeout_s=0.1)

    def read_entry(index):
        selector = source_selector.SourceSelector(config, index)
        while reader.time_s < 30:
            is_observer = selector.select_node(index).node == reader.observer
            reader.advance_time(0.001 if is_observer else 1.3)
            first_available_index = 5 + int(reader.time_s)
            if index >= first_available_index:
                return
            selector.report_failure(
                source_selector.StreamEndedError(ErrorReason.NOT_RETAINED, first_available_index, True))
        pytest.fail("expected entries or NotRetainedError within 30 s")

    next_index = 1
    for _ in range(2):
        with pytest.raises(NotRetainedError) as error:
            read_entry(next_index)
        next_index = error.value.first_available_index
    read_entry(next_index)


@pytest.mark.xfail(strict=True, raises=NotRetainedError,
                   reason="the log wraps again while the other distant nodes are asked")
def test_reader_that_accepts_gaps_gets_entries_from_distant_replicas(monkeypatch):
    reader = SimulatedReader(monkeypatch)
    config = make_config(*(Node(node_id, "node", node_id) for node_id in (1, 2, 3)), election_timeout_s=0.1)

    def read_entry(index):
        selector = source_selector.SourceSelector(config, index)
        for _ in range(100):
            selector.select_node(index)
            reader.advance_time(0.5)
            first_available_index = 5 + int(reader.time_s)
            if index >= first_available_index:
                return
            selector.report_failure(
                source_selector.StreamEndedError(ErrorReason.NOT_RETAINED, first_available_index, True))
        pytest.fail("expected entries or NotRetainedError within 100 attempts")

    next_index = 1
    for _ in range(5):
        try:
            return read_entry(next_index)
        except NotRetainedError as error:
            next_index = error.first_available_index
    read_entry(next_index)
