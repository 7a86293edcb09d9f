// Commands, queries and their replies in datagrams. docs/reference/datagram-protocol.md specifies the protocol.
#pragma once

#include <cstdint>

#include "protocol/client_messages.h"

namespace flatlog {

// With IPv6 and UDP headers, it leaves 52 bytes of a 1,500-byte MTU for a tunnel.
inline constexpr std::size_t kMaxDatagramBytes = 1400;
// The same for an MTU of 9,000 bytes. A bundle can be as large as its path allows, up to this.
inline constexpr std::size_t kMaxBundleBytes = 8900;
// Request numbers and a client's packet numbers start at 1 in each channel, and stay below this.
inline constexpr std::uint32_t kChannelNumberLimit = 1U << 24U;
// Requests from PacketHeader::min_request_number on that a client may have sent.
inline constexpr std::uint32_t kMaxRequestSpan = 256;
// In place of a channel id, it starts a datagram with the packets of several channels.
inline constexpr std::uint64_t kBundleMarker = 0;
// The client sets it in OpenChannelRequest::flags, and the node confirms it in each packet. Both may then send bundles.
inline constexpr std::uint32_t kAcceptsBundlesFlag = 1;

struct OpenChannelRequest {
  std::uint32_t client_token = 0;  // Any value.
  std::uint32_t flags = 0;
};

struct OpenChannelResult {
  std::uint64_t channel_id = 0;  // Never 0.
};

// Followed by frames, by any number of zeros, and with TLS by a tag. In a request frame, FrameHeader::reserved is the
// request's number minus min_request_number. A packet without frames is a ping, or the answer to one.
struct PacketHeader {
  std::uint64_t channel_id = 0;
  std::uint64_t packet_number = 0;  // Unique among the sender's packets of the channel.
  std::uint32_t client_token = 0;   // From the node: OpenChannelRequest::client_token.
  // From the client: it waits for no request below this number. From the node: the channel's flags.
  std::uint32_t min_request_number = 0;
};
static_assert(sizeof(PacketHeader) == 24);

}  // namespace flatlog
