"""The byte-level examples that the C++ tests also check."""

import pytest
from scripted_node import load_vectors

from flatlog import ChecksumError, HandshakeError, Node, protocol, stream_protocol
from flatlog.errors import ProtocolError

PROTOCOL = load_vectors("protocol.json")
STREAM = load_vectors("stream.json")
STREAM_ENTRIES = b"".join(bytes.fromhex(entry["hex"]) for entry in STREAM["entries"])


def parametrize_vectors(vectors):
    return pytest.mark.parametrize("vector", vectors, ids=[vector["name"] for vector in vectors])


def find_vector(section, name):
    [vector] = [vector for vector in PROTOCOL[section] if vector["name"] == name]
    return vector, bytes.fromhex(vector["hex"])


def test_hello_matches_vector():
    vector, data = find_vector("hellos", "client")
    assert protocol.encode_hello(vector["channel"], vector["cluster_id"], vector["recipient_id"]) == data


def test_accepted_hello_must_name_the_dialed_node():
    vector, data = find_vector("hellos", "accepted")
    assert protocol.decode_hello(data, vector["cluster_id"], 1)
    with pytest.raises(HandshakeError, match="id=2"):
        protocol.decode_hello(data, vector["cluster_id"], 2)


def test_refused_hello_raises_its_whole_text():
    vector, data = find_vector("hellos", "refused")
    assert not protocol.decode_hello(data[:-1], vector["cluster_id"], 1)
    with pytest.raises(HandshakeError, match=vector["error"]):
        protocol.decode_hello(data, vector["cluster_id"], 1)


@parametrize_vectors([vector for vector in PROTOCOL["requests"] if vector["type"] in set(protocol.RequestType)])
def test_request_matches_vector(vector):
    if "payload" in vector:
        payload = bytes.fromhex(vector["payload"])
    else:
        payload = protocol.WINDOW_SIZE.pack(vector["payload_fields"]["window_size"])
    request_type = protocol.RequestType[vector["name"].upper()]
    data = protocol.encode_request(request_type, vector["session_id"], vector["sequence"], vector["mark"], payload)
    assert data.hex() == vector["hex"]


@parametrize_vectors(PROTOCOL["replies"])
def test_reply_matches_vector(vector):
    data = bytes.fromhex(vector["hex"])
    [(*header, payload)], remainder = protocol.decode_replies(data + data[:-1])
    assert remainder == data[:-1]
    assert header == [vector[key] for key in "type session_id sequence index leader_id status reason".split()]
    fields = vector.get("payload_fields")
    if fields is None:
        assert payload.hex() == vector["payload"]
    elif "members" in fields:
        expected_members = [Node(member["id"], member["host"], member["port"]) for member in fields["members"]]
        assert protocol.decode_members(payload) == expected_members
    else:
        assert protocol.SESSION_GRANT.unpack(payload) == tuple(fields.values())


def test_reply_of_impossible_size_is_rejected():
    with pytest.raises(ProtocolError, match="size_bytes=0"):
        protocol.decode_replies(bytes(64))


@parametrize_vectors(PROTOCOL["entries"])
def test_entry_matches_vector(vector):
    command = (*(vector[key] for key in "index term timestamp_ns session_id sequence".split()),
               bytes.fromhex(vector["payload"]), vector["checksum"])
    decoded = stream_protocol.decode_entries(bytes.fromhex(vector["hex"]), vector["index"], vector["previous_checksum"])
    assert decoded == ([command] if vector["type"] == 1 else [], vector["index"] + 1, vector["checksum"])


@parametrize_vectors([exchange for exchange in STREAM["exchanges"] if exchange["request"]["type"] == 1])
def test_subscription_exchange_matches_vector(vector):
    request = vector["request"]
    data = stream_protocol.encode_subscribe(request["first_index"], request["last_index"], request["avoids_leader"])
    assert data.hex() == request["hex"]
    for expected in vector["frames"]:
        frame, remainder = stream_protocol.decode_frame(bytes.fromhex(expected["hex"]))
        assert (frame.type, frame.staleness_ns, remainder) == (expected["type"], expected["staleness_ns"], b"")
        if "reason" in expected:
            expected_error = (expected["reason"], expected["first_available_index"])
            assert stream_protocol.decode_error(frame.payload) == expected_error
        if "indexes" in expected:
            _, next_index, _ = stream_protocol.decode_entries(frame.payload, request["first_index"], None)
            assert list(range(request["first_index"], next_index)) == expected["indexes"]


def test_every_corrupt_header_or_payload_byte_is_detected():
    padding_offsets = range(64 + 64 + len(b"hello"), 64 + 72)
    for offset in set(range(len(STREAM_ENTRIES))) - set(padding_offsets):
        data = bytearray(STREAM_ENTRIES)
        data[offset] ^= 1
        with pytest.raises(ProtocolError):
            stream_protocol.decode_entries(bytes(data), 1, 0)


def test_entries_of_another_log_are_detected():
    with pytest.raises(ChecksumError):
        stream_protocol.decode_entries(STREAM_ENTRIES, 1, 1)
