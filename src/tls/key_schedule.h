// Key and nonce derivation of TLS 1.3 with SHA-256. Section numbers refer to RFC 8446. Nothing here allocates.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "tls/aes_gcm.h"

namespace flatlog {

enum class TlsSide : std::uint8_t { kDialing, kAccepting };

using TlsSecret = std::array<std::byte, 32>;

// HKDF-Expand-Label (section 7.1), for an `output` of at most one digest, which may be `secret`. `label` includes
// the prefix "tls13 ".
void expand_label(const TlsSecret& secret, std::string_view label, Bytes context, MutableBytes output);

// Section 5.3.
AesGcmCipher::Nonce compute_nonce(AesGcmCipher::Nonce initialization_vector, std::uint64_t number);

}  // namespace flatlog
