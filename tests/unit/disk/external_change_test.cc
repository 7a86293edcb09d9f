// What other processes do to an open data directory.
#include <sys/fsuid.h>
#include <unistd.h>

#include <fstream>

#include "disk/linux_disk.h"
#include "io/external_write_detector.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Makes file permissions apply to this thread if it is root's. Does nothing for another user.
class ScopedUnprivilegedUser {
 public:
  ScopedUnprivilegedUser() { setfsuid(65534); }
  ~ScopedUnprivilegedUser() { setfsuid(geteuid()); }
  ScopedUnprivilegedUser(const ScopedUnprivilegedUser&) = delete;
  ScopedUnprivilegedUser& operator=(const ScopedUnprivilegedUser&) = delete;
};

class ExternalChangeTest : public testing::Test {
 protected:
  void expect_path_without_search_permission(bool is_expected) {
    fs::permissions(ancestor_, fs::perms::none);
    EXPECT_FALSE(std::ifstream(path_ / name_).is_open());
    EXPECT_EQ(disk_->has_directory(), is_expected);
    EXPECT_EQ(disk_->find_file_size(name_, *file_).has_value(), is_expected);
    fs::permissions(ancestor_, fs::perms::owner_all);
  }

  ScopedUnprivilegedUser user_;
  TestDirectory directory_{"/dev/shm"};
  fs::path ancestor_ = fs::canonical(directory_.get_path()) / "ancestor";
  fs::path path_ = ancestor_ / "parent" / "data";
  std::string name_ = "segment-0000";
  std::unique_ptr<Disk> disk_ = open_linux_disk(path_, {.allow_volatile_storage = true});
  std::unique_ptr<File> file_ = disk_->open_file(name_);
};

TEST_F(ExternalChangeTest, UnsearchableAncestorIsNoDeletion) { expect_path_without_search_permission(true); }

TEST_F(ExternalChangeTest, UnsearchableAncestorHidesNoRename) {
  fs::rename(path_.parent_path(), ancestor_ / "old");
  expect_path_without_search_permission(false);
}

TEST_F(ExternalChangeTest, UnsearchableReplacementOfAnAncestorIsADeletion) {
  fs::rename(ancestor_, directory_.get_path() / "old");
  fs::create_directory(ancestor_);
  expect_path_without_search_permission(false);
}

TEST_F(ExternalChangeTest, OnlyAWriterOfALogFileIsReported) {
  const auto queue = disk_->create_write_queue(1);
  auto& detector = dynamic_cast<ExternalWriteDetector&>(*disk_);
  fs::copy_file(path_ / name_, path_ / "segment-0000.copy");
  EXPECT_FALSE(detector.poll_external_write());
  std::ofstream(path_ / "notes") << "text";
  std::ofstream(path_ / name_) << "text";
  EXPECT_TRUE(detector.poll_external_write());
  EXPECT_FALSE(detector.poll_external_write());
}

}  // namespace
}  // namespace flatlog
