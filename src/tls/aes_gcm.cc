#include "tls/aes_gcm.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <memory>
#include <new>

#include "base/check.h"
#include "base/logging.h"
#include "tls/openssl.h"

#ifdef FLATLOG_USE_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace flatlog {
namespace {

// After OpenSSL's exit handler no message is valid, so the connection closes.
class OpensslAesGcm final : public AesGcmCipher {
 public:
  OpensslAesGcm() {
    check_openssl(
        context_ != nullptr && EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1) == 1,
        "initialize AES-128-GCM");
  }

  void set_key(const Key& key) override {
    if (has_openssl_cleanup_started()) return;
    CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, get_octets(key), nullptr, -1) == 1);
  }

  Tag encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text) override {
    if (has_openssl_cleanup_started()) {
      std::ranges::fill(text, std::byte{0});
      return {};
    }
    transform_text(Direction::kEncrypt, nonce, associated_data, text);
    CHECK(finish_message());
    Tag tag{};
    transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag);
    return tag;
  }

  bool decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text, const Tag& tag) override {
    if (has_openssl_cleanup_started()) return false;
    transform_text(Direction::kDecrypt, nonce, associated_data, text);
    Tag received_tag = tag;
    transfer_tag(EVP_CTRL_AEAD_SET_TAG, received_tag);
    return finish_message();
  }

 private:
  enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

  void transform_text(Direction direction, const Nonce& nonce, Bytes associated_data, MutableBytes text) {
    int size_bytes = 0;
    CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, get_octets(nonce),
                            static_cast<int>(direction)) == 1);
    CHECK(EVP_CipherUpdate(context_.get(), nullptr, &size_bytes, get_octets(associated_data),
                           static_cast<int>(associated_data.size())) == 1);
    CHECK(EVP_CipherUpdate(context_.get(), get_octets(text), &size_bytes, get_octets(text),
                           static_cast<int>(text.size())) == 1);
  }

  [[nodiscard]] bool finish_message() {
    Tag output{};  // GCM writes nothing here.
    int size_bytes = 0;
    return EVP_CipherFinal_ex(context_.get(), get_octets(output), &size_bytes) == 1;
  }

  void transfer_tag(int command, Tag& tag) {
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), command, static_cast<int>(tag.size()), tag.data()) == 1);
  }

  OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#ifdef FLATLOG_USE_IPSEC_MB

// Returns the table of the functions for this CPU, or null if the library is unusable.
const IMB_MGR* create_ipsec_mb_manager() {
  // The size of gcm_key_data differs between minor versions, although they have the same soname.
  constexpr unsigned kPatchVersionBits = 8;
  if (imb_get_version() >> kPatchVersionBits != IMB_VERSION_NUM >> kPatchVersionBits) {
    log_message(LogLevel::kWarning, "TLS uses OpenSSL's slower AES-GCM: the build needs intel-ipsec-mb {}, not {}",
                IMB_VERSION_STR, imb_get_version_str());
    return nullptr;
  }
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  if (manager != nullptr) init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture >= IMB_ARCH_SSE && imb_get_errno(manager.get()) == 0) return manager.release();
  log_message(LogLevel::kWarning, "TLS uses OpenSSL's slower AES-GCM: intel-ipsec-mb needs a CPU with AES-NI");
  return nullptr;
}

class IpsecMbAesGcm final : public AesGcmCipher {
 public:
  explicit IpsecMbAesGcm(const IMB_MGR& manager) : manager_(&manager) {}

  void set_key(const Key& key) override { IMB_AES128_GCM_PRE(manager_, key.data(), &key_); }

  Tag encrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text) override {
    gcm_context_data context;
    Tag tag{};
    IMB_AES128_GCM_ENC(manager_, &key_, &context, get_octets(text), get_octets(text), text.size(), get_octets(nonce),
                       get_octets(associated_data), associated_data.size(), get_octets(tag), tag.size());
    return tag;
  }

  bool decrypt_message(const Nonce& nonce, Bytes associated_data, MutableBytes text, const Tag& tag) override {
    gcm_context_data context;
    Tag expected_tag{};
    IMB_AES128_GCM_DEC(manager_, &key_, &context, get_octets(text), get_octets(text), text.size(), get_octets(nonce),
                       get_octets(associated_data), associated_data.size(), get_octets(expected_tag),
                       expected_tag.size());
    return CRYPTO_memcmp(expected_tag.data(), tag.data(), tag.size()) == 0;
  }

 private:
  const IMB_MGR* manager_;
  // The header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data key_{};
};

#endif

}  // namespace

template <typename Cipher, typename... Arguments>
void AesGcm::emplace_cipher(const Arguments&... arguments) {
  static_assert(sizeof(Cipher) <= sizeof(storage_) && alignof(Cipher) <= alignof(AesGcm));
  cipher_ = new (storage_.data()) Cipher(arguments...);
}

AesGcm::AesGcm() {
#ifdef FLATLOG_USE_IPSEC_MB
  // AES-GCM keeps no state in the manager, so all threads share one.
  static const IMB_MGR* const manager = create_ipsec_mb_manager();
  if (manager != nullptr) {
    emplace_cipher<IpsecMbAesGcm>(*manager);
    return;
  }
#endif
  emplace_cipher<OpensslAesGcm>();
}

AesGcm::~AesGcm() {
  std::destroy_at(cipher_);
  OPENSSL_cleanse(storage_.data(), storage_.size());
}

}  // namespace flatlog
