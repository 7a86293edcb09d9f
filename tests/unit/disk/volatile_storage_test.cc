#include <sys/mount.h>

#include "base/check.h"
#include "disk/linux_disk.h"
#include "support/io_test_support.h"
#include "support/mount_namespace.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

class OverlayTest : public testing::Test {
 protected:
  // Calls `body` with the root of a new overlay whose layers are under `parent`. The mount is private to a thread.
  static void run_on_overlay(const fs::path& parent, const std::string& extra_options,
                             const std::function<void(const fs::path&)>& body) {
    const TestDirectory directory(parent);
    const fs::path& root = directory.get_path();
    for (const char* name : {"lower", "upper", "work", "merged"}) fs::create_directory(root / name);
    const std::string options =
        fmt::format("lowerdir={0}/lower,upperdir={0}/upper,workdir={0}/work{1}", root.native(), extra_options);
    run_in_mount_namespace([&] {
      if (mount("overlay", (root / "merged").c_str(), "overlay", 0, options.c_str()) != 0) {
        GTEST_SKIP() << "this user cannot mount an overlay";
      }
      body(root / "merged");
    });
  }

  static void expect_refusal(const fs::path& root) {
    EXPECT_THAT([&] { open_linux_disk(root / "data"); }, match_error("allow_volatile_storage"));
    EXPECT_TRUE(open_linux_disk(root / "data", {.allow_volatile_storage = true})->list_files().empty());
  }
};

TEST_F(OverlayTest, VolatileOverlayIsRefused) { run_on_overlay(fs::current_path(), ",volatile", expect_refusal); }

TEST_F(OverlayTest, OverlayOnTmpfsIsRefused) { run_on_overlay("/dev/shm", "", expect_refusal); }

TEST_F(OverlayTest, OverlayOnADiskIsAccepted) {
  if (is_volatile_storage(fs::current_path())) GTEST_SKIP() << "the working directory is volatile";
  run_on_overlay(fs::current_path(), "", [](const fs::path& root) {
    for (int count = 0; count < 20; ++count) EXPECT_TRUE(open_linux_disk(root / "data")->list_files().empty());
  });
}

// Its files can outlive a power loss.
TEST_F(OverlayTest, VolatileOverlayIsNoMarkerDirectory) {
  run_on_overlay(fs::current_path(), ",volatile", [](const fs::path& root) {
    EXPECT_THAT([&] { open_marker_page(root, 1, 1); }, match_error("is not on tmpfs"));
  });
}

}  // namespace
}  // namespace flatlog
