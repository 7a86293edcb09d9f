#include "client/node_exchange.h"

#include <utility>

namespace flatlog {

NodeExchange::NodeExchange(Network& network, Poller& poller, std::uint64_t token, const Member& node,
                           const Request& request, Nanoseconds now_ns)
    : poller_(poller),
      token_(token),
      request_(request),
      dial_(network),
      reply_{.id = node.id, .address = node.address, .error = "no answer to the handshake before the timeout"} {
  if (request.payload.size() > kMaxCommandBytes) {
    throw_error("a request payload of {} bytes exceeds the limit of {}", request.payload.size(), kMaxCommandBytes);
  }
  dial_.start_dial(node.address, request.channel, node.id, now_ns);
}

Nanoseconds NodeExchange::advance_time(Nanoseconds now_ns) {
  if (dial_.is_pending()) finish_dial();
  if (connection_.is_open()) transfer_bytes();
  return connection_.has_output() ? now_ns + kMillisecond : dial_.get_poll_deadline(now_ns);
}

void NodeExchange::finish_dial() {
  DialResult result = dial_.poll_dial();
  if (dial_.is_pending()) return;
  if (result.status != DialStatus::kConnected) {
    finish_exchange(result.status == DialStatus::kRejected ? Reachability::kRejected : Reachability::kUnreachable,
                    result.error);
    return;
  }
  reply_.certificate = result.connection->get_info().certificate;
  poller_.add_connection(*result.connection, token_);
  connection_.replace_connection(std::move(result.connection));
  const RequestHeader header{make_frame_header(request_.type, sizeof(RequestHeader) + request_.payload.size())};
  may_be_delivered_ = connection_.append_frame(header, request_.payload);
  reply_.error = "no reply before the timeout";
}

void NodeExchange::transfer_bytes() {
  const bool is_open = connection_.write_output() && connection_.read_input();
  const auto [status, frame] = connection_.take_frame(sizeof(ReplyHeader), kMaxReplyBytes);
  if (status == FrameStatus::kIncomplete) {
    if (!is_open) finish_exchange(Reachability::kUnreachable, "the connection closed before the reply");
    return;
  }
  if (status == FrameStatus::kMalformed ||
      static_cast<RequestType>(load_struct<FrameHeader>(frame).type) != request_.type) {
    finish_exchange(Reachability::kUnreachable, "the reply is malformed");
    return;
  }
  reply_.header = load_struct<ReplyHeader>(frame);
  reply_.payload.assign(frame.begin() + sizeof(ReplyHeader), frame.end());
  finish_exchange(Reachability::kAnswered, {});
}

void NodeExchange::finish_exchange(Reachability reachability, std::string_view error) {
  reply_.reachability = reachability;
  reply_.error = error;
  is_finished_ = true;
  connection_.replace_connection(nullptr);
}

}  // namespace flatlog
