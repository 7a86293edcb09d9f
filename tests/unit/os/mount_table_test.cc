#include "os/mount_table.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/io_test_support.h"
#include "support/mount_namespace.h"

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

TEST(MountTableTest, MountPointThatIsBoundOntoItselfIsNoVolume) {
  const TestDirectory directory;
  const std::filesystem::path mount_point = std::filesystem::canonical(directory.get_path()) / "volume";
  const std::filesystem::path fstab_path = directory.get_path() / "fstab";
  std::filesystem::create_directory(mount_point);
  run_in_mount_namespace([&] {
    bind_directory(mount_point, mount_point);
    std::ofstream(fstab_path) << mount_point.native() << " " << mount_point.native() << " none bind,noexec\n";
    EXPECT_NO_THROW(check_volume_is_mounted(mount_point / "replica-1", fstab_path));
    std::ofstream(fstab_path) << "/dev/a " << mount_point.native() << " xfs nofail 0 2\n";
    EXPECT_THROW(check_volume_is_mounted(mount_point / "replica-1", fstab_path), Error);
    mount_new_volume(mount_point);
    bind_directory(mount_point, mount_point);
    EXPECT_NO_THROW(check_volume_is_mounted(mount_point / "replica-1", fstab_path));
  });
}

TEST(MountTableTest, LocationIsRelativeToTheFilesystemThroughBindMountsAndLinks) {
  const TestDirectory directory;
  const std::filesystem::path volume = directory.get_path() / "log volume";
  const std::filesystem::path container = directory.get_path() / "container";
  for (const auto& path : {volume, container}) std::filesystem::create_directory(path);
  std::filesystem::create_directory_symlink(container, directory.get_path() / "link");
  run_in_mount_namespace([&] {
    mount_new_volume(volume);
    std::filesystem::create_directory(volume / "a b");
    bind_directory(volume / "a b", container);
    EXPECT_EQ(find_filesystem_location(volume).path, "/");
    EXPECT_EQ(find_filesystem_location(container / "").path, "/a b");
    EXPECT_EQ(find_filesystem_location(directory.get_path() / "link/x/y"),
              find_filesystem_location(volume / "a b/x/y"));
    EXPECT_NE(find_filesystem_location(volume).device, find_filesystem_location(directory.get_path()).device);
  });
}

}  // namespace
}  // namespace flatlog
