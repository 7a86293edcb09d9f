#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

TEST(DownloadRetryTest, DownloadSurvivesARestartOfItsOnlySource) {
  StreamCluster cluster;
  cluster.commit_entries(10);
  const ByteVector snapshot(kMebibyte, std::byte{7});
  cluster.nodes[2]->storage.compact_log(cluster.ids.back(), snapshot);
  const auto restart_node = [&] {
    cluster.scheduler.sleep_for(20 * kSecond);
    StreamNode& node = cluster.start_node(2);
    node.restore_snapshot(cluster.ids.back(), snapshot);
    node.set_leader(1);
  };
  std::unique_ptr<Fiber> restart_fiber;
  ByteVector content(snapshot.size());
  std::size_t attempt_count = 0;
  const auto read_snapshot = [&](Term /*term*/, const SnapshotInfo& /*info*/, SnapshotInput& input) {
    if (++attempt_count == 1) {
      cluster.nodes.erase(2);
      restart_fiber = std::make_unique<Fiber>(cluster.scheduler, restart_node);
    }
    input.read_bytes(content);
  };
  EXPECT_TRUE(cluster.open_stream({2}, {.unavailable_timeout_ns = 30 * kSecond}).download_snapshot(read_snapshot));
  EXPECT_EQ(attempt_count, 2);
  EXPECT_TRUE(content == snapshot);
}

// Downloads from one node that becomes silent 12 s into each of the first `interruption_count` attempts.
bool download_with_interruptions(std::size_t interruption_count,
                                 std::size_t max_interruption_count = EntryStreamOptions().max_interruption_count) {
  StreamCluster cluster;
  cluster.commit_entries(10);
  ByteVector content(4 * kMebibyte);
  cluster.nodes[2]->storage.compact_log(cluster.ids.back(), content);
  std::size_t attempt_count = 0;
  const auto read_snapshot = [&](Term /*term*/, const SnapshotInfo& /*info*/, SnapshotInput& input) {
    MutableBytes output = content;
    if (++attempt_count <= interruption_count) {
      for (int second = 0; second < 12; ++second, output = output.subspan(256 * kKibibyte)) {
        input.read_bytes(output.first(256 * kKibibyte));
        cluster.scheduler.sleep_for(kSecond);
      }
      cluster.network.block_link(2, StreamCluster::kClientHostId);
    }
    input.read_bytes(output);
  };
  EntryStream stream(cluster.config, cluster.client, cluster.clock,
                     {.sources = cluster.get_sources({2}),
                      .max_interruption_count = max_interruption_count,
                      .on_disconnect = [&](const Disconnect& /*disconnect*/) { cluster.network.unblock_all_links(); }});
  return stream.download_snapshot(read_snapshot).has_value();
}

TEST(DownloadRetryTest, TransferTimeDoesNotCountAsUnavailable) { EXPECT_TRUE(download_with_interruptions(2)); }

TEST(DownloadRetryTest, InterruptionLimitOfZeroKeepsTheTimeout) {
  EXPECT_THROW(download_with_interruptions(2, /*max_interruption_count=*/0), ClusterUnavailable);
}

TEST(DownloadRetryTest, DownloadThatIsAlwaysInterruptedFails) {
  EXPECT_THROW(download_with_interruptions(100), ClusterUnavailable);
}

}  // namespace
}  // namespace flatlog
