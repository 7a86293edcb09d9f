#include "tls/aes_gcm.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/bytes.h"
#include "base/check.h"

namespace flatlog {
namespace {

// Test case 2 of the GCM specification: the key, the nonce and the 16 bytes of plaintext are zero.
bool matches_test_vector() {
  constexpr std::array<std::uint8_t, 16> kCiphertext{0x03, 0x88, 0xda, 0xce, 0x60, 0xb6, 0xa3, 0x92,
                                                     0xf3, 0x28, 0xc2, 0xb9, 0x71, 0xb2, 0xfe, 0x78};
  constexpr std::array<std::uint8_t, 16> kTag{0xab, 0x6e, 0x47, 0xd4, 0x2c, 0xec, 0x13, 0xbd,
                                              0xf5, 0x3a, 0x67, 0xb2, 0x12, 0x57, 0xbd, 0xdf};
  AesGcm cipher;
  cipher->set_key({});
  std::array<std::byte, 16> text{};
  const AesGcmCipher::Tag tag = cipher->encrypt_message({}, {}, text);
  return std::ranges::equal(text, view_bytes(kCiphertext)) && std::ranges::equal(tag, view_bytes(kTag)) &&
         cipher->decrypt_message({}, {}, text, tag) && text == decltype(text){} &&
         !cipher->decrypt_message({}, {}, text, tag);
}

TEST(AesGcmTest, MatchesTheTestVector) { EXPECT_TRUE(matches_test_vector()); }

}  // namespace
}  // namespace flatlog

#if __has_include(<intel-ipsec-mb.h>)
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "tls/openssl_cleanup.h"

namespace {

enum class SimulatedHost : std::uint8_t { kUnchanged, kWithoutAesNi, kWithNextMinorVersion };
SimulatedHost simulated_host = SimulatedHost::kUnchanged;

// Each process selects its library once, so the test needs a new one.
void expect_test_vector_on(SimulatedHost host) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_test_vector = [&] {
    simulated_host = host;
    _exit(flatlog::matches_test_vector() ? 0 : 1);
  };
  EXPECT_EXIT(run_test_vector(), testing::ExitedWithCode(0), "");
}

TEST(AesGcmTest, WorksOnACpuWithoutAesNi) { expect_test_vector_on(SimulatedHost::kWithoutAesNi); }

TEST(AesGcmTest, RejectsAndErasesMessagesAfterTheCleanupOfOpenssl) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_cipher = [] {
    simulated_host = SimulatedHost::kWithoutAesNi;
    flatlog::register_openssl_use();
    std::array<std::byte, 16> text{std::byte{1}};
    bool is_rejected = false;
    {
      flatlog::AesGcm cipher;
      cipher->set_key({});
      OPENSSL_cleanup();
      const auto tag = cipher->encrypt_message({}, {}, text);
      is_rejected = text == decltype(text){} && !cipher->decrypt_message({}, {}, text, tag);
    }
    _exit(is_rejected ? 0 : 1);
  };
  EXPECT_EXIT(run_cipher(), testing::ExitedWithCode(0), "");
}

TEST(AesGcmTest, IgnoresALibraryWhoseLayoutMayDifferFromItsHeader) {
  expect_test_vector_on(SimulatedHost::kWithNextMinorVersion);
}

}  // namespace

// These two take precedence over the functions of the shared library.
unsigned imb_get_version() {
  return IMB_VERSION_NUM + (simulated_host == SimulatedHost::kWithNextMinorVersion ? IMB_VERSION(0, 1, 0) : 0);
}

void init_mb_mgr_auto(IMB_MGR* state, IMB_ARCH* arch) {
  CHECK(simulated_host != SimulatedHost::kWithNextMinorVersion);
  if (simulated_host == SimulatedHost::kWithoutAesNi) state->features &= ~IMB_FEATURE_AESNI;
  reinterpret_cast<decltype(&init_mb_mgr_auto)>(dlsym(RTLD_NEXT, "init_mb_mgr_auto"))(state, arch);
}
#endif
