#include "tls/openssl_cleanup.h"

#include <openssl/crypto.h>

#include <atomic>
#include <cstdint>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kCleanupFlag = 1;
constexpr std::uint32_t kUseFlag = 2;

std::atomic<std::uint32_t>& get_flags() {
  static constinit std::atomic<std::uint32_t> flags = 0;
  return flags;
}

void wait_for_guards() {
  get_flags() |= kCleanupFlag;
  OpensslCleanupGuard::wait_for_holders();
}

// Before main, because only the first initialization of OpenSSL decides on the exit handler.
[[gnu::constructor]] void configure_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(wait_for_guards);
  OpensslCleanupGuard::register_fork_handlers();
}

}  // namespace

void register_openssl_use() {
  get_flags() |= kUseFlag;
  if (has_openssl_cleanup_started()) throw_error("cannot use TLS after OpenSSL's exit handler has run");
}

bool has_openssl_cleanup_started() { return get_flags() == (kCleanupFlag | kUseFlag); }

}  // namespace flatlog
