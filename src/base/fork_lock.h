// A child of fork() inherits the locks that other threads hold inside a library, and can never take them. So background
// threads hold a ForkLock, shared, around such calls, and a fork waits for it.
#pragma once

#include <pthread.h>

#include <ctime>

#include "base/check.h"
#include "base/units.h"

namespace flatlog {

// Each `Tag` has one lock. A fork proceeds without it after `kMaxWaitNs`.
template <typename Tag, Nanoseconds kMaxWaitNs>
class ForkLock {
 public:
  // Holds the lock, shared. A thread may nest these.
  ForkLock() {
    if (get_depth()++ == 0) CHECK(pthread_rwlock_rdlock(get_lock()) == 0);
  }
  ~ForkLock() {
    if (--get_depth() == 0) pthread_rwlock_unlock(get_lock());
  }
  ForkLock(const ForkLock&) = delete;
  ForkLock& operator=(const ForkLock&) = delete;

  // Call it once, before the first use.
  static void register_fork_handlers() {
    static thread_local bool is_locked = false;
    const auto unlock = [] {
      if (is_locked) pthread_rwlock_unlock(get_lock());
    };
    CHECK(pthread_atfork([] { is_locked = try_lock(); }, unlock, [] { *get_lock() = kUnlocked; }) == 0);
  }

  static void wait_for_holders() {
    if (try_lock()) pthread_rwlock_unlock(get_lock());
  }

 private:
  // Otherwise overlapping holders could delay a fork without a bound.
  static constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

  static pthread_rwlock_t* get_lock() {
    static constinit pthread_rwlock_t lock = kUnlocked;
    return &lock;
  }

  static int& get_depth() {
    static thread_local int depth = 0;
    return depth;
  }

  static bool try_lock() {
    timespec now{};
    clock_gettime(CLOCK_REALTIME, &now);
    const Nanoseconds fraction_ns = now.tv_nsec + kMaxWaitNs;
    const timespec deadline{now.tv_sec + (fraction_ns / kSecond), fraction_ns % kSecond};
    return pthread_rwlock_timedwrlock(get_lock(), &deadline) == 0;
  }
};

}  // namespace flatlog
