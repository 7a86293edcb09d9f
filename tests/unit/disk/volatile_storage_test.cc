
#include "base/check.h"
#include "disk/linux_disk.h"
#include "support/io_test_support.h"
#include "support/mount_namespace.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

class OverlayTest : public testing::Test {
 protected:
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
