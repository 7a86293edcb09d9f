#include "tls/openssl_cleanup.h"

#include <openssl/crypto.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kCleanupFlag = 1U << 31;
constexpr std::uint32_t kUseFlag = 1U << 30;
constexpr std::uint32_t kFlags = kCleanupFlag | kUseFlag;
// A forked child may have inherited the guard of a thread that it does not have.
constexpr std::chrono::seconds kMaxWait(2);

// The number of guards, plus the flags.
std::atomic<std::uint32_t>& get_state() {
  static constinit std::atomic<std::uint32_t> state = 0;
  return state;
}

void wait_for_guards() {
  get_state() |= kCleanupFlag;
  const auto deadline = std::chrono::steady_clock::now() + kMaxWait;
  while ((get_state() & ~kFlags) != 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// Before main, because only the first initialization of OpenSSL decides on the exit handler.
[[gnu::constructor]] void configure_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(wait_for_guards);
}

}  // namespace

void register_openssl_use() {
  get_state() |= kUseFlag;
  if (has_openssl_cleanup_started()) throw_error("cannot use TLS after OpenSSL's exit handler has run");
}

bool has_openssl_cleanup_started() { return (get_state() & kFlags) == kFlags; }

OpensslCleanupGuard::OpensslCleanupGuard() : has_cleanup_started_((++get_state() & kFlags) == kFlags) {}

OpensslCleanupGuard::~OpensslCleanupGuard() { --get_state(); }

}  // namespace flatlog
