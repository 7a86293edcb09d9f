#include "tls/openssl_cleanup.h"

#include <openssl/crypto.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

namespace flatlog {
namespace {

constexpr std::uint32_t kCleanupFlag = 1U << 31;
// A forked child may have inherited the guard of a thread that it does not have.
constexpr std::chrono::seconds kMaxWait(2);

// The number of guards, plus kCleanupFlag.
std::atomic<std::uint32_t>& get_state() {
  static constinit std::atomic<std::uint32_t> state = 0;
  return state;
}

void wait_for_guards() {
  get_state() |= kCleanupFlag;
  const auto deadline = std::chrono::steady_clock::now() + kMaxWait;
  while (get_state() != kCleanupFlag && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// Before main, because only the first initialization of OpenSSL decides on the exit handler.
[[gnu::constructor]] void configure_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(wait_for_guards);
}

}  // namespace

OpensslCleanupGuard::OpensslCleanupGuard() : has_cleanup_started_((++get_state() & kCleanupFlag) != 0) {}

OpensslCleanupGuard::~OpensslCleanupGuard() { --get_state(); }

}  // namespace flatlog
