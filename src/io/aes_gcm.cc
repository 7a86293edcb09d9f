#include "io/aes_gcm.h"

#include <openssl/crypto.h>

#include <memory>
#include <new>

#include "base/check.h"
#include "io/openssl.h"

#ifdef FLATLOG_USE_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace flatlog {

#ifdef FLATLOG_USE_IPSEC_MB

struct AesGcm::State {
  State() {
    // The table of the functions for this CPU. AES-GCM keeps no state in it, so all threads share one.
    static const IMB_MGR* const shared_manager = [] {
      IMB_MGR* result = alloc_mb_mgr(0);
      if (result != nullptr) init_mb_mgr_auto(result, nullptr);
      if (result == nullptr || imb_get_errno(result) != 0) {
        throw_error("intel-ipsec-mb does not support this CPU; build with FLATLOG_USE_IPSEC_MB=OFF");
      }
      return result;
    }();
    manager = shared_manager;
  }

  gcm_key_data key{};
  const IMB_MGR* manager = nullptr;
};

void AesGcm::set_key(const Key& key) { IMB_AES128_GCM_PRE(get_state().manager, key.data(), &get_state().key); }

AesGcm::Tag AesGcm::encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text) {
  gcm_context_data context;
  Tag tag{};
  IMB_AES128_GCM_ENC(get_state().manager, &get_state().key, &context, get_octets(text), get_octets(text), text.size(),
                     get_octets(nonce), get_octets(associated_data), associated_data.size(), get_octets(tag),
                     tag.size());
  return tag;
}

bool AesGcm::decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text, const Tag& tag) {
  gcm_context_data context;
  Tag expected_tag{};
  IMB_AES128_GCM_DEC(get_state().manager, &get_state().key, &context, get_octets(text), get_octets(text), text.size(),
                     get_octets(nonce), get_octets(associated_data), associated_data.size(), get_octets(expected_tag),
                     expected_tag.size());
  return CRYPTO_memcmp(expected_tag.data(), tag.data(), tag.size()) == 0;
}

#else

struct AesGcm::State {
  enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

  State() {
    check_openssl(
        context != nullptr && EVP_CipherInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1) == 1,
        "initialize AES-128-GCM");
  }

  void transform_text(Direction direction, const Nonce& nonce, Bytes associated_data, MutableBytes text) const {
    int size_bytes = 0;
    CHECK(EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, get_octets(nonce), static_cast<int>(direction)) ==
          1);
    CHECK(EVP_CipherUpdate(context.get(), nullptr, &size_bytes, get_octets(associated_data),
                           static_cast<int>(associated_data.size())) == 1);
    CHECK(EVP_CipherUpdate(context.get(), get_octets(text), &size_bytes, get_octets(text),
                           static_cast<int>(text.size())) == 1);
  }

  [[nodiscard]] bool finish_message() const {
    Tag output{};  // GCM writes nothing here.
    int size_bytes = 0;
    return EVP_CipherFinal_ex(context.get(), get_octets(output), &size_bytes) == 1;
  }

  void transfer_tag(int command, Tag& tag) const {
    CHECK(EVP_CIPHER_CTX_ctrl(context.get(), command, static_cast<int>(tag.size()), tag.data()) == 1);
  }

  OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

void AesGcm::set_key(const Key& key) {
  CHECK(EVP_CipherInit_ex(get_state().context.get(), nullptr, nullptr, get_octets(key), nullptr, -1) == 1);
}

AesGcm::Tag AesGcm::encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text) {
  get_state().transform_text(State::Direction::kEncrypt, nonce, associated_data, text);
  CHECK(get_state().finish_message());
  Tag tag{};
  get_state().transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag);
  return tag;
}

bool AesGcm::decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text, const Tag& tag) {
  get_state().transform_text(State::Direction::kDecrypt, nonce, associated_data, text);
  Tag received_tag = tag;
  get_state().transfer_tag(EVP_CTRL_AEAD_SET_TAG, received_tag);
  return get_state().finish_message();
}

#endif

AesGcm::AesGcm() {
  static_assert(sizeof(State) <= sizeof(state_storage_) && alignof(State) <= alignof(AesGcm));
  new (state_storage_.data()) State;
}

AesGcm::~AesGcm() {
  std::destroy_at(&get_state());
  OPENSSL_cleanse(state_storage_.data(), state_storage_.size());
}

AesGcm::State& AesGcm::get_state() { return *std::launder(reinterpret_cast<State*>(state_storage_.data())); }

}  // namespace flatlog
