#include "runtime/process_memory.h"

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/allocation_counter.h"
#include "base/check.h"
#include "base/units.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

// Drops all capabilities too, because CAP_IPC_LOCK overrides the limit.
void limit_locked_memory(rlim_t limit_bytes) {
  const rlimit limit{limit_bytes, limit_bytes};
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  CHECK(setrlimit(RLIMIT_MEMLOCK, &limit) == 0 && syscall(SYS_capset, &header, capabilities.data()) == 0);
}

TEST(ProcessMemoryTest, LowLockLimitWarnsWithTheActualAndTheRequiredLimit) {
#ifdef FLATLOG_SANITIZER_ALLOCATOR
  GTEST_SKIP() << "a sanitizer replaces mlock with a no-op";
#endif
  const auto commit_under_limit = [] {
    limit_locked_memory(64 * kKibibyte);
    Arena arena;
    static_cast<void>(arena.allocate_array<std::byte>(8 * kMebibyte));
    commit_arena(arena, {});
    _exit(0);
  };
  EXPECT_EXIT(commit_under_limit(), testing::ExitedWithCode(0), "RLIMIT_MEMLOCK.* from 64 KiB to 12 MiB");
}

TEST(ProcessMemoryTest, BudgetIncludesTheLimitOfTls) {
  const auto commit_with_tls = [] {
    Arena arena;
    commit_arena(arena, {.tls_bytes = 100 * kMebibyte});
    _exit(0);
  };
  EXPECT_EXIT(commit_with_tls(), testing::ExitedWithCode(0), "memory budget: 116 MiB, program 16, TLS up to 100");
}

TEST(ProcessMemoryTest, CheckWaitsForAsLongAsMemoryIsBeingFreed) {
  ManualClock clock;
  std::uint64_t available_bytes = 0;
  const auto read_available_bytes = [&] {
    return available_bytes = std::min(available_bytes + kMebibyte, 8 * kGibibyte);
  };
  EXPECT_EQ(wait_for_memory(4 * kGibibyte, read_available_bytes, clock), 4 * kGibibyte);
  EXPECT_EQ(wait_for_memory(9 * kGibibyte, read_available_bytes, clock), 8 * kGibibyte);
}

}  // namespace
}  // namespace flatlog
