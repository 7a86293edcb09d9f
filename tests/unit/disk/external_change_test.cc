// What other processes do to an open data directory.
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <thread>

#include "backends.h"
#include "disk/linux_disk.h"
#include "io/external_write_detector.h"
#include "os/child_process.h"
#include "support/io_test_support.h"
#include "support/mount_namespace.h"
#include "support/system_call_failure.h"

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

// A second change in the same clock tick may get the same timestamp.
TEST_F(ExternalChangeTest, DirectoryVersionRepeatsOnlyAfterTheTickOfItsLastChange) {
  const auto is_version_repeated = [&] {
    const std::uint64_t version = disk_->get_directory_version();
    return disk_->get_directory_version() == version;
  };
  EXPECT_TRUE(wait_until([&] {
    std::ofstream(path_ / "notes").close();
    fs::remove(path_ / "notes");
    return !is_version_repeated();
  }));
  EXPECT_TRUE(wait_until(is_version_repeated));
}

TEST_F(ExternalChangeTest, DeniedAccessNamesTheCommandThatGrantsIt) {
  const fs::path volume = ancestor_ / "volume";
  fs::create_directory(volume);
  fs::permissions(volume, fs::perms::owner_read | fs::perms::owner_exec);
  const auto create_file = [&](const fs::path& path) {
    return [path] { open_linux_disk(path, {.allow_volatile_storage = true})->open_file("metadata"); };
  };
  EXPECT_THAT(create_file(volume), match_error("chown -R"));
  EXPECT_THAT(create_file(volume / "data"), match_error("chown -R"));
  fs::permissions(volume, fs::perms::none);
  EXPECT_THAT(create_file(volume), match_error("chown -R"));
  fs::permissions(volume, fs::perms::owner_all);
}

TEST(FileEventTest, NamesOnlyTheFilesThatAnotherProcessWrites) {
  const TestDirectory directory;
  const auto disk = open_linux_disk(directory.get_path(), {.allow_volatile_storage = true});
  const auto file = disk->open_file("segment-0000");
  auto& detector = dynamic_cast<ExternalWriteDetector&>(*disk);
  detector.start_watching();
  const auto collect_names = [&](const std::string& command) {
    EXPECT_EQ(ChildProcess({{"/bin/sh", "-c", "cd \"$0\" && " + command, directory.get_path()}}).wait_for_exit(), 0);
    std::set<std::string> names;
    while (const auto event = detector.poll_file_event()) {
      if (event->type == FileEvent::Type::kExternalWrite) names.emplace(event->name);
    }
    return names;
  };
  alignas(kDiskBufferAlignment) const std::array<std::byte, kDiskBufferAlignment> block{};
  file->write_at(0, block);
  EXPECT_THAT(collect_names("cat segment-0000 > copy"), testing::ElementsAre("copy"));
  EXPECT_THAT(collect_names("echo text > notes; echo text > segment-0000"),
              testing::ElementsAre("notes", "segment-0000"));
  EXPECT_THAT(collect_names("true"), testing::IsEmpty());
  // More events than one read returns.
  EXPECT_THAT(collect_names("for n in $(seq 300); do echo text > $n; done"), testing::SizeIs(300));
}

TEST(FileEventTest, RemovedAndRenamedNamesAreReportedOnRequest) {
  const TestDirectory directory;
  const fs::path& path = directory.get_path();
  const auto disk = open_linux_disk(path, {.allow_volatile_storage = true});
  auto& detector = dynamic_cast<ExternalWriteDetector&>(*disk);
  detector.start_watching();
  const std::array files{disk->open_file("removed"), disk->open_file("renamed"), disk->open_file("replaced")};
  ASSERT_TRUE(detector.try_watch_names());
  fs::remove(path / "removed");
  fs::rename(path / "renamed", path / "replaced");
  std::vector<std::string> names;
  while (const auto event = detector.poll_file_event()) {
    EXPECT_EQ(event->type, FileEvent::Type::kNameChange);
    names.emplace_back(event->name);
  }
  EXPECT_THAT(names, testing::ElementsAre("removed", "renamed", "replaced"));
}

// Writes a file through a Disk and through another descriptor. Without hard links, only the close is reported.
void expect_only_external_events(const fs::path& path, bool has_hard_links) {
  const auto disk = open_linux_disk(path, {.allow_volatile_storage = true});
  auto& detector = dynamic_cast<ExternalWriteDetector&>(*disk);
  detector.start_watching();
  const auto count_write_events = [&] {
    int count = 0;
    while (const auto event = detector.poll_file_event()) {
      EXPECT_EQ(event->name, "segment-0000");
      if (event->type == FileEvent::Type::kExternalWrite) ++count;
    }
    return count;
  };
  const auto file = disk->open_file("segment-0000");
  alignas(kDiskBufferAlignment) const std::array<std::byte, kDiskBufferAlignment> block{};
  file->write_at(0, block);
  EXPECT_EQ(count_write_events(), 0);
  EXPECT_EQ(disk->find_file_size("segment-0000", *file), block.size());
  EXPECT_THAT(disk->list_files(), testing::ElementsAre("segment-0000"));
  std::fstream writer(path / "segment-0000");
  writer << "text" << std::flush;
  EXPECT_EQ(count_write_events(), has_hard_links ? 1 : 0);
  writer.close();
  EXPECT_EQ(count_write_events(), has_hard_links ? 0 : 1);
}

TEST(FileEventTest, OpenWriterIsReportedOnADiskAndOnTmpfs) {
  expect_only_external_events(TestDirectory().get_path(), true);
  expect_only_external_events(TestDirectory("/dev/shm").get_path(), true);
}

TEST(FileEventTest, OpenWriterIsReportedOnAnOverlay) {
  run_on_overlay(fs::current_path(), "", [](const fs::path& root) { expect_only_external_events(root, true); });
}

TEST(FileEventTest, CloseIsReportedWithoutHardLinks) {
  std::jthread([] {
    fail_system_call(SYS_linkat, EPERM);
    expect_only_external_events(TestDirectory().get_path(), false);
  }).join();
}

TEST(FileEventTest, LinkThatAKilledProcessLeftIsRemoved) {
  const TestDirectory directory;
  std::ofstream(directory.get_path() / "segment-0000.open") << "the content of a replaced file";
  expect_only_external_events(directory.get_path(), true);
}

class OwnWriteTest : public testing::TestWithParam<DiskBackend> {};

TEST_P(OwnWriteTest, IsNoExternalWrite) {
  if (GetParam() == DiskBackend::kIoUring && !is_io_uring_allowed()) GTEST_SKIP() << "io_uring is forbidden";
  const TestDirectory directory;
  const auto disk = open_linux_disk(directory.get_path(), {.backend = GetParam(), .allow_volatile_storage = true});
  const auto file = disk->open_file("segment-0000");
  const auto queue = disk->create_write_queue(1);
  auto& detector = dynamic_cast<ExternalWriteDetector&>(*disk);
  detector.start_watching();
  alignas(kDiskBufferAlignment) const std::array<std::byte, kDiskBufferAlignment> block{};
  // The first write extends the file, and the second overwrites it.
  for (int count = 0; count < 2; ++count) {
    queue->submit_write(*file, 0, block, 1);
    ASSERT_TRUE(wait_until([&] { return queue->poll_completion().has_value(); }));
    EXPECT_FALSE(detector.poll_file_event());
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, OwnWriteTest, get_all_backends(), get_backend_name);

}  // namespace
}  // namespace flatlog
