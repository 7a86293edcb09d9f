#include "os/executable_id.h"

#include <gnu/libc-version.h>
#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(ExecutableIdTest, CoversALibraryOnlyIfItContainsTheAddress) {
  const std::uint64_t id = compute_executable_id("a string of the executable");
  EXPECT_NE(id, 0);
  EXPECT_EQ(compute_executable_id(nullptr), id);
  EXPECT_NE(compute_executable_id(gnu_get_libc_version()), id);
}

}  // namespace
}  // namespace flatlog
