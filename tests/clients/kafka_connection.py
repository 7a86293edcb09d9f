"""Single requests of the Kafka protocol, for tests that need a server's answer without a client's retries."""

import socket
import struct

from event_instance import TOPIC
from kafka.protocol.admin import ApiVersionRequest, DeleteGroupsRequest
from kafka.protocol.commit import OffsetCommitRequest, OffsetFetchRequest
from kafka.protocol.fetch import FetchRequest
from kafka.protocol.group import JoinGroupRequest, LeaveGroupRequest, SyncGroupRequest
from kafka.protocol.offset import OffsetRequest
from local_cluster import TIMEOUT_S

POLL_PEER_API_KEY = 26_220


class KafkaConnection:
    def __init__(self, instance, context=None):
        host, port = instance.address.split(":")
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_S)
        if context:
            self.socket = context.wrap_socket(self.socket, server_hostname=host)

    def send_message(self, api_key, api_version, body):
        """Returns the response after its correlation id."""
        message = struct.pack(">hhih", api_key, api_version, 0, -1) + body
        self.socket.sendall(struct.pack(">i", len(message)) + message)
        with self.socket.makefile("rb") as reader:
            size_field = reader.read(4)
            if not size_field:
                raise ConnectionError("the connection was closed")
            return reader.read(struct.unpack(">i", size_field)[0])[4:]

    def send_request(self, request):
        return request.RESPONSE_TYPE.decode(self.send_message(request.API_KEY, request.API_VERSION, request.encode()))

    def poll_peer(self, node_id, is_first_poll=True):
        """Returns the instance's node id, and whether it takes the sender for its peer `node_id`."""
        response = self.send_message(POLL_PEER_API_KEY, 0, struct.pack(">iqb", node_id, 0, is_first_poll))
        return struct.unpack_from(">i?", response, 2 + struct.unpack_from(">h", response)[0])

    def check_access(self):
        self.send_request(ApiVersionRequest[0]())
        return self

    def join_group(self, group_id):
        """Returns the generation and the member id of the group's only member."""
        response = self.send_request(JoinGroupRequest[0](group_id, 600_000, "", "consumer", [("range", b"")]))
        member = response.generation_id, response.member_id
        assert self.send_request(SyncGroupRequest[0](group_id, *member, [])).error_code == 0
        return member

    def leave_group(self, group_id, member):
        assert self.send_request(LeaveGroupRequest[0](group_id, member[1])).error_code == 0

    def commit_offset(self, group_id, offset, member=(-1, ""), partition=0):
        """Returns the error code."""
        request = OffsetCommitRequest[2](group_id, *member, -1, [(TOPIC, [(partition, offset, "")])])
        return self.send_request(request).topics[0][1][0][1]

    def fetch_offset(self, group_id, partition=0):
        """Returns the error code and the offset."""
        request = OffsetFetchRequest[1](group_id, [(TOPIC, [partition])])
        _, offset, _, error_code = self.send_request(request).topics[0][1][0]
        return error_code, offset

    def delete_group(self, group_id):
        return self.send_request(DeleteGroupsRequest[0]([group_id])).results[0][1]

    def list_offset(self, timestamp_ms, partition=0):
        """Returns the error code and the offset."""
        request = OffsetRequest[1](-1, [(TOPIC, [(partition, timestamp_ms)])])
        _, error_code, _, offset = self.send_request(request).topics[0][1][0]
        return error_code, offset

    def fetch_records(self, offset, partition=0):
        """Returns the error code, and whether the response has records."""
        request = FetchRequest[4](-1, 0, 0, 2**20, 0, [(TOPIC, [(partition, offset, 2**20)])])
        result = self.send_request(request).topics[0][1][0]
        return result[1], bool(result[-1])
