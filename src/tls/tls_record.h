// The protection of TLS 1.3 records under TLS_AES_128_GCM_SHA256. Section numbers refer to RFC 8446.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "tls/key_schedule.h"

namespace flatlog {

enum class TlsContentType : std::uint8_t { kInvalid = 0, kAlert = 21, kHandshake = 22, kApplicationData = 23 };

inline constexpr std::size_t kTlsHeaderBytes = 5;
inline constexpr std::size_t kMaxTlsContentBytes = 16'384;
inline constexpr std::size_t kTlsOverheadBytes = kTlsHeaderBytes + sizeof(TlsContentType) + sizeof(AesGcmCipher::Tag);
// Padding counts toward kMaxTlsContentBytes (section 5.4).
inline constexpr std::size_t kMaxTlsRecordBytes = kMaxTlsContentBytes + kTlsOverheadBytes;

struct TlsContent {
  TlsContentType type = TlsContentType::kInvalid;  // Any value. kInvalid if the record has only padding.
  Bytes bytes;
};

// Returns the size of the record that starts `bytes`, with its header. Precondition: the header is complete.
std::size_t get_tls_record_size(Bytes bytes);

// The key and the sequence number of one direction of a connection. Only the constructor allocates.
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const TlsSecret& secret, std::uint64_t sequence_number = 0);
  ~TlsTrafficKey();
  TlsTrafficKey(const TlsTrafficKey&) = delete;
  TlsTrafficKey& operator=(const TlsTrafficKey&) = delete;

  // Writes the next record to the start of `output`, and returns its size.
  std::size_t seal_record(TlsContent content, MutableBytes output);
  // Decrypts the next record in place. Returns nullopt unless it is authentic.
  std::optional<TlsContent> open_record(MutableBytes record);
  // Changes to the next secret (section 7.2).
  void update_key();

 private:
  void derive_key();

  std::uint64_t sequence_number_ = 0;
  AesGcmCipher::Nonce initialization_vector_{};
  TlsSecret secret_;
  AesGcm cipher_;
};

}  // namespace flatlog
