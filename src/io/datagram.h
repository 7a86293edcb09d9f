// Unreliable datagrams between processes. No method blocks or allocates.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "flatlog/types.h"

namespace flatlog {

using IpAddress = std::array<std::uint8_t, 16>;  // IPv6, or IPv4 mapped into it.

struct IpEndpoint {
  IpAddress host{};
  std::uint16_t port = 0;

  bool operator==(const IpEndpoint&) const = default;
};

struct Datagram {
  MutableBytes bytes;
  IpEndpoint remote;
  IpAddress local_host{};           // When sending: the source address, or all zero for the route's.
  Nanoseconds arrival_time_ns = 0;  // When receiving: on the monotonic clock, or 0 if unknown.
  // If not 0, `bytes` holds successive datagrams of this size, of which the last may be shorter. The kernel handles
  // them as one (GSO and GRO). Only a peer connection's socket receives them so.
  std::size_t segment_size_bytes = 0;
};

inline constexpr std::size_t kMaxDatagramBatch = 32;
// The limits of one Datagram with segments.
inline constexpr std::size_t kMaxSegmentCount = 64;
inline constexpr std::size_t kMaxSegmentedBytes = 65'507;

// Removes the first datagram from `segments`. A `segment_size_bytes` of 0 takes all.
inline MutableBytes take_segment(MutableBytes& segments, std::size_t segment_size_bytes) {
  const bool is_last = segment_size_bytes == 0 || segments.size() < segment_size_bytes;
  const MutableBytes segment = is_last ? segments : segments.first(segment_size_bytes);
  segments = segments.subspan(segment.size());
  return segment;
}

// What a socket gets under Linux's default net.core.rmem_max.
inline constexpr std::size_t kDefaultReceiveBufferBytes = 425'984;

// Sockets with indexes from 0. Any number of threads may use them at once.
class DatagramSockets {
 public:
  virtual ~DatagramSockets() = default;

  // Fills at most kMaxDatagramBatch datagrams, shortens their `bytes` to the received size, and returns their count.
  // One that did not fit is left empty.
  virtual std::size_t receive_datagrams(std::size_t socket_index, std::span<Datagram> datagrams) = 0;
  // Sends at most kMaxDatagramBatch datagrams. A failure counts as a loss.
  virtual void send_datagrams(std::size_t socket_index, std::span<const Datagram> datagrams) = 0;
  // Returns the MTU of the route of a connected socket, or 0.
  [[nodiscard]] virtual std::size_t get_route_mtu_bytes() const { return 0; }
  // Returns the memory that the queued input of one socket may take, the kernel's overhead included.
  [[nodiscard]] virtual std::size_t get_receive_buffer_bytes() const { return kDefaultReceiveBufferBytes; }
  // Readable when the socket has input, or -1.
  [[nodiscard]] virtual int get_wait_descriptor(std::size_t socket_index) const = 0;
};

// Protects one direction of one datagram channel.
struct PacketKey {
  std::array<std::byte, 16> key{};
  std::array<std::byte, 12> initialization_vector{};

  bool operator==(const PacketKey&) const = default;
};

struct PacketKeys {
  PacketKey sending;
  PacketKey receiving;
};

// Authenticated encryption in place. Used by one thread at a time.
class PacketCipher {
 public:
  using Tag = std::array<std::byte, 16>;

  virtual ~PacketCipher() = default;
  // Precondition: `key` has never sealed `packet_number`.
  virtual Tag seal_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text) = 0;
  // Returns false if `tag` does not match; `text` is then undefined.
  [[nodiscard]] virtual bool open_text(const PacketKey& key, std::uint64_t packet_number, Bytes header,
                                       MutableBytes text, const Tag& tag) = 0;
};

}  // namespace flatlog
