// The protection of datagrams: the AEAD of RFC 9001 section 5.3, under keys from the TLS exporter. See
// docs/reference/datagram-protocol.md.
#pragma once

#include <string_view>

#include "io/datagram.h"
#include "tls/key_schedule.h"

namespace flatlog {

inline constexpr std::string_view kDatagramExporterLabel = "EXPERIMENTAL flatlog datagram";

// The root of the keys of one connection's datagram channels. The destructor erases it.
class DatagramSecret {
 public:
  explicit DatagramSecret(const TlsSecret& secret) : secret_(secret) {}
  ~DatagramSecret();
  DatagramSecret(const DatagramSecret&) = delete;
  DatagramSecret& operator=(const DatagramSecret&) = delete;

  // Does not allocate.
  [[nodiscard]] PacketKeys derive_keys(std::uint64_t channel_id, TlsSide side) const;

 private:
  TlsSecret secret_;
};

// Expands the key for each packet, so that concurrent threads share no cipher state.
class AesGcmPacketCipher final : public PacketCipher {
 public:
  Tag seal_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text) override;
  bool open_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text,
                 const Tag& tag) override;

 private:
  AesGcm cipher_;
};

}  // namespace flatlog
