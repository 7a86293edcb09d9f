#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

class FetcherTest : public ::testing::Test, public StreamCluster {
 protected:
  bool wait_for_catch_up(ReplicaId id, Nanoseconds timeout_ns) {
    return scheduler.wait_until([&] { return nodes[id]->ring.get_last_id() == ids.back(); }, timeout_ns);
  }

  std::uint64_t get_consumer_count(ReplicaId id) { return nodes[id]->server.get_subscriber_count(); }

  // Leaves replica 3 behind by `entry_count` entries, and makes it fetch.
  void leave_follower_behind(std::size_t entry_count, Nanoseconds interval_ns = kMicrosecond) {
    nodes[3]->needs_fetch = true;
    commit_entries(entry_count, interval_ns);
  }
};

TEST_F(FetcherTest, FollowerCatchesUpFromFollowerAndThenDisconnects) {
  leave_follower_behind(3000);
  ASSERT_TRUE(wait_for_catch_up(3, kSecond));
  EXPECT_EQ(get_consumer_count(1), 0);
  EXPECT_EQ(get_consumer_count(2), 1);
  nodes[3]->needs_fetch = false;
  scheduler.sleep_for(200 * kMillisecond);
  EXPECT_EQ(get_consumer_count(2), 0);
}

TEST_F(FetcherTest, FollowerUsesLeaderWhenOtherFollowerIsBehind) {
  commit_entries(10);
  nodes[2]->follows_leader = false;
  commit_entries(10);
  leave_follower_behind(1000);
  EXPECT_TRUE(wait_for_catch_up(3, 100 * kMillisecond));
}

TEST_F(FetcherTest, FollowerLeavesSourceThatStopsAdvancing) {
  leave_follower_behind(500);
  nodes[2]->follows_leader = false;
  commit_entries(500);
  EXPECT_TRUE(wait_for_catch_up(3, 500 * kMillisecond));
}

TEST_F(FetcherTest, RejectedSubmissionRestartsAtAnotherSource) {
  nodes[3]->rejects_next_submission = true;
  leave_follower_behind(1000);
  EXPECT_TRUE(wait_for_catch_up(3, 200 * kMillisecond));
  EXPECT_EQ(get_consumer_count(1), 1);
}

TEST_F(FetcherTest, RejectionOfTheLastSubmissionIsNoticed) {
  nodes[3]->rejects_next_submission = true;
  leave_follower_behind(1);
  EXPECT_TRUE(wait_for_catch_up(3, 200 * kMillisecond));
}

TEST_F(FetcherTest, CatchUpIsLimitedToByteRate) {
  config.catch_up_bytes_per_s = kMebibyte;
  leave_follower_behind(4000, kSecond);  // About 1 MiB.
  EXPECT_FALSE(wait_for_catch_up(3, 900 * kMillisecond));
  EXPECT_TRUE(wait_for_catch_up(3, 300 * kMillisecond));
}

TEST_F(FetcherTest, CatchUpGainsOnLeaderWhoseRateExceedsByteRate) {
  config.catch_up_bytes_per_s = kKibibyte;
  leave_follower_behind(2000, kMillisecond);
  run_load(kSecond);
  EXPECT_LT(nodes[3]->ring.get_last_index(), 2700);
  run_load(500 * kMillisecond);
  EXPECT_TRUE(wait_for_catch_up(3, 5 * kMillisecond));
}

TEST_F(FetcherTest, SnapshotIsInstalledWhenNoSourceRetainsEntries) {
  leave_follower_behind(2000);
  const ByteVector content(100'000, std::byte{5});
  for (const ReplicaId id : {1, 2}) nodes[id]->storage.compact_log(ids[1500], content);
  ASSERT_TRUE(wait_for_catch_up(3, kSecond));
  EXPECT_EQ(nodes[3]->storage.snapshot, content);
}

TEST_F(FetcherTest, RebuildFinishesWhenLogWrapsDuringSnapshotTransfers) {
  config.catch_up_bytes_per_s = 100'000;  // The first download takes 1 s, and the log holds 0.3 s.
  leave_follower_behind(1000, kMillisecond);
  for (int step = 0; step < 40; ++step) {
    for (const ReplicaId id : {1, 2}) nodes[id]->storage.compact_log(ids.back(), ByteVector(100'000));
    run_load(100 * kMillisecond);
  }
  EXPECT_TRUE(wait_for_catch_up(3, 5 * kMillisecond));
}

TEST_F(FetcherTest, InjectedPartitionStopsTrafficInBothDirections) {
  nodes.erase(1);
  for (const ReplicaId id : {2, 3}) {
    nodes[id]->published.faults.store({.is_partitioned = 1});
    leave_follower_behind(10);
    EXPECT_FALSE(wait_for_catch_up(3, kSecond));
    EntryStream stream = open_stream({id});
    EXPECT_FALSE(stream.read_entries(100 * kMillisecond).entries.empty());
    nodes[id]->published.faults.store({});
    EXPECT_TRUE(wait_for_catch_up(3, 2 * kSecond));
  }
}

TEST_F(FetcherTest, ObserverReattachesAndReturnsToPreferredParent) {
  add_observers({{2}, {4, 3}});
  run_load(100 * kMillisecond);
  EXPECT_EQ(get_consumer_count(4), 1);
  nodes.erase(4);
  run_load(20 * kMillisecond);
  EXPECT_TRUE(wait_for_catch_up(5, 5 * kMillisecond));
  EXPECT_EQ(get_consumer_count(3), 1);
  start_node(4);
  run_load(3 * kSecond);
  EXPECT_EQ(get_consumer_count(4), 1);
  EXPECT_EQ(get_consumer_count(3), 0);
  EXPECT_EQ(get_consumer_count(1), 0);
}

TEST_F(FetcherTest, SubtreeStaysAttachedWhenItsRootReplacesSilentParent) {
  add_observers({{2}, {4}, {5}});
  run_load(100 * kMillisecond);
  network.block_link(2, 4);
  run_load(kSecond);
  EXPECT_TRUE(wait_for_catch_up(6, 10 * kMillisecond));
  EXPECT_EQ(get_consumer_count(3), 1);
}

TEST_F(FetcherTest, ObserverLeavesParentThatReachesNoReplica) {
  add_observers({{2}, {4}});
  run_load(100 * kMillisecond);
  for (const HostId id : {1, 2, 3}) network.block_link(id, 4);
  run_load(kSecond);
  EXPECT_TRUE(wait_for_catch_up(5, 10 * kMillisecond));
}

TEST_F(FetcherTest, ObserversConfiguredInCycleDoNotStarve) {
  add_observers({{5}, {6}, {4}});
  for (int step = 0; step < 50; ++step) {
    run_load(100 * kMillisecond);
    for (const ReplicaId id : {4, 5, 6}) ASSERT_TRUE(wait_for_catch_up(id, step < 10 ? kSecond : 10 * kMillisecond));
  }
}

}  // namespace
}  // namespace flatlog
