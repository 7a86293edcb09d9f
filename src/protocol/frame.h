// The handshake and framing that every connection uses.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "flatlog/types.h"

namespace flatlog {

inline constexpr std::uint32_t kWireMagic = 0x474F4C46;  // "FLOG"
inline constexpr std::uint16_t kWireVersion = 1;

// A node has one port. The handshake selects the protocol; with TLS, the certificate must allow it.
enum class Channel : std::uint8_t {
  kPeer = 1,    // peer_messages.h; role "peer".
  kClient = 2,  // client_messages.h; role "client".
  kStream = 3,  // stream_messages.h; role "subscriber" or "peer".
  kAdmin = 4,   // client_messages.h and admin_messages.h; role "admin".
};

// The first bytes in each direction. The connecting side sends one, and waits for the answer. In the
// answer, error_size_bytes > 0 is a refusal: that much UTF-8 text follows, and the connection closes.
struct Hello {
  std::uint32_t magic = kWireMagic;
  std::uint16_t version = kWireVersion;
  Channel channel{};
  std::uint8_t error_size_bytes = 0;
  ClusterId cluster_id = 0;
  ReplicaId sender_id = 0;  // 0 for anything other than a replica or observer.
  ReplicaId recipient_id = 0;
};
static_assert(sizeof(Hello) == 24);

struct FrameHeader {
  std::uint32_t size_bytes = 0;  // Of the whole frame, this header included.
  std::uint16_t type = 0;
  std::uint16_t reserved = 0;
};

template <typename Type>
constexpr FrameHeader make_frame_header(Type type, std::size_t size_bytes) {
  return {static_cast<std::uint32_t>(size_bytes), static_cast<std::uint16_t>(type)};
}

enum class FrameStatus : std::uint8_t { kComplete, kIncomplete, kMalformed };

struct FrameResult {
  FrameStatus status = FrameStatus::kIncomplete;
  Bytes frame;
};

// Returns the frame at the start of `input`. It is malformed if its size is not in the given range.
inline FrameResult peek_frame(Bytes input, std::size_t min_size_bytes, std::size_t max_size_bytes) {
  if (input.size() < sizeof(FrameHeader)) return {};
  const std::size_t size_bytes = load_struct<FrameHeader>(input).size_bytes;
  if (size_bytes < min_size_bytes || size_bytes > max_size_bytes) return {FrameStatus::kMalformed};
  if (size_bytes > input.size()) return {};
  return {FrameStatus::kComplete, input.first(size_bytes)};
}

}  // namespace flatlog
