#include "os/frozen_filesystem.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "os/child_process.h"
#include "os/scoped_directory.h"

namespace flatlog {
namespace {

TEST(FrozenFilesystemTest, WritableAndMissingDirectoriesAreNotFrozen) {
  const ScopedDirectory directory(create_unique_directory(testing::TempDir(), "frozen-"));
  EXPECT_FALSE(is_filesystem_frozen(directory.get_path(), 60 * kSecond));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  EXPECT_FALSE(is_filesystem_frozen(directory.get_path() / "missing", 60 * kSecond));
}

TEST(FrozenFilesystemTest, FrozenFilesystemDoesNotBlockTheCaller) {
  const ScopedDirectory directory(create_unique_directory(testing::TempDir(), "frozen-"));
  const auto run_script = [&](const std::string& script) {
    return ChildProcess({.arguments = {"/bin/sh", "-c", "cd \"$0\" && " + script, directory.get_path()}})
        .wait_for_exit();
  };
  if (run_script("mkdir volume && mkfs.ext4 -q image 8M && mount -o loop image volume") != 0) {
    GTEST_SKIP() << "this process cannot mount an ext4 image";
  }
  EXPECT_EQ(run_script("fsfreeze --freeze volume"), 0);
  EXPECT_TRUE(is_filesystem_frozen(directory.get_path() / "volume", 100 * kMillisecond));
  EXPECT_EQ(run_script("fsfreeze --unfreeze volume"), 0);
  EXPECT_FALSE(is_filesystem_frozen(directory.get_path() / "volume", 60 * kSecond));
  EXPECT_EQ(run_script("umount --lazy volume"), 0);
}

}  // namespace
}  // namespace flatlog
