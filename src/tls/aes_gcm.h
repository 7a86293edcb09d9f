#pragma once

#include <array>
#include <cstddef>

#include "flatlog/types.h"

namespace flatlog {

// AES-128-GCM. No method allocates.
class AesGcmCipher {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  using Tag = std::array<std::byte, 16>;

  virtual ~AesGcmCipher() = default;

  virtual void set_key(const Key& key) = 0;
  // Encrypts `text` in place.
  virtual Tag encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text) = 0;
  // Decrypts `text` in place. Returns false if `tag` does not match; `text` is then undefined.
  [[nodiscard]] virtual bool decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text,
                                             const Tag& tag) = 0;
};

// Owns an AesGcmCipher from intel-ipsec-mb if the build has that library and this host can use it, and otherwise
// from OpenSSL. The destructor erases the key.
class AesGcm {
 public:
  AesGcm();
  ~AesGcm();
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;

  AesGcmCipher* operator->() { return cipher_; }

 private:
  template <typename Cipher, typename... Arguments>
  void emplace_cipher(const Arguments&... arguments);

  // Inline, because a separate allocation would cost each message another TLB miss. The size is that for
  // intel-ipsec-mb 1.4 to 2.0.
  alignas(64) std::array<std::byte, 1344> storage_{};
  AesGcmCipher* cipher_ = nullptr;  // In storage_.
};

}  // namespace flatlog
