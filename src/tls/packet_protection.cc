#include "tls/packet_protection.h"

#include <openssl/crypto.h>

#include "base/bytes.h"

namespace flatlog {
namespace {

PacketKey derive_key(const TlsSecret& root, std::string_view direction_label, std::uint64_t channel_id) {
  TlsSecret secret{};
  expand_label(root, direction_label, view_bytes(channel_id), secret);
  PacketKey key;
  expand_label(secret, "tls13 quic key", {}, key.key);
  expand_label(secret, "tls13 quic iv", {}, key.initialization_vector);
  OPENSSL_cleanse(secret.data(), secret.size());
  return key;
}

}  // namespace

DatagramSecret::~DatagramSecret() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

PacketKeys DatagramSecret::derive_keys(std::uint64_t channel_id, TlsSide side) const {
  PacketKeys keys{.sending = derive_key(secret_, "tls13 flatlog client", channel_id),
                  .receiving = derive_key(secret_, "tls13 flatlog node", channel_id)};
  if (side == TlsSide::kAccepting) std::swap(keys.sending, keys.receiving);
  return keys;
}

PacketCipher::Tag AesGcmPacketCipher::seal_text(const PacketKey& key, std::uint64_t packet_number, Bytes header,
                                                MutableBytes text) {
  cipher_->set_key(key.key);
  return cipher_->encrypt_message(compute_nonce(key.initialization_vector, packet_number), header, text);
}

bool AesGcmPacketCipher::open_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text,
                                   const Tag& tag) {
  cipher_->set_key(key.key);
  return cipher_->decrypt_message(compute_nonce(key.initialization_vector, packet_number), header, text, tag);
}

}  // namespace flatlog
