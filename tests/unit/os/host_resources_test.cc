#include "os/host_resources.h"

#include <fstream>

#include "support/io_test_support.h"

namespace flatlog {
namespace {

class HostResourcesTest : public testing::Test {
 protected:
  HostResourcesTest() { write_file("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB"); }

  void write_file(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((get_root() / name).parent_path());
    std::ofstream(get_root() / name) << text << '\n';
  }

  [[nodiscard]] const std::filesystem::path& get_root() const { return directory_.get_path(); }

 private:
  TestDirectory directory_;
};

TEST_F(HostResourcesTest, UnlimitedGroupsImposeNoLimit) {
  write_file("proc/self/cgroup", "1:cpu:/\n0::/service");
  write_file("sys/fs/cgroup/service/cpu.max", "max 100000");
  write_file("sys/fs/cgroup/service/memory.max", "max");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(read_cpu_quota(get_root()), std::nullopt);
  EXPECT_EQ(read_available_memory_bytes(get_root()), 8000 * 1024);
}

TEST_F(HostResourcesTest, LowestLimitAmongVersion2AncestorsApplies) {
  write_file("proc/self/cgroup", "0::/slice/service");
  write_file("sys/fs/cgroup/slice/cpu.max", "150000 100000");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "400000 100000");
  write_file("sys/fs/cgroup/slice/memory.max", "5000");
  write_file("sys/fs/cgroup/slice/service/memory.max", "4096");
  EXPECT_EQ(read_cpu_quota(get_root()), 1.5);
  EXPECT_EQ(read_available_memory_bytes(get_root()), 4096);
}

TEST_F(HostResourcesTest, Version1LimitsApplyInAContainerThatMountsOnlyItsOwnGroup) {
  write_file("proc/self/cgroup", "4:memory:/docker/1\n3:cpuset:/\n2:cpu,cpuacct:/docker/1");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "200000");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "8192");
  EXPECT_EQ(read_cpu_quota(get_root()), 2.0);
  EXPECT_EQ(read_available_memory_bytes(get_root()), 8192);
}

}  // namespace
}  // namespace flatlog
