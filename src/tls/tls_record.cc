#include "tls/tls_record.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/bytes.h"

namespace flatlog {

std::size_t get_tls_record_size(Bytes bytes) {
  return kTlsHeaderBytes + (std::to_integer<std::size_t>(bytes[3]) << 8U) + std::to_integer<std::size_t>(bytes[4]);
}

TlsTrafficKey::TlsTrafficKey(const TlsSecret& secret, std::uint64_t sequence_number) : secret_(secret) {
  derive_key();
  sequence_number_ = sequence_number;
}

TlsTrafficKey::~TlsTrafficKey() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(initialization_vector_.data(), initialization_vector_.size());
}

std::size_t TlsTrafficKey::seal_record(TlsContent content, MutableBytes output) {
  const std::size_t size_bytes = content.bytes.size() + kTlsOverheadBytes;
  CHECK(size_bytes <= std::min(output.size(), kMaxTlsRecordBytes));
  const std::size_t length = size_bytes - kTlsHeaderBytes;
  const std::array header{static_cast<std::byte>(TlsContentType::kApplicationData), std::byte{3}, std::byte{3},
                          static_cast<std::byte>(length >> 8U), static_cast<std::byte>(length)};
  copy_bytes(output, header);
  const MutableBytes text = output.subspan(kTlsHeaderBytes, length - sizeof(AesGcmCipher::Tag));
  copy_bytes(text, content.bytes);
  text.back() = static_cast<std::byte>(content.type);
  store_struct(output.subspan(kTlsHeaderBytes + text.size()),
               cipher_->encrypt_message(compute_nonce(initialization_vector_, sequence_number_++), header, text));
  return size_bytes;
}

std::optional<TlsContent> TlsTrafficKey::open_record(MutableBytes record) {
  if (record.size() < kTlsOverheadBytes) return std::nullopt;
  MutableBytes text = record.first(record.size() - sizeof(AesGcmCipher::Tag)).subspan(kTlsHeaderBytes);
  const auto tag = load_struct<AesGcmCipher::Tag>(record.last(sizeof(AesGcmCipher::Tag)));
  if (!cipher_->decrypt_message(compute_nonce(initialization_vector_, sequence_number_++),
                                record.first(kTlsHeaderBytes), text, tag))
    return std::nullopt;
  while (text.size() > 1 && text.back() == std::byte{0}) text = text.first(text.size() - 1);
  return TlsContent{static_cast<TlsContentType>(text.back()), text.first(text.size() - 1)};
}

void TlsTrafficKey::update_key() {
  expand_label(secret_, "tls13 traffic upd", {}, secret_);
  derive_key();
}

// Section 7.3.
void TlsTrafficKey::derive_key() {
  AesGcmCipher::Key key{};
  expand_label(secret_, "tls13 key", {}, key);
  cipher_->set_key(key);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(secret_, "tls13 iv", {}, initialization_vector_);
  sequence_number_ = 0;
}

}  // namespace flatlog
