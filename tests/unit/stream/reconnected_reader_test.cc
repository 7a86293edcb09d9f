// Silence during the reader's own partition is no evidence that a node is down.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

// Only replica 3 retains the first entry.
class ReconnectedReaderTest : public ::testing::Test, public StreamCluster {
 protected:
  ReconnectedReaderTest() { network.get_conditions().handshake_timeout_ns = 5 * kSecond; }

  void wrap_logs() {
    commit_entries(1000);
    for (const ReplicaId id : {1, 2}) nodes[id]->storage.compact_log(ids[500], ByteVector(100));
  }

  void block_only_replicas(const std::vector<ReplicaId>& node_ids, HostId reader_id = kClientHostId) {
    network.unblock_all_links();
    for (const ReplicaId id : node_ids) network.block_link(id, reader_id);
  }

  EntryStream open_subscriber() {
    return open_stream({3, 2}, {.unavailable_timeout_ns = kNoDeadline, .role = ReaderRole::kSubscriber});
  }

  // Partitions the reader for 15 s, and returns once replica 2 has answered after that. Replica 3 stays blocked.
  void read_through_partition(EntryStream& stream) {
    block_only_replicas({2, 3});
    stream.read_entries(15 * kSecond);
    block_only_replicas({3});
    reasons.clear();
    while (std::ranges::count(reasons, DisconnectReason::kNotRetained) == 0) stream.read_entries(kMillisecond);
  }
};

TEST_F(ReconnectedReaderTest, PartitionBeforeOrAfterTheFirstAnswerIsNoGap) {
  wrap_logs();
  for (const Nanoseconds dial_duration_ns : {10 * kMillisecond, 5 * kSecond}) {
    for (const Nanoseconds partition_start_ms : {0, 400, 4500}) {
      SCOPED_TRACE(fmt::format("dial_duration_ns={} partition_start_ms={}", dial_duration_ns, partition_start_ms));
      network.get_conditions().handshake_timeout_ns = dial_duration_ns;
      block_only_replicas({3});
      EntryStream stream = open_subscriber();
      stream.read_entries(partition_start_ms * kMillisecond);
      read_through_partition(stream);
      stream.read_entries(kSecond);
      network.unblock_all_links();
      EXPECT_FALSE(stream.read_entries(4 * kSecond).entries.empty());
    }
  }
}

TEST_F(ReconnectedReaderTest, GapIsReportedOneRetentionTimeoutAfterThePartition) {
  wrap_logs();
  EntryStream stream = open_subscriber();
  read_through_partition(stream);
  EXPECT_NO_THROW(stream.read_entries(4 * kSecond));
  EXPECT_THROW(stream.read_entries(3 * kSecond), IndexNotRetained);
}

TEST_F(ReconnectedReaderTest, GapIsReportedAlthoughEveryAnswerFollowsATimeout) {
  wrap_logs();
  block_only_replicas({3});
  network.set_host_delay(2, 600 * kMillisecond);
  EXPECT_THROW(open_subscriber().read_entries(30 * kSecond), IndexNotRetained);
}

TEST_F(ReconnectedReaderTest, GapIsReportedAlthoughEveryDialFailsSoonAfterItsTimeout) {
  wrap_logs();
  block_only_replicas({3});
  network.get_conditions().handshake_timeout_ns = 310 * kMillisecond;
  EXPECT_THROW(open_stream({2, 3}, {.role = ReaderRole::kSubscriber}).read_entries(7 * kSecond), IndexNotRetained);
}

TEST_F(ReconnectedReaderTest, UnavailableTimeoutDoesNotPreemptTheGapOfADistantSubscriber) {
  wrap_logs();
  block_only_replicas({3});
  for (Nanoseconds delay_ms = 100; delay_ms <= 1200; delay_ms += 50) {
    for (const HostId id : {1, 2}) network.set_host_delay(id, delay_ms * kMillisecond);
    EXPECT_THROW(open_stream({1, 2, 3}, {.role = ReaderRole::kSubscriber}).read_entries(30 * kSecond), IndexNotRetained)
        << "delay_ms=" << delay_ms;
  }
}

// With TLS, a dial takes three round trips.
TEST_F(ReconnectedReaderTest, GapIsReportedAlthoughEveryDialExceedsTheSilenceTimeout) {
  wrap_logs();
  const auto expect_gaps = [&](const char* text) {
    for (Nanoseconds dial_ms = 200; dial_ms <= 2000; dial_ms += 100) {
      network.get_conditions().min_delay_ns = network.get_conditions().max_delay_ns = dial_ms * kMillisecond / 2;
      EXPECT_THAT([&] { open_stream({1, 2, 3}, {.role = ReaderRole::kSubscriber}).read_entries(120 * kSecond); },
                  testing::ThrowsMessage<IndexNotRetained>(testing::HasSubstr(text)))
          << "dial_ms=" << dial_ms;
    }
  };
  block_only_replicas({3});
  expect_gaps("only by nodes 3,");
  network.unblock_all_links();
  nodes[3]->storage.compact_log(ids[500], ByteVector(100));
  expect_gaps("no longer retained");
}

