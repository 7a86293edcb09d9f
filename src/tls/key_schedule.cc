// OpenSSL's HKDF and HMAC allocate, and keys are derived on hot threads. Its deprecated SHA-256 functions do not.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "tls/key_schedule.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <initializer_list>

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

}  // namespace

void expand_label(const TlsSecret& secret, std::string_view label, Bytes context, MutableBytes output) {
  const std::array sizes{std::byte{0}, static_cast<std::byte>(output.size()), static_cast<std::byte>(label.size())};
  const std::array context_size{static_cast<std::byte>(context.size())};
  constexpr std::array kBlockNumber{std::byte{1}};
  TlsSecret digest = compute_keyed_digest(
      secret, std::byte{0x36}, {sizes, std::as_bytes(std::span(label)), context_size, context, kBlockNumber});
  digest = compute_keyed_digest(secret, std::byte{0x5C}, {digest});
  copy_bytes(output, Bytes(digest).first(output.size()));
  OPENSSL_cleanse(digest.data(), digest.size());
}

AesGcmCipher::Nonce compute_nonce(AesGcmCipher::Nonce initialization_vector, std::uint64_t number) {
  const MutableBytes suffix = MutableBytes(initialization_vector).last(sizeof(number));
  store_struct(suffix, load_struct<std::uint64_t>(suffix) ^ __builtin_bswap64(number));
  return initialization_vector;
}

}  // namespace flatlog
