#include "tls/openssl_cleanup.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <ctime>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kCleanupFlag = 1;
constexpr std::uint32_t kUseFlag = 2;
// The child of a fork that ran no handlers may have inherited the guard of a thread that it does not have.
constexpr std::time_t kMaxWaitS = 2;
// Otherwise the overlapping guards of several threads could delay a fork without a bound.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

std::atomic<std::uint32_t>& get_flags() {
  static constinit std::atomic<std::uint32_t> flags = 0;
  return flags;
}

// Each guard is a reader.
pthread_rwlock_t* get_guard_lock() {
  static constinit pthread_rwlock_t lock = kUnlocked;
  return &lock;
}

void wait_for_guards() {
  get_flags() |= kCleanupFlag;
  timespec deadline{};
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += kMaxWaitS;
  if (pthread_rwlock_timedwrlock(get_guard_lock(), &deadline) == 0) pthread_rwlock_unlock(get_guard_lock());
}

// Before main, because only the first initialization of OpenSSL decides on the exit handler.
[[gnu::constructor]] void configure_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(wait_for_guards);
  // A child would inherit the locks that a background thread holds inside OpenSSL.
  CHECK(pthread_atfork([] { pthread_rwlock_wrlock(get_guard_lock()); }, [] { pthread_rwlock_unlock(get_guard_lock()); },
                       [] { *get_guard_lock() = kUnlocked; }) == 0);
}

}  // namespace

void register_openssl_use() {
  get_flags() |= kUseFlag;
  if (has_openssl_cleanup_started()) throw_error("cannot use TLS after OpenSSL's exit handler has run");
}

bool has_openssl_cleanup_started() { return get_flags() == (kCleanupFlag | kUseFlag); }

OpensslCleanupGuard::OpensslCleanupGuard() { CHECK(pthread_rwlock_rdlock(get_guard_lock()) == 0); }

OpensslCleanupGuard::~OpensslCleanupGuard() { pthread_rwlock_unlock(get_guard_lock()); }

}  // namespace flatlog
