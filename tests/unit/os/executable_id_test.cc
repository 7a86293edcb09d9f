#include "os/executable_id.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <thread>

#include "support/system_call_failure.h"

namespace flatlog {
namespace {

TEST(ExecutableIdTest, RepeatsOnlyForABuiltInStateMachine) {
  EXPECT_NE(compute_executable_id(false), 0);
  EXPECT_EQ(compute_executable_id(false), compute_executable_id(false));
  EXPECT_NE(compute_executable_id(true), compute_executable_id(true));
}

TEST(ExecutableIdTest, LibraryChangesOnlyTheLibraryChecksum) {
  const std::uint64_t executable_checksum = compute_executable_checksum();
  const std::uint64_t library_checksum = compute_library_checksum();
  EXPECT_EQ(compute_library_checksum(), library_checksum);
  ASSERT_NE(dlopen("libanl.so.1", RTLD_NOW), nullptr);
  EXPECT_NE(compute_library_checksum(), library_checksum);
  EXPECT_EQ(compute_executable_checksum(), executable_checksum);
}

TEST(ExecutableIdTest, UnreadableFileGivesAUniqueId) {
  // Root could read it with any mode. eaccess starts with a stat.
  std::jthread([] {
    fail_system_call(SYS_newfstatat, EACCES);
    EXPECT_NE(compute_executable_id(false), compute_executable_id(false));
  }).join();
}

}  // namespace
}  // namespace flatlog
