#include "os/mount_table.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/io_test_support.h"

namespace flatlog {
namespace {

TEST(MountTableTest, RefusesOnlyDirectoriesOfAnUnmountedVolume) {
  const TestDirectory directory;
  const std::filesystem::path root = std::filesystem::canonical(directory.get_path());
  const std::filesystem::path fstab_path = root / "fstab";
  std::filesystem::create_directory(root / "log volume");
  std::filesystem::create_directory_symlink(root / "log volume", root / "link");
  EXPECT_NO_THROW(check_volume_is_mounted(root / "log volume", fstab_path));

  std::ofstream(fstab_path)
      << "# Comment\n\n/dev/a / ext4 defaults 0 1\n/dev/b none swap sw 0 0\nproc /proc proc defaults\n"
      << "/dev/c " << root.native() << "/log\\040volume/ xfs nofail 0 2\r\n"
      << "/dev/d " << root.native() << "/missing xfs nofail 0 2";
  for (const char* name : {"log volume", "log volume/replica-1", "link/replica-1", "missing/replica-1"}) {
    EXPECT_THAT([&] { check_volume_is_mounted(root / name, fstab_path); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("not mounted")))
        << name;
  }
  EXPECT_NO_THROW(check_volume_is_mounted(root / "log volume 2", fstab_path));
  EXPECT_NO_THROW(check_volume_is_mounted("/proc/self", fstab_path));
}

TEST(MountTableTest, ChecksOnlyTheInnermostListedVolume) {
  const TestDirectory directory;
  const std::filesystem::path fstab_path = directory.get_path() / "fstab";
  if (std::filesystem::is_empty("/sys/fs/cgroup")) GTEST_SKIP() << "needs a mount at /sys/fs/cgroup";
  std::ofstream(fstab_path) << "/dev/a /sys/fs ext4 nofail 0 2\n";
  EXPECT_THROW(check_volume_is_mounted("/sys/fs/cgroup/replica-1", fstab_path), Error);
  std::ofstream(fstab_path, std::ios::app) << "cgroup2 /sys/fs/cgroup cgroup2 defaults\nsysfs /sys sysfs defaults\n";
  EXPECT_NO_THROW(check_volume_is_mounted("/sys/fs/cgroup/replica-1", fstab_path));
  EXPECT_THROW(check_volume_is_mounted("/sys/fs/replica-1", fstab_path), Error);
}

}  // namespace
}  // namespace flatlog
