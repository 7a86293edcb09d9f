"""The stream failover rules, against scripted nodes. A subscription tries the observer first."""

import struct

import pytest
from scripted_node import load_vectors, make_config, serve_node

from flatlog import BeyondLogError, ChecksumError, NotRetainedError, Subscription
from flatlog.stream_protocol import ErrorReason

ENTRIES = [bytes.fromhex(entry["hex"]) for entry in load_vectors("stream.json")["entries"]]


def build_frame(frame_type, payload=b"", staleness_ns=0):
    return struct.pack("<IH2xQQq", 32 + len(payload), frame_type, 1, 3, staleness_ns) + payload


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
    with serve_node(lambda request: build_frame(17)) as node:
        with Subscription(make_config(node, election_timeout_s=0.05), 5) as subscription:
            with pytest.raises(BeyondLogError) as raised:
                next(subscription)
    assert (raised.value.index, raised.value.commit_index) == (5, 3)
