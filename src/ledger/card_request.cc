// The low-level SHA-256 functions neither allocate nor lock, and work after a fork and during the exit.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "ledger/card_request.h"

#include <openssl/sha.h>

#include "base/bytes.h"

namespace flatlog::ledger::card {

Id derive_id(Bytes key) noexcept {
  SHA256_CTX context;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Init(&context);
  SHA256_Update(&context, key.data(), key.size());
  SHA256_Final(digest.data(), &context);
  std::fill_n(digest.begin(), kDerivedIdZeroBits / 8, 0);
  return load_struct<Id>(std::as_bytes(std::span(digest)));
}

const char* get_request_error(const EncodedRequest& request) noexcept { return find_encoding_error(request); }

const char* get_request_error(const Request& request) noexcept {
  const EncodedRequest encoded = encode_request(request);
  if (const char* error = find_encoding_error(encoded)) return error;
  return expand_request(encoded) == request ? nullptr : kUnusedFieldError;
}

std::optional<Request> decode_request(Bytes bytes) noexcept {
  if (!has_request_size(bytes)) return std::nullopt;
  const EncodedRequest request = load_request(bytes);
  return find_encoding_error(request) == nullptr ? std::optional(expand_request(request)) : std::nullopt;
}

}  // namespace flatlog::ledger::card
