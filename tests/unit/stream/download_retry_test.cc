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
    node.install_snapshot(1, {.last_id = cluster.ids.back()}, {},
                          [&](SnapshotOutput& output) { output.write_bytes(snapshot); });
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

}  // namespace
}  // namespace flatlog
