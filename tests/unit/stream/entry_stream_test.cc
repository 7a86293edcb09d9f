#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

class EntryStreamTest : public ::testing::Test, public StreamCluster {
 protected:
  // Expects exactly the committed entries from the stream's next index, until `last_index` is reached.
  void expect_entries(EntryStream& stream, Index last_index) {
    Index expected_index = stream.get_next_index();
    while (expected_index <= last_index) {
      Bytes entries = stream.read_entries(5 * kSecond).entries;
      ASSERT_FALSE(entries.empty()) << "expected_index=" << expected_index;
      while (const std::optional<Entry> entry = take_entry(entries)) {
        ASSERT_EQ(entry->get_id(), ids.at(expected_index++));
      }
    }
  }

  static ByteVector download_content(EntryStream& stream) {
    ByteVector content;
    stream.download_snapshot([&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& input) {
      content.resize(info.size_bytes);
      input.read_bytes(content);
    });
    return content;
  }
};

TEST_F(EntryStreamTest, ReadsFromDiskThenRingThenLive) {
  commit_entries(3000);
  ASSERT_GT(nodes[2]->ring.get_first_index(), 2000);
  EntryStream stream = open_stream({2});
  expect_entries(stream, 3000);
  EXPECT_THAT(stream.read_entries(3 * kSecond).entries, IsEmpty());
  commit_entries(5);
  const Nanoseconds commit_time_ns = clock.get_monotonic_ns();
  expect_entries(stream, 3005);
  EXPECT_LT(clock.get_monotonic_ns() - commit_time_ns, 2 * kMillisecond);
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(EntryStreamTest, DeliversOnlyTheRequestedRange) {
  commit_entries(1000);
  for (const Index first_index : {17, 990}) {
    EntryStream stream = open_stream({2}, {.first_index = first_index, .last_index = first_index + 3});
    expect_entries(stream, first_index + 3);
    EXPECT_TRUE(stream.is_finished());
    EXPECT_EQ(stream.get_next_index(), first_index + 4);
  }
}

TEST_F(EntryStreamTest, UncommittedEntriesAreNotSent) {
  commit_entries(10);
  nodes[2]->append_entry(encode_entry({.type = EntryType::kNoOp}, {}, ids.back()));
  EntryStream stream = open_stream({2});
  expect_entries(stream, 10);
  EXPECT_THAT(stream.read_entries(kSecond).entries, IsEmpty());
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(EntryStreamTest, ResumesWithoutGapOrDuplicateAfterResets) {
  commit_entries(5000);
  EntryStream stream = open_stream({1, 2, 3});
  for (Index index = 250; index <= 5000; index += 250) {
    expect_entries(stream, index);
    network.reset_connections(kClientHostId);
  }
  EXPECT_THAT(reasons, Contains(DisconnectReason::kClosed));
}

TEST_F(EntryStreamTest, SubscriberBeyondEveryLogGetsError) {
  commit_entries(10);
  EntryStream stream = open_stream({1, 2, 3}, {.first_index = 12, .role = ReaderRole::kSubscriber});
  EXPECT_THROW(stream.read_entries(kSecond), IndexBeyondLog);
}

TEST_F(EntryStreamTest, SubscriberAheadOfLaggingFollowersGetsNoError) {
  nodes[2]->follows_leader = nodes[3]->follows_leader = false;
  commit_entries(10);
  EntryStream stream = open_stream({1, 2, 3}, {.first_index = 11, .role = ReaderRole::kSubscriber});
  EXPECT_THAT(stream.read_entries(5 * kSecond).entries, IsEmpty());
  EXPECT_THAT(reasons, Contains(DisconnectReason::kStale));
  EXPECT_EQ(stream.get_commit_index(), 10);
}

TEST_F(EntryStreamTest, LeavesSilentSource) {
  EntryStream stream = open_stream({2, 3});
  stream.read_entries(100 * kMillisecond);
  network.block_link(2, kClientHostId);
  commit_entries(10);
  expect_entries(stream, 10);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kTimeout));
}

