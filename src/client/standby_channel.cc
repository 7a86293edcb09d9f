#include "client/standby_channel.h"

namespace flatlog {
namespace {

struct OpenChannelFrame {
  RequestHeader header{.frame = make_frame_header(RequestType::kOpenDatagramChannel, sizeof(OpenChannelFrame))};
  OpenChannelRequest request;
};

}  // namespace

bool StandbyChannel::send_request(Connection& connection, const OpenChannelRequest& request) {
  is_requested_ = true;
  const OpenChannelFrame frame{.request = request};
  return connection.write_bytes(view_bytes(frame)).size_bytes == sizeof(frame);
}

bool StandbyChannel::read_reply(Connection& connection, DatagramEndpoint& endpoint) {
  const bool expects_input = is_requested_ && !is_reply_complete();
  const TransferResult result = connection.read_bytes(std::span(reply_).subspan(reply_size_bytes_));
  if (result.is_closed || result.size_bytes == 0) return !result.is_closed;
  reply_size_bytes_ += result.size_bytes;
  if (!expects_input || reply_size_bytes_ == reply_.size()) return false;
  if (!is_reply_complete()) return true;
  const auto header = load_struct<ReplyHeader>(reply_);
  if (RequestType{header.frame.type} != RequestType::kOpenDatagramChannel) return false;
  // After a refusal, the session asks again once the connection is active.
  if (header.status != Status::kOk) return true;
  channel_id_ = load_struct<OpenChannelResult>(Bytes(reply_).subspan(sizeof(header))).channel_id;
  if (channel_id_ == 0) return false;
  endpoint.send_ping(connection.get_info().remote, connection.derive_packet_keys(channel_id_).sending,
                     {.channel_id = channel_id_, .packet_number = kPingPacketNumber, .min_request_number = 1});
  return true;
}

void StandbyChannel::receive_packet(const Datagram& datagram, const Connection& connection,
                                    const DatagramEndpoint& endpoint) {
  if (channel_id_ == 0 || is_validated_ || load_struct<PacketHeader>(datagram.bytes).channel_id != channel_id_ ||
      datagram.remote != connection.get_info().remote) {
    return;
  }
  is_validated_ =
      open_packet(endpoint.get_cipher(), connection.derive_packet_keys(channel_id_).receiving, datagram.bytes)
          .has_value();
  accepts_bundles_ = is_validated_ && confirms_bundles(datagram.bytes);
}

}  // namespace flatlog
