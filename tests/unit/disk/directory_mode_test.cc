#include <gtest/gtest.h>

#include "disk/linux_disk.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Returns the mode that opening leaves an existing directory with.
fs::perms open_with_mode(fs::perms mode, bool is_read_only) {
  const TestDirectory directory;
  fs::permissions(directory.get_path(), mode);
  open_linux_disk(directory.get_path(), {.allow_volatile_storage = true, .is_read_only = is_read_only});
  return fs::status(directory.get_path()).permissions();
}

TEST(DirectoryModeTest, ExistingDirectoryBecomesPrivate) {
  EXPECT_EQ(open_with_mode(fs::perms{0755}, /*is_read_only=*/false), fs::perms{0700});
}

TEST(DirectoryModeTest, SharedOrReadOnlyDirectoryKeepsItsMode) {
  EXPECT_EQ(open_with_mode(fs::perms{01777}, /*is_read_only=*/false), fs::perms{01777});
  EXPECT_EQ(open_with_mode(fs::perms{0755}, /*is_read_only=*/true), fs::perms{0755});
}

TEST(DirectoryModeTest, DirectoryWithAPublicEntryKeepsItsMode) {
  const TestDirectory directory;
  fs::create_directory(directory.get_path() / "other-program");
  for (const fs::path& path : {directory.get_path(), directory.get_path() / "other-program"}) {
    fs::permissions(path, fs::perms{0755});
  }
  open_linux_disk(directory.get_path(), {.allow_volatile_storage = true});
  EXPECT_EQ(fs::status(directory.get_path()).permissions(), fs::perms{0755});
}

}  // namespace
}  // namespace flatlog
