#pragma once

#include <array>
#include <cstddef>

#include "flatlog/types.h"

namespace flatlog {

// AES-128-GCM from intel-ipsec-mb if the build has it, and otherwise from OpenSSL. Only the constructor allocates.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  using Tag = std::array<std::byte, 16>;

  AesGcm();
  ~AesGcm();
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;

  void set_key(const Key& key);

  // Encrypts `text` in place.
  Tag encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text);
  // Decrypts `text` in place. Returns false if `tag` does not match; `text` is then undefined.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text, const Tag& tag);

 private:
  struct State;
  State& get_state();

  // Inline, because a separate allocation would cost each message another TLB miss.
  alignas(64) std::array<std::byte, 1024> state_storage_{};
};

}  // namespace flatlog
