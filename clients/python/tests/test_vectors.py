"""The byte-level examples that the C++ tests also check."""

import pytest
from scripted_node import load_vectors, make_config, serve_node
from test_subscription_failover import ENTRIES, build_frame, serve_entries

from flatlog import Subscription


@pytest.mark.parametrize("vector", load_vectors("protocol.json")["entries"], ids=lambda vector: vector["name"])
def test_entry_matches_vector(vector):
    command = (*(vector[key] for key in "index term timestamp_ns session_id sequence".split()),
               bytes.fromhex(vector["payload"]), vector["checksum"])
    with serve_node(lambda request: build_frame(16, bytes.fromhex(vector["hex"]))) as node:
        with Subscription(make_config(node), vector["index"], vector["index"],
                          previous_checksum=vector["previous_checksum"]) as subscription:
            assert list(subscription) == ([command] if vector["type"] == 1 else [])
    assert (subscription.next_index, subscription.previous_checksum) == (vector["index"] + 1, vector["checksum"])


def test_every_corrupt_header_or_payload_byte_is_detected():
    padding_offsets = range(64 + 64 + len(b"hello"), 64 + 72)
    with serve_node(lambda request: build_frame(16, bytes(data)), 2) as observer, serve_node(serve_entries) as replica:
        expected_commands = list(Subscription(make_config(replica), 1, 3))
        for offset in set(range(len(b"".join(ENTRIES)))) - set(padding_offsets):
            data = bytearray(b"".join(ENTRIES))
            data[offset] ^= 1
            with Subscription(make_config(replica, observers=(observer,)), 1, 3) as subscription:
                assert list(subscription) == expected_commands
                assert subscription.last_error.startswith("node 2 ")
