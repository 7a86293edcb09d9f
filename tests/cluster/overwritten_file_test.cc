// Another process writes to the files of a running node.
#include <fcntl.h>
#include <sys/mman.h>

#include <fstream>
#include <optional>
#include <thread>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "os/file_descriptor.h"
#include "support/system_call_failure.h"

namespace flatlog::cluster_test {
namespace {

// In the second batch of a segment. A changed header can count as a deletion, which only a restart ends.
constexpr std::streamoff kBatchBodyOffset = 6 * kKibibyte;

class OverwrittenFileTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const char* name) const {
    return cluster_.get_node(1).data_directory / name;
  }

  // Overwrites `name` with up to `size_bytes` of its content from before the start.
  void expect_no_acknowledgement_after_overwrite(const char* name, std::size_t size_bytes = std::string::npos) {
    cluster_.get_nodes().format_replicas();
    const std::string old_content = read_file(get_path(name));
    cluster_.get_nodes().start_nodes();
    cluster_.deposit_amount(1, 1);
    std::ofstream(get_path(name)) << old_content.substr(0, size_bytes);
    EXPECT_THAT(cluster_.run_command({"submit", "--text", "lost", "--timeout-ms", "500"}), testing::Not(Succeeds()));
    wait_until("the report", [&] { return cluster_.get_node_status(1).at("has_deleted_file") == true; });
  }

  // Overwrites part of the block at `offset`. The file stays open until the result is destroyed.
  [[nodiscard]] std::fstream corrupt_file(const char* name, std::streamoff offset) const {
    std::fstream file(get_path(name));
    EXPECT_TRUE(file.seekp(offset) << std::string(256, 'x') << std::flush);
    return file;
  }

  // The node may acknowledge a command only after it has replaced what the next start would miss.
  void expect_intact_start_after_next_command(std::uint64_t balance) {
    wait_until("an acknowledged command",
               [&] { return cluster_.run_command({"submit", "--text", "probe"}).exit_status == 0; });
    expect_intact_start(balance);
  }

  // If the periodic check has read the overwritten header, the node refuses commands until a restart.
  void expect_refusal_or_intact_start(std::uint64_t balance) {
    bool is_acknowledged = false;
    int attempt_count = 0;
    wait_until("an acknowledged command or a lasting report", [&] {
      is_acknowledged = cluster_.run_command({"submit", "--text", "probe", "--timeout-ms", "500"}).exit_status == 0;
      return is_acknowledged || (++attempt_count >= 4 && cluster_.get_node_status(1).at("has_deleted_file") == true);
    });
    if (is_acknowledged) return expect_intact_start(balance);
    const std::string state = restart_node();
    if (state != "damaged") expect_verified_balance(state, balance);
  }

  void expect_intact_start(std::uint64_t balance) { expect_verified_balance(restart_node(), balance); }

  Json get_state() { return cluster_.get_node_status(1).value("recovery_state", Json()); }

  // Returns the first recovery state that the new process reports.
  std::string restart_node() {
    if (is_rebooted_) {
      cluster_.reboot_node(1);
    } else {
      cluster_.get_nodes().kill_node(1);
    }
    cluster_.get_nodes().start_node(1);
    wait_until("a recovery state", [&] { return get_state().is_string(); });
    return get_state();
  }

  void expect_verified_balance(const std::string& first_state, std::uint64_t balance) {
    if (is_rebooted_) {
      ASSERT_NE(first_state, "damaged");
      wait_until("the verified state", [&] {
        return get_state() == "verified" ||
               (cluster_.run_command({"admin", "allow-bare-majority"}).exit_status == 0 && get_state() == "verified");
      });
    }
    ASSERT_EQ(get_state(), "verified");
    EXPECT_EQ(cluster_.read_balance(DepositLoad::kAccountId), balance);
  }

  // Returns the number of deposits. A free segment starts with a batch header of size 0.
  std::uint64_t fill_first_segment() {
    std::uint64_t deposit_count = 0;
    while (read_file(get_path("segment-0001")).substr(24, 4) == std::string(4, '\0')) {
      deposit_count += run_deposits(cluster_, 500);
    }
    return deposit_count;
  }

  void expect_no_acknowledgement_after_truncation_by_path() {
    cluster_.start_cluster();
    fill_first_segment();
    std::filesystem::resize_file(get_path("segment-0000"), 0);
    EXPECT_THAT(cluster_.run_command({"submit", "--text", "lost", "--timeout-ms", "500"}), testing::Not(Succeeds()));
  }

  void expect_repair_of_earlier_segment() {
    cluster_.start_cluster();
    const std::uint64_t deposit_count = fill_first_segment();
    // The snapshotter has then applied the deposits, and does not read them again.
    cluster_.run_request({"admin", "checksum"});
    const std::fstream writer = corrupt_file("segment-0000", kBatchBodyOffset);
    expect_intact_start_after_next_command(deposit_count);
  }

  void expect_repair_of_current_segment() {
    constexpr std::uint64_t kAmount = 100;
    cluster_.deposit_amount(DepositLoad::kAccountId, kAmount);
    cluster_.run_request({"admin", "checksum"});
    const std::fstream writer = corrupt_file("segment-0000", kBatchBodyOffset);
    expect_intact_start_after_next_command(kAmount);
  }

  void expect_repair_of_snapshot_body() {
    cluster_.start_cluster();
    const std::uint64_t deposit_count = run_deposits(cluster_, kLogWrapDepositCount);
    cluster_.run_request({"admin", "snapshot"});
    const std::array writers = {corrupt_file("snapshot-0", 4 * kKibibyte), corrupt_file("snapshot-1", 4 * kKibibyte)};
    expect_intact_start_after_next_command(deposit_count);
  }

