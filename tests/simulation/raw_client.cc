#include "simulation/raw_client.h"

namespace flatlog {

RawClient::RawClient(SimulatedCluster& cluster, ReplicaId replica_id, HostId host_id)
    : cluster_(cluster), endpoint_(cluster.get_network(), {.host_id = host_id}) {
  const auto dialer = endpoint_.create_dialer();
  dialer->start_dial(cluster.get_config().get_node(replica_id).address, Channel::kClient, replica_id);
  cluster.advance_time(kMillisecond);
  connection_.replace_connection(dialer->poll_dial().connection);
  require_property(connection_.is_open(), "cannot connect to replica {}", replica_id);
}

void RawClient::send_request(RequestType type, RequestHeader header, Bytes payload) {
  header.frame = make_frame_header(type, sizeof(header) + payload.size());
  CHECK(connection_.append_frame(header, payload));
  std::ignore = connection_.write_output();
}

void RawClient::send_bytes(Bytes bytes) {
  const MutableBytes output = connection_.append_output(bytes.size());
  copy_bytes(output, bytes.first(output.size()));
  std::ignore = connection_.write_output();
}

void RawClient::send_command(SessionId session_id, Sequence sequence, CommandId id, Sequence mark) {
  send_request(RequestType::kCommand, {.session_id = session_id, .sequence = sequence, .mark = mark},
               cluster_.get_history().get_payload(id));
}

std::optional<RawClient::Reply> RawClient::try_receive_reply(Nanoseconds timeout_ns) {
  Bytes frame;
  cluster_.wait_until(
      [&] {
        const bool is_open = connection_.write_output() && connection_.read_input();
        frame = connection_.take_frame(sizeof(ReplyHeader), kMaxReplyBytes).frame;
        return !frame.empty() || !is_open;
      },
      timeout_ns);
  if (frame.empty()) return std::nullopt;
  return Reply{load_struct<ReplyHeader>(frame), {frame.begin() + sizeof(ReplyHeader), frame.end()}};
}

RawClient::Reply RawClient::receive_reply() {
  std::optional<Reply> reply = try_receive_reply(5 * kSecond);
  if (!reply) throw Violation("timeout: expected a reply" + cluster_.describe_nodes());
  return std::move(*reply);
}

ReplyHeader RawClient::execute_command(SessionId session_id, Sequence sequence, CommandId id, Sequence mark) {
  send_command(session_id, sequence, id, mark);
  return receive_reply().header;
}

SessionId RawClient::register_session(std::uint64_t window_size) {
  send_request(RequestType::kRegisterSession, {}, view_bytes(RegisterRequest{window_size}));
  const Reply reply = receive_reply();
  return reply.header.status == Status::kOk ? load_struct<RegisterResult>(reply.payload).session_id : 0;
}

}  // namespace flatlog
