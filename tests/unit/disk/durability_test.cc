// Each sync and each RWF_DSYNC that the product relies on reaches the kernel.
#include "archive/archive_file.h"
#include "backends.h"
#include "disk/linux_disk.h"
#include "provision/cluster_init.h"
#include "provision/external_files.h"
#include "storage/aligned_buffer.h"
#include "support/io_test_support.h"
#include "sync_recorder.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr std::size_t kBlockBytes = kDiskBufferAlignment;

class DurabilityTest : public testing::Test {
 protected:
  DurabilityTest() {
    std::filesystem::create_directory(path_);
    take_disk_requests();
  }

  TestDirectory directory_{"/dev/shm"};
  std::filesystem::path path_ = directory_.get_path() / "data";
  LinuxDiskOptions options_{.allow_volatile_storage = true};
};

TEST_F(DurabilityTest, NewDirectoriesAreSyncedIntoTheirParents) {
  open_linux_disk(path_ / "outer" / "inner", options_);
  EXPECT_THAT(take_disk_requests(), ElementsAre("sync data", "sync outer"));
}

TEST_F(DurabilityTest, FileAndDirectorySyncsReachTheKernel) {
  const auto disk = open_linux_disk(path_, options_);
  disk->open_file("segment")->sync_data();
  disk->sync_directory();
  EXPECT_THAT(take_disk_requests(), ElementsAre("sync segment", "sync data"));
}

TEST_F(DurabilityTest, ArchiveFileSyncsItsContentItsHeaderAndItsName) {
  ArchiveFile file(path_, {.type = ArchiveFileType::kEntries});
  const std::string request = "sync " + file.get_path().filename().native();
  file.publish_file();
  EXPECT_THAT(take_disk_requests(), ElementsAre(request, request, "sync data"));
}

TEST_F(DurabilityTest, ConfigurationIsSyncedBeforeItsName) {
  init_cluster({.directory = path_});
  EXPECT_THAT(take_disk_requests(), ElementsAre(StartsWith("sync cluster.toml."), "sync data"));
}

TEST_F(DurabilityTest, InitSyncsTheParentOfEachNewDirectory) {
  init_cluster({.directory = path_ / "outer" / "inner"});
  EXPECT_THAT(take_disk_requests(),
              ElementsAre("sync data", "sync outer", StartsWith("sync cluster.toml."), "sync inner"));
}

TEST_F(DurabilityTest, CreationAndDeletionOfTheRestoreIntentAreSynced) {
  save_restore_intent(path_ / "cluster.toml");
  EXPECT_THAT(take_disk_requests(), ElementsAre("sync data"));
  remove_restore_intent(path_ / "cluster.toml");
  EXPECT_THAT(take_disk_requests(), ElementsAre("sync data"));
  EXPECT_TRUE(std::filesystem::is_empty(path_));
}

TEST_F(DurabilityTest, KeysAndCertificatesAreSyncedBeforeTheirNames) {
  create_certificate_authority(path_, 1);
  EXPECT_THAT(take_disk_requests(),
              ElementsAre(StartsWith("sync ca."), "sync data", StartsWith("sync ca."), "sync data"));
}

class QueueDurabilityTest : public DurabilityTest, public testing::WithParamInterface<DiskBackend> {
 protected:
  void SetUp() override {
    if (GetParam() == DiskBackend::kIoUring && !is_io_uring_allowed()) GTEST_SKIP() << "io_uring is forbidden here";
  }

  // Returns the requests up to the completion of one write of three blocks.
  std::vector<std::string> record_write(Nanoseconds yield_timeout_ns) {
    options_.backend = GetParam();
    options_.background_part_size_bytes = kBlockBytes;
    const auto disk = open_linux_disk(path_, options_);
    const auto file = disk->open_file("segment");
    const AlignedBuffer buffer(3 * kBlockBytes);
    const auto queue = disk->create_write_queue(1);
    queue->submit_write(*file, 0, buffer.get_bytes(), 1, yield_timeout_ns);
    EXPECT_TRUE(wait_until([&] { return queue->poll_completion().has_value(); }));
    return take_disk_requests();
  }
};

TEST_P(QueueDurabilityTest, WholeWriteIsSynchronous) {
  EXPECT_THAT(record_write(0), ElementsAre("durable_write segment"));
}

TEST_P(QueueDurabilityTest, WriteInPartsEndsWithASync) {
  EXPECT_THAT(record_write(1000 * kSecond),
              ElementsAre("write segment", "write segment", "write segment", "sync segment"));
}

INSTANTIATE_TEST_SUITE_P(Backends, QueueDurabilityTest, get_all_backends(), get_backend_name);

}  // namespace
}  // namespace flatlog