TEST_F(EntryStreamTest, LeavesSourceThatIsCutOffFromLeader) {
  EntryStream stream = open_stream({2, 3});
  stream.read_entries(100 * kMillisecond);
  nodes[2]->follows_leader = false;
  nodes[2]->set_leader(0);
  commit_entries(10);
  expect_entries(stream, 10);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kStale));
}

TEST_F(EntryStreamTest, UsesLeaderOnlyWhileNoFollowerIsAvailable) {
  EntryStream stream = open_stream({1, 2});
  stream.read_entries(100 * kMillisecond);
  EXPECT_EQ(stream.get_source_id(), 2);
  nodes.erase(2);
  stream.read_entries(100 * kMillisecond);
  EXPECT_EQ(stream.get_source_id(), 1);
  start_node(2).set_leader(1);
  stream.read_entries(3 * kSecond);
  EXPECT_EQ(stream.get_source_id(), 2);
}

TEST_F(EntryStreamTest, LeavesSourceThatBecomesLeader) {
  EntryStream stream = open_stream({2, 3});
  stream.read_entries(100 * kMillisecond);
  nodes[2]->set_leader(2);
  stream.read_entries(100 * kMillisecond);
  EXPECT_EQ(stream.get_source_id(), 3);
}

TEST_F(EntryStreamTest, NotRetainedIsReportedOnlyAfterAllNodes) {
  commit_entries(2000);
  nodes[2]->storage.statistics.first_retained_index = 900;
  nodes[3]->storage.statistics.first_retained_index = 500;
  EntryStream retained = open_stream({2, 3, 1});
  expect_entries(retained, 2000);

  nodes[1]->storage.statistics.first_retained_index = 700;
  EntryStream stream = open_stream({2, 3, 1});
  try {
    stream.read_entries(kSecond);
    FAIL() << "expected IndexNotRetained";
  } catch (const IndexNotRetained& error) {
    EXPECT_EQ(error.get_first_available_index(), 500);
  }
  stream.seek_to_index(500);
  expect_entries(stream, 2000);
}

TEST_F(EntryStreamTest, SkippingSubscriberReachesARingThatRetainsMoreThanTheLog) {
  commit_entries(2000);
  for (const auto& [id, node] : nodes) node->storage.statistics.first_retained_index = 1'000'000;
  EntryStream stream = open_stream({2, 3, 1}, {.role = ReaderRole::kSkippingSubscriber});
  for (int gap_count = 0;; ++gap_count) {
    ASSERT_LE(gap_count, 3);
    try {
      ASSERT_FALSE(stream.read_entries(kSecond).entries.empty());
      return;
    } catch (const IndexNotRetained& error) {
      stream.seek_to_index(error.get_first_available_index());
      commit_entries(20);
    }
  }
}

TEST_F(EntryStreamTest, ResumesElsewhereWhenSegmentIsRecycledOrUnreadable) {
  commit_entries(5000);
  EntryStream stream = open_stream({2, 3, 1});
  expect_entries(stream, 100);
  nodes[2]->storage.statistics.first_retained_index = 4000;
  nodes[3]->storage.is_unreadable = true;
  expect_entries(stream, 5000);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kNotRetained, DisconnectReason::kUnreadable));
}

TEST_F(EntryStreamTest, CorruptEntryIsNeverDelivered) {
  commit_entries(1000);
  nodes[2]->storage.log[300].at(sizeof(EntryHeader)) ^= std::byte{1};
  nodes[3]->storage.log[600].at(offsetof(EntryHeader, timestamp_ns)) ^= std::byte{1};
  EntryStream stream = open_stream({2, 3});
  expect_entries(stream, 1000);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kCorrupt, DisconnectReason::kCorrupt));
}

TEST_F(EntryStreamTest, AnotherHistoryIsRefused) {
  commit_entries(10);
  EntryStream stream = open_stream({2});
  stream.seek_after_entry({5, 1, ids[5].checksum + 1});
  EXPECT_THAT([&] { stream.read_entries(kNoDeadline); },
              ThrowsMessage<ClusterUnavailable>(HasSubstr("entry 6 is corrupt or does not continue")));
}

