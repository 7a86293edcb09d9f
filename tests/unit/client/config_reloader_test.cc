#include "client/config_reloader.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace flatlog {
namespace {

TEST(ConfigReloaderTest, FailedLoadIsRepeated) {
  const std::filesystem::path path = testing::TempDir() + "flatlog-reloader-" + std::to_string(getpid());
  ConfigReloader reloader(path);
  std::ofstream(path) << "cluster_id = 7\n[[replica]]\nid = 1\nhost = \"127.0.0.1\"\nport = 7000\n";

  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const bool has_loaded = reloader.load_changed_config(0).has_value();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_FALSE(has_loaded);

  EXPECT_TRUE(reloader.load_changed_config(kSecond).has_value());
  EXPECT_FALSE(reloader.load_changed_config(2 * kSecond).has_value());
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace flatlog
