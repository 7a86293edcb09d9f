#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "bench/floor_probes.h"
#include "bench/host_settings.h"
#include "bench/temporary_directory.h"

namespace flatlog::bench {
namespace {

std::vector<std::string> list_settings_to_change(const HostSettings& settings) {
  std::vector<std::string> names;
  for (const SettingCheck& check : check_host_settings(settings)) {
    if (!check.advice.empty()) names.push_back(check.name);
  }
  return names;
}

TEST(HostSettingsTest, AdvisesOnlyOnUnsuitableSettings) {
  HostSettings settings{.cpus = {.allowed = CpuList(16), .disk_interrupt = {0}},
                        .transparent_huge_pages = "always [madvise] never",
                        .isolated_cpus = "2-15",
                        .tickless_cpus = "2-15",
                        .cpu_governor = "performance",
                        .write_cache = "write through",
                        .max_descriptors = 65'536,
                        .max_locked_bytes = 64 * kGibibyte,
                        .max_receive_buffer_bytes = "4194304"};
  EXPECT_THAT(list_settings_to_change(settings), testing::IsEmpty());
  settings.transparent_huge_pages = "always madvise [never]";
  settings.cpu_governor = "powersave";
  settings.write_cache = "write back";
  settings.max_descriptors = 1024;
  settings.max_receive_buffer_bytes = "212992";
  EXPECT_THAT(list_settings_to_change(settings),
              testing::ElementsAre("storage", "CPU governor", "transparent huge pages", "socket receive buffer",
                                   "descriptor limit"));
}

TEST(FloorProbeTest, RecordsEveryArrival) {
  const TemporaryDirectory directory(testing::TempDir());
  const ProbeOptions options{
      .duration_ns = 100 * kMillisecond, .rate = 2000, .replica_count = 1, .connection_count = 3};
  EXPECT_EQ(measure_disk_floor(options, directory.get_path()).get_count(), 200);
  EXPECT_EQ(measure_network_floor(options).get_count(), 200);
  EXPECT_EQ(measure_preemption_floor({detect_host_cpus().allowed.front()}, 10 * kMillisecond).get_count(), 2000);
}

TEST(TemporaryDirectoryTest, IsRemovedWithItsContents) {
  std::filesystem::path path;
  {
    const TemporaryDirectory directory(testing::TempDir());
    path = directory.get_path();
    std::ofstream(path / "file") << "data";
    EXPECT_TRUE(std::filesystem::exists(path / "file"));
  }
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace flatlog::bench
