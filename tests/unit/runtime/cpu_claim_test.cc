#include "runtime/cpu_claim.h"

#include "support/io_test_support.h"

namespace flatlog {
namespace {

TEST(CpuClaimTest, CpuIsSharedWithinOneClusterOnlyUntilItsClaimsAreClosed) {
  const TestDirectory directory;
  const auto claim = [&](ClusterId cluster_id, const std::vector<int>& cpus) {
    return claim_cpus(directory.get_path(), cluster_id, cpus);
  };
  {
    const FileDescriptor first = claim(7, {2, 1023});
    ASSERT_TRUE(first.is_open());
    EXPECT_TRUE(claim(7, {3, 1023}).is_open());
    EXPECT_FALSE(claim(6, {0, 2}).is_open());
    EXPECT_FALSE(claim(UINT64_MAX, {1023}).is_open());
    EXPECT_TRUE(claim(8, {0, 1, 3}).is_open());
  }
  EXPECT_TRUE(claim(6, {2, 1023}).is_open());
}

}  // namespace
}  // namespace flatlog
