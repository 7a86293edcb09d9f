#include "simulation/raw_datagram_client.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kClientToken = 77;

}  // namespace

RawDatagramClient::RawDatagramClient(SimulatedCluster& cluster, ReplicaId replica_id, HostId host_id,
                                     std::uint64_t window_size)
    : cluster_(cluster),
      client_(cluster, replica_id, host_id),
      session_id_(client_.register_session(window_size)),
      remote_(client_.get_connection().get_connection().get_info().remote),
      sockets_(client_.get_endpoint().create_client_sockets(1)),
      cipher_(client_.get_endpoint().create_packet_cipher()) {
  open_channel();
}

void RawDatagramClient::open_channel() {
  client_.send_request(RequestType::kOpenDatagramChannel, {.session_id = session_id_},
                       view_bytes(OpenChannelRequest{kClientToken}));
  const RawClient::Reply reply = client_.receive_reply();
  require_property(reply.header.status == Status::kOk, "no datagram channel: status={}", get_name(reply.header.status));
  channel_id_ = load_struct<OpenChannelResult>(reply.payload).channel_id;
  packet_number_ = 0;
  keys_ = client_.get_connection().get_connection().derive_packet_keys(channel_id_);
}

PacketHeader RawDatagramClient::create_header(std::uint32_t min_request_number) {
  return {.channel_id = channel_id_, .packet_number = ++packet_number_, .min_request_number = min_request_number};
}

std::vector<std::byte> RawDatagramClient::encode_frame(const Request& request) const {
  std::vector<std::byte> frame(sizeof(RequestHeader) + request.payload.size());
  RequestHeader header{make_frame_header(request.type, frame.size()), session_id_, request.sequence, request.mark};
  header.frame.reserved = static_cast<std::uint16_t>(request.number - request.min_request_number);
  store_struct(frame, header);
  copy_bytes(MutableBytes(frame).subspan(sizeof(header)), request.payload);
  return frame;
}

RawDatagramClient::Packet RawDatagramClient::create_packet(const PacketHeader& header, Bytes body) {
  CHECK_LE(body.size(), kMaxPacketBodyBytes);
  PacketBuffer buffer{};
  copy_bytes(get_packet_body(buffer), body);
  const Bytes packet = seal_packet(cipher_.get(), keys_.sending, header, buffer, body.size());
  return {packet.begin(), packet.end()};
}

RawDatagramClient::Packet RawDatagramClient::create_packet(const Request& request) {
  return create_packet(create_header(request.min_request_number), encode_frame(request));
}

void RawDatagramClient::send_packet(Packet packet) {
  sockets_->send_datagrams(0, std::array{Datagram{packet, remote_}});
}

std::vector<ReplyHeader> RawDatagramClient::collect_replies(Nanoseconds duration_ns) {
  cluster_.advance_time(duration_ns);
  std::vector<ReplyHeader> replies;
  PacketBuffer buffer{};
  for (Datagram datagram{buffer}; sockets_->receive_datagrams(0, {&datagram, 1}) == 1; datagram = {buffer}) {
    const auto header = load_struct<PacketHeader>(datagram.bytes);
    std::optional<Bytes> body = open_packet(cipher_.get(), keys_.receiving, datagram.bytes);
    if (!body || header.channel_id != channel_id_ || header.client_token != kClientToken ||
        header.min_request_number != 0) {
      throw Violation(fmt::format("invalid packet from the node: size_bytes={}", datagram.bytes.size()));
    }
    if (body->empty()) replies.emplace_back();
    for (Bytes frame; !(frame = take_packet_frame(*body, sizeof(ReplyHeader), kMaxReplyBytes)).empty();) {
      replies.push_back(load_struct<ReplyHeader>(frame));
    }
    require_property(body->empty(), "malformed reply frame: size_bytes={}", body->size());
  }
  return replies;
}

}  // namespace flatlog