TEST_F(ReconnectedReaderTest, NewStreamInheritsTheWaitOnlyDirectlyAfterAGapThatItAccepts) {
  wrap_logs();
  block_only_replicas({3});
  GapMemory memory;
  const auto read_from = [&](Index index, Nanoseconds timeout_ns) {
    open_stream({3, 2}, {.first_index = index, .role = ReaderRole::kSubscriber, .gap_memory = &memory})
        .read_entries(timeout_ns);
  };
  EXPECT_THROW(read_from(1, 7 * kSecond), IndexNotRetained);
  EXPECT_THROW(read_from(2, 100 * kMillisecond), IndexNotRetained);
  EXPECT_NO_THROW(read_from(2, kSecond));
  scheduler.sleep_for(5 * kSecond);
  EXPECT_NO_THROW(read_from(3, kSecond));
}

// Every second, each node recycles one more entry.
class WrappingLogTest : public ReconnectedReaderTest {
 protected:
  void recycle_entries() {
    ++first_retained_index;
    for (const auto& [id, node] : nodes) node->storage.compact_log(ids[first_retained_index - 1], ByteVector(100));
    scheduler.schedule_after(kSecond, [this] { recycle_entries(); });
  }

  // Continues at the index that each gap names. Returns whether entries arrived after at most `max_gap_count` gaps.
  bool read_accepting_gaps(const std::vector<ReplicaId>& node_ids, int max_gap_count) {
    commit_entries(1000);
    recycle_entries();
    GapMemory memory;
    Index index = 1;
    for (int count = 0; count <= max_gap_count; ++count) {
      try {
        return !open_stream(node_ids, {.first_index = index, .role = ReaderRole::kSubscriber, .gap_memory = &memory})
                    .read_entries(30 * kSecond)
                    .entries.empty();
      } catch (const IndexNotRetained& gap) {
        index = gap.get_first_available_index();
      }
    }
    return false;
  }

  Index first_retained_index = 4;
};

TEST_F(WrappingLogTest, ReaderThatAcceptsGapsGetsEntriesAlthoughTheLogWrapsDuringADistantAttempt) {
  network.set_host_delay(3, 325 * kMillisecond);  // An attempt takes two round trips.
  EXPECT_TRUE(read_accepting_gaps({2, 3}, 2));
}

TEST_F(WrappingLogTest, ReaderThatAcceptsGapsGetsEntriesFromDistantReplicas) {
  for (const HostId id : {1, 2, 3}) network.set_host_delay(id, 125 * kMillisecond);
  EXPECT_TRUE(read_accepting_gaps({1, 2, 3}, 5));
}

TEST_F(ReconnectedReaderTest, ObserverWaitsForItsParentBeforeItInstallsASnapshot) {
  commit_entries(1);
  add_observers({{3}});
  scheduler.sleep_for(kSecond);
  block_only_replicas({3}, 4);
  wrap_logs();
  scheduler.sleep_for(kSecond);
  network.unblock_all_links();
  ASSERT_TRUE(scheduler.wait_until([&] { return nodes[4]->ring.get_last_id() == ids.back(); }, 5 * kSecond));
  EXPECT_EQ(nodes[4]->storage.snapshot_info.last_id.index, 0);

  block_only_replicas({3}, 4);
  commit_entries(1000);
  for (const ReplicaId id : {1, 2}) nodes[id]->storage.compact_log(ids[1500], ByteVector(100));
  EXPECT_TRUE(scheduler.wait_until([&] { return nodes[4]->ring.get_last_id() == ids.back(); }, 5 * kSecond));
}

TEST_F(ReconnectedReaderTest, SnapshotSearchRepeatsTheAttemptsBeforeTheFirstAnswer) {
  commit_entries(10);
  nodes[3]->storage.compact_log(ids.back(), ByteVector(100));
  for (Nanoseconds partition_s = 1; partition_s < 15; ++partition_s) {
    block_only_replicas({2, 3});
    const Fiber healer(scheduler, [&] {
      scheduler.sleep_for(partition_s * kSecond);
      network.unblock_all_links();
    });
    ByteVector content(100);
    const auto info = open_subscriber().download_snapshot(
        [&](Term /*term*/, const SnapshotInfo& /*info*/, SnapshotInput& input) { input.read_bytes(content); });
    EXPECT_TRUE(info.has_value()) << "partition_s=" << partition_s;
  }
}

}  // namespace
}  // namespace flatlog