TEST_F(EntryStreamTest, StalledConsumerDelaysNobodyAndIsToldWhy) {
  EntryStream stalled = open_stream({2});
  EntryStream live = open_stream({2});
  stalled.read_entries(100 * kMillisecond);
  live.read_entries(10 * kMillisecond);
  for (int step = 0; step < 100; ++step) {
    commit_entries(10);
    const Nanoseconds commit_time_ns = clock.get_monotonic_ns();
    expect_entries(live, ids.size() - 1);
    ASSERT_LT(clock.get_monotonic_ns() - commit_time_ns, 2 * kMillisecond);
  }
  live.read_entries(6 * config.subscriber_timeout_ns);
  EXPECT_EQ(nodes[2]->server.get_subscriber_count(), 1);
  expect_entries(stalled, 1000);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kTooSlow));
}

TEST_F(EntryStreamTest, SlowDiskReadsDoNotDelayLiveConsumers) {
  commit_entries(1000);
  nodes[2]->storage.read_latency_ns = 500 * kMillisecond;
  EntryStream replay = open_stream({2});
  EntryStream live = open_stream({2}, {.first_index = 1001});
  replay.read_entries(20 * kMillisecond);
  live.read_entries(20 * kMillisecond);
  commit_entries(1);
  EXPECT_FALSE(live.read_entries(2 * kMillisecond).entries.empty());
  expect_entries(replay, 1001);
}

TEST_F(EntryStreamTest, NodesAreServedWhenSubscriberLimitIsReached) {
  config.max_subscribers = 1;
  commit_entries(10);
  EntryStream first = open_stream({2});
  expect_entries(first, 10);
  EntryStream second = open_stream({2, 3});
  expect_entries(second, 10);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kTooManySubscribers));
  add_observers({{2}});
  scheduler.sleep_for(100 * kMillisecond);
  EXPECT_EQ(nodes[2]->server.get_subscriber_count(), 2);
  EXPECT_EQ(nodes[4]->ring.get_last_id(), ids.back());
}

TEST_F(EntryStreamTest, UnreachableClusterIsReportedAndStreamRecovers) {
  nodes.erase(2);
  EntryStream stream = open_stream({2}, {.unavailable_timeout_ns = kSecond});
  EXPECT_THAT([&] { stream.read_entries(kNoDeadline); },
              ThrowsMessage<ClusterUnavailable>(HasSubstr("node 2 at node:2: unreachable")));
  start_node(2).set_leader(1);
  commit_entries(3);
  expect_entries(stream, 3);
}

TEST_F(EntryStreamTest, SnapshotDownloadSkipsUnreadableAndCorruptCopies) {
  commit_entries(1000);
  const ByteVector content(50'000, std::byte{7});
  for (const auto& [id, node] : nodes) node->storage.compact_log(ids[400], content);
  nodes[2]->storage.is_unreadable = true;
  nodes[3]->storage.snapshot[20'000] = std::byte{8};
  EntryStream stream = open_stream({1, 2, 3});
  EXPECT_EQ(download_content(stream), content);
  EXPECT_THAT(reasons, ElementsAre(DisconnectReason::kUnreadable, DisconnectReason::kCorrupt));
  EXPECT_EQ(stream.get_next_index(), 401);
  expect_entries(stream, 1000);
}

TEST_F(EntryStreamTest, SnapshotOutsideTheRangeIsNotDownloaded) {
  commit_entries(1000);
  nodes[2]->storage.compact_log(ids[400], ByteVector(100));
  EntryStream later = open_stream({2, 3}, {.first_index = 401});
  EXPECT_THAT(download_content(later), IsEmpty());
  EntryStream earlier = open_stream({2, 3}, {.last_index = 399});
  EXPECT_THAT(download_content(earlier), IsEmpty());
}

}  // namespace
}  // namespace flatlog
