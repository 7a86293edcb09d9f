// OpenSSL's HKDF and HMAC allocate, and key updates run on hot threads. Its deprecated SHA-256 functions do not.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "tls/tls_record.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <initializer_list>
#include <string_view>

#include "base/bytes.h"
#include "tls/openssl.h"

namespace flatlog {
namespace {

// One of the two passes of HMAC-SHA256 (RFC 2104).
TlsSecret compute_keyed_digest(const TlsSecret& key, std::byte pad, std::initializer_list<Bytes> parts) {
  std::array<std::byte, SHA256_CBLOCK> block{};
  copy_bytes(block, key);
  for (std::byte& byte : block) byte ^= pad;
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, block.data(), block.size());
  for (const Bytes part : parts) SHA256_Update(&context, part.data(), part.size());
  TlsSecret digest{};
  SHA256_Final(get_octets(digest), &context);
  OPENSSL_cleanse(block.data(), block.size());
  OPENSSL_cleanse(&context, sizeof(context));
  return digest;
}

// HKDF-Expand-Label (section 7.1) with an empty context, for an `output` of at most one digest, which may be `secret`.
void expand_label(const TlsSecret& secret, std::string_view label, MutableBytes output) {
  const std::array sizes{std::byte{0}, static_cast<std::byte>(output.size()), static_cast<std::byte>(label.size())};
  constexpr std::array kContextSizeAndBlockNumber{std::byte{0}, std::byte{1}};
  TlsSecret digest = compute_keyed_digest(secret, std::byte{0x36},
                                          {sizes, std::as_bytes(std::span(label)), kContextSizeAndBlockNumber});
  digest = compute_keyed_digest(secret, std::byte{0x5C}, {digest});
  copy_bytes(output, Bytes(digest).first(output.size()));
  OPENSSL_cleanse(digest.data(), digest.size());
}

}  // namespace

std::size_t get_tls_record_size(Bytes bytes) {
  return kTlsHeaderBytes + (std::to_integer<std::size_t>(bytes[3]) << 8U) + std::to_integer<std::size_t>(bytes[4]);
}

TlsTrafficKey::TlsTrafficKey(const TlsSecret& secret) : secret_(secret) { derive_key(); }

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
  store_struct(output.subspan(kTlsHeaderBytes + text.size()), cipher_->encrypt_message(take_nonce(), header, text));
  return size_bytes;
}

std::optional<TlsContent> TlsTrafficKey::open_record(MutableBytes record) {
  if (record.size() < kTlsOverheadBytes) return std::nullopt;
  MutableBytes text = record.first(record.size() - sizeof(AesGcmCipher::Tag)).subspan(kTlsHeaderBytes);
  const auto tag = load_struct<AesGcmCipher::Tag>(record.last(sizeof(AesGcmCipher::Tag)));
  if (!cipher_->decrypt_message(take_nonce(), record.first(kTlsHeaderBytes), text, tag)) return std::nullopt;
  while (text.size() > 1 && text.back() == std::byte{0}) text = text.first(text.size() - 1);
  return TlsContent{static_cast<TlsContentType>(text.back()), text.first(text.size() - 1)};
}

void TlsTrafficKey::update_key() {
  expand_label(secret_, "tls13 traffic upd", secret_);
  derive_key();
}

// Section 7.3.
void TlsTrafficKey::derive_key() {
  AesGcmCipher::Key key{};
  expand_label(secret_, "tls13 key", key);
  cipher_->set_key(key);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(secret_, "tls13 iv", initialization_vector_);
  sequence_number_ = 0;
}

// Section 5.3.
AesGcmCipher::Nonce TlsTrafficKey::take_nonce() {
  AesGcmCipher::Nonce nonce = initialization_vector_;
  const MutableBytes suffix = MutableBytes(nonce).last(sizeof(sequence_number_));
  store_struct(suffix, load_struct<std::uint64_t>(suffix) ^ __builtin_bswap64(sequence_number_++));
  return nonce;
}

}  // namespace flatlog