  // Replaces the cluster. Its nodes inherit the filter from the thread that creates it.
  void forbid_hard_links() {
    std::jthread([&] {
      fail_system_call(SYS_linkat, EPERM);
      EXPECT_NO_THROW(cluster_storage_.emplace(TestClusterOptions{.replica_count = 1}));
    }).join();
  }

  std::optional<TestCluster> cluster_storage_{TestClusterOptions{.replica_count = 1}};
  TestCluster& cluster_ = *cluster_storage_;
  bool is_rebooted_ = false;  // Whether expect_intact_start deletes the marker.
};

TEST_F(OverwrittenFileTest, CopyOntoTheCurrentSegment) { expect_no_acknowledgement_after_overwrite("segment-0000"); }

TEST_F(OverwrittenFileTest, CopyOntoTheMetadata) { expect_no_acknowledgement_after_overwrite("metadata"); }

TEST_F(OverwrittenFileTest, TruncationOfAnotherSegment) {
  expect_no_acknowledgement_after_overwrite("segment-0002", 0);
}

TEST_F(OverwrittenFileTest, TruncationOfAnEarlierSegmentByPath) {
  expect_no_acknowledgement_after_truncation_by_path();
}

TEST_F(OverwrittenFileTest, OpenWriterOfAnEarlierSegment) { expect_repair_of_earlier_segment(); }

TEST_F(OverwrittenFileTest, OpenWriterOfTheSnapshotBody) { expect_repair_of_snapshot_body(); }

TEST_F(OverwrittenFileTest, OpenWriterOfTheCurrentSegment) {
  cluster_.start_cluster();
  expect_repair_of_current_segment();
}

TEST_F(OverwrittenFileTest, OpenWriterOfAnEarlierSegmentBeforeAReboot) {
  is_rebooted_ = true;
  expect_repair_of_earlier_segment();
}

TEST_F(OverwrittenFileTest, OpenWriterOfTheSnapshotBodyBeforeAReboot) {
  is_rebooted_ = true;
  expect_repair_of_snapshot_body();
}

TEST_F(OverwrittenFileTest, OpenWriterOfABatchHeaderInAnEarlierSegment) {
  cluster_.start_cluster();
  const std::uint64_t deposit_count = fill_first_segment();
  cluster_.run_request({"admin", "checksum"});
  const std::fstream writer = corrupt_file("segment-0000", 64 * kKibibyte);
  expect_refusal_or_intact_start(deposit_count);
}

TEST_F(OverwrittenFileTest, OpenWriterOfABatchHeaderInTheCurrentSegmentBeforeAReboot) {
  is_rebooted_ = true;
  cluster_.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster_, 100);
  cluster_.run_request({"admin", "checksum"});
  const std::fstream writer = corrupt_file("segment-0000", 4 * kKibibyte);
  expect_refusal_or_intact_start(deposit_count);
}

TEST_F(OverwrittenFileTest, FreeHeaderOntoTheCoveredCurrentSegment) {
  cluster_.start_cluster();
  cluster_.deposit_amount(1, 1);
  cluster_.run_request({"admin", "snapshot"});
  std::fstream(get_path("segment-0000")) << read_file(get_path("segment-0002")).substr(0, 4 * kKibibyte);
  EXPECT_THAT(cluster_.run_command({"submit", "--text", "lost", "--timeout-ms", "500"}), testing::Not(Succeeds()));
}

TEST_F(OverwrittenFileTest, OpenWriterOfTheCurrentSegmentWithAio) {
  cluster_storage_.emplace(TestClusterOptions{.replica_count = 1, .overrides = {"disk_backend=aio"}});
  cluster_.start_cluster();
  expect_repair_of_current_segment();
}

TEST_F(OverwrittenFileTest, CopyOntoTheCurrentSegmentWithoutHardLinks) {
  forbid_hard_links();
  expect_no_acknowledgement_after_overwrite("segment-0000");
  EXPECT_THAT(read_file(cluster_.get_nodes().get_log_path(1)), testing::HasSubstr("cannot create a hard link"));
}

TEST_F(OverwrittenFileTest, WriteThroughAMappingThatStaysOpen) {
  cluster_.start_cluster();
  cluster_.deposit_amount(DepositLoad::kAccountId, 100);
  cluster_.run_request({"admin", "checksum"});
  const FileDescriptor file(open(get_path("segment-0000").c_str(), O_RDWR | O_CLOEXEC));
  constexpr std::size_t kSizeBytes = 2 * kBatchBodyOffset;
  void* mapping = mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  static_cast<std::byte*>(mapping)[kBatchBodyOffset] ^= std::byte{1};
  EXPECT_EQ(msync(mapping, kSizeBytes, MS_SYNC), 0);
  munmap(mapping, kSizeBytes);
  wait_until("a new snapshot", [&] { return cluster_.get_node_status(1).at("snapshot_index") > 0; });
  expect_intact_start_after_next_command(100);
}

TEST_F(OverwrittenFileTest, NodeContinuesAfterAWriterThatChangedNothing) {
  cluster_.start_cluster();
  for (const char* name : {"segment-0000", "metadata"}) {
    ASSERT_TRUE(std::ofstream(get_path(name), std::ios::app).is_open());
    cluster_.deposit_amount(1, 1);
  }
  EXPECT_EQ(cluster_.read_balance(1), 2);
}

}  // namespace
}  // namespace flatlog::cluster_test
