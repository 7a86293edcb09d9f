#pragma once

#include <array>

#include "client/datagram_endpoint.h"
#include "protocol/client_messages.h"
#include "protocol/datagram_messages.h"

namespace flatlog {

// The datagram channel of a standby connection. It is opened and pinged in advance, because a new leader cannot serve
// the peak over thousands of connections while it also opens their channels. See journal/fast-handover.md.
class StandbyChannel {
 public:
  static constexpr std::uint64_t kPingPacketNumber = 1;

  [[nodiscard]] bool is_requested() const { return is_requested_; }
  [[nodiscard]] bool is_awaiting_reply() const { return is_requested_ && reply_size_bytes_ < sizeof(ReplyHeader); }
  [[nodiscard]] bool has_partial_reply() const { return reply_size_bytes_ > 0 && !is_reply_complete(); }
  // 0 unless it is open.
  [[nodiscard]] std::uint64_t get_channel_id() const { return channel_id_; }
  [[nodiscard]] bool is_validated() const { return is_validated_; }
  [[nodiscard]] bool accepts_bundles() const { return accepts_bundles_; }

  // Each of these returns false if `connection` is of no further use.
  bool send_request(Connection& connection, const OpenChannelRequest& request);
  bool read_reply(Connection& connection, DatagramEndpoint& endpoint);
  // Ignores a datagram that is not the answer to the ping.
  void receive_packet(const Datagram& datagram, const Connection& connection, const DatagramEndpoint& endpoint);

 private:
  [[nodiscard]] bool is_reply_complete() const {
    return reply_size_bytes_ >= sizeof(ReplyHeader) && reply_size_bytes_ == load_struct<FrameHeader>(reply_).size_bytes;
  }

  // One more byte shows unexpected input.
  std::array<std::byte, sizeof(ReplyHeader) + sizeof(OpenChannelResult) + 1> reply_{};
  std::uint8_t reply_size_bytes_ = 0;
  bool is_requested_ = false;
  bool is_validated_ = false;
  bool accepts_bundles_ = false;
  std::uint64_t channel_id_ = 0;
};

}  // namespace flatlog
