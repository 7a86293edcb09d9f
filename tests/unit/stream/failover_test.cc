// When a stream changes its source, and what it concludes from nodes that are slow, silent or stale.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/stream_server/committed_entry_reader.h"
#include "stream_cluster.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

class FailoverTest : public ::testing::Test, public StreamCluster {
 protected:
  // Returns whether the stream has read all entries within `timeout_ns`.
  bool read_to_end(EntryStream& stream, Nanoseconds timeout_ns) {
    const Nanoseconds deadline_ns = clock.get_monotonic_ns() + timeout_ns;
    while (stream.get_next_index() < ids.size() && clock.get_monotonic_ns() < deadline_ns) {
      stream.read_entries(kMillisecond);
    }
    return stream.get_next_index() == ids.size();
  }

  bool wait_for_catch_up(ReplicaId id, Nanoseconds timeout_ns) {
    return scheduler.wait_until([&] { return nodes[id]->ring.get_last_id() == ids.back(); }, timeout_ns);
  }

  void recycle_entries(ReplicaId id, Index first_retained_index) {
    nodes[id]->storage.statistics.first_retained_index = first_retained_index;
  }

  // Returns whether replica 3 has opened parallel connections to replica 2.
  bool start_parallel_fetch() {
    for (const HostId id : {1, 2}) network.set_host_delay(id, 120 * kMillisecond);
    commit_entries(1);
    nodes[3]->needs_fetch = true;
    commit_entries(60'000);
    return scheduler.wait_until([&] { return nodes[2]->server.get_subscriber_count() >= 8; }, 10 * kSecond);
  }

  static bool download_snapshot(EntryStream& stream) {
    const auto read_content = [](Term /*term*/, const SnapshotInfo& info, SnapshotInput& input) {
      ByteVector content(info.size_bytes);
      input.read_bytes(content);
    };
    return stream.download_snapshot(read_content).has_value();
  }
};

TEST_F(FailoverTest, SlowNodeThatRetainsTheEntryServesIt) {
  commit_entries(1000);
  recycle_entries(2, 500);
  nodes[3]->storage.read_latency_ns = 2 * kSecond;
  EntryStream stream = open_stream({2, 3});
  EXPECT_FALSE(stream.read_entries(10 * kSecond).entries.empty());
}

TEST_F(FailoverTest, SnapshotSearchWaitsForASilentNodeBeyondAShortUnavailableTimeout) {
  commit_entries(10);
  network.get_conditions().handshake_timeout_ns = 5 * kSecond;
  network.block_link(3, kClientHostId);
  EntryStream stream = open_stream({2, 3}, {.unavailable_timeout_ns = 100 * kMillisecond});
  Nanoseconds start_time_ns = clock.get_monotonic_ns();
  EXPECT_FALSE(download_snapshot(stream));
  EXPECT_GT(clock.get_monotonic_ns() - start_time_ns, 2 * kSecond);

  network.block_link(2, kClientHostId);
  EntryStream unanswered_stream = open_stream({2, 3}, {.unavailable_timeout_ns = 100 * kMillisecond});
  start_time_ns = clock.get_monotonic_ns();
  EXPECT_THROW(download_snapshot(unanswered_stream), ClusterUnavailable);
  EXPECT_LT(clock.get_monotonic_ns() - start_time_ns, EntryStreamOptions().retention_timeout_ns);
}

TEST_F(FailoverTest, NotRetainedNamesTheSilentNodeAfterWaitingForIt) {
  commit_entries(1000);
  recycle_entries(2, 500);
  network.get_conditions().handshake_timeout_ns = 5 * kSecond;
  network.block_link(3, kClientHostId);
  EntryStream stream = open_stream({2, 3});
  EXPECT_THAT(stream.read_entries(4 * kSecond).entries, IsEmpty());
  recycle_entries(2, 600);
  EXPECT_THAT(
      [&] { stream.read_entries(2 * kSecond); },
      ThrowsMessage<IndexNotRetained>(AllOf(HasSubstr("index is 600"), HasSubstr("node 3 at node:3: timeout"))));

  // The silent node does not delay the next answer, which would be out of date by then.
  recycle_entries(2, 700);
  stream.seek_to_index(600);
  EXPECT_THAT([&] { stream.read_entries(20 * kMillisecond); },
              ThrowsMessage<IndexNotRetained>(HasSubstr("index is 700")));
}

TEST_F(FailoverTest, NotRetainedNamesAStoppedNodeThatWasStaleEarlier) {
  for (const auto& [id, node] : nodes) node->set_leader(0);
  std::list<EntryStream> streams;  // They pause at different positions of a pass.
  for (Nanoseconds duration_ns = kSecond; duration_ns < 2 * kSecond; duration_ns += 200 * kMillisecond) {
    streams
        .emplace_back(open_stream({3, 2, 1}, {.unavailable_timeout_ns = kNoDeadline, .role = ReaderRole::kSubscriber}))
        .read_entries(duration_ns);
  }
  nodes.clear();
  for (const ReplicaId id : {1, 2}) start_node(id).set_leader(1);
  commit_entries(1000);
  for (const ReplicaId id : {1, 2}) recycle_entries(id, 500);
  for (EntryStream& stream : streams) {
    EXPECT_THAT([&] { stream.read_entries(10 * kSecond); },
                ThrowsMessage<IndexNotRetained>(HasSubstr("only by nodes 3,")));
  }
}

TEST_F(FailoverTest, NodeThatStaysStaleDoesNotDelayNotRetained) {
  nodes[3]->follows_leader = false;
  nodes[3]->set_leader(0);
  run_load(kSecond);
  recycle_entries(2, 500);
  EntryStream stream = open_stream({3, 2}, {.role = ReaderRole::kSubscriber});
  EXPECT_THAT([&] { stream.read_entries(100 * kMillisecond); },
              ThrowsMessage<IndexNotRetained>(HasSubstr("no longer retained")));
}

TEST_F(FailoverTest, DeadNodeDoesNotDelayTheEndOfALongOutage) {
  network.get_conditions().handshake_timeout_ns = 20 * kSecond;
  network.block_link(3, kClientHostId);
  nodes.erase(2);
  EntryStream stream = open_stream({3, 2}, {.unavailable_timeout_ns = kNoDeadline});
  stream.read_entries(60 * kSecond);
  start_node(2).set_leader(1);
  commit_entries(3);
  EXPECT_TRUE(read_to_end(stream, 300 * kMillisecond));
}

TEST_F(FailoverTest, ConflictIsReportedWhileMostNodesAreDown) {
  commit_entries(10);
  add_observers({{2}, {2}, {2}});
  for (const ReplicaId id : {3, 4, 5, 6}) nodes.erase(id);
  for (const Index index : {5, 10}) {
    EntryStream stream = open_stream({4, 5, 6, 1, 2, 3}, {.role = ReaderRole::kSubscriber});
    stream.seek_after_entry({index, 1, ids[index].checksum + 1});
    EXPECT_THAT([&] { stream.read_entries(kSecond); }, ThrowsMessage<Error>(HasSubstr("rolled back")));
  }
}

TEST_F(FailoverTest, CutOffNodesMakeTheClusterUnavailable) {
  for (const auto& [id, node] : nodes) node->set_leader(0);
  EntryStream stream = open_stream({2, 3}, {.unavailable_timeout_ns = kSecond});
  EXPECT_THAT([&] { stream.read_entries(3 * kSecond); }, ThrowsMessage<ClusterUnavailable>(HasSubstr("stale")));
}

TEST_F(FailoverTest, ReadWithZeroTimeoutPassesQueuedHeartbeats) {
  network.get_conditions().short_transfer_probability = 0;
  EntryStream stream = open_stream({2});
  stream.read_entries(100 * kMillisecond);
  scheduler.sleep_for(kSecond);
  commit_entries(1);
  scheduler.sleep_for(10 * kMillisecond);
  EXPECT_FALSE(stream.read_entries(0).entries.empty());
}

TEST_F(FailoverTest, StreamContinuesOnAMemberThatItLearnedOf) {
  EntryStream stream = open_stream({2, 1});
  stream.read_entries(100 * kMillisecond);
  nodes[2]->published.leader_notice.store({.term = 1, .leader_id = 1, .membership = config.get_founding_membership()});
  stream.read_entries(100 * kMillisecond);
  nodes.erase(1);
  nodes.erase(2);
  commit_entries(3);
  EXPECT_TRUE(read_to_end(stream, kSecond));
}

TEST_F(FailoverTest, LeavesStaleSourceThatKeepsSendingEntries) {
  commit_entries(1);
  EntryStream stream = open_stream({2, 1});
  ASSERT_TRUE(read_to_end(stream, kSecond));
  nodes[2]->follows_leader = false;
  nodes[2]->set_leader(0);
  commit_entries(1000, kSecond);
  for (Index index = 2; index < 150; ++index) {
    nodes[2]->append_entry(nodes[1]->storage.log.at(index));
    nodes[2]->commit_entries();
    read_to_end(stream, 10 * kMillisecond);
  }
  EXPECT_EQ(stream.get_next_index(), ids.size());
}

TEST_F(FailoverTest, FollowerLeavesSourceWithASlowLink) {
  network.set_host_delay(2, 100 * kMillisecond);  // 320 KiB/s.
  nodes[3]->needs_fetch = true;
  commit_entries(10'000);
  EXPECT_TRUE(wait_for_catch_up(3, 2 * kSecond));
}

TEST_F(FailoverTest, FollowerCatchesUpAlthoughEachConnectionIsSlowerThanTheLog) {
  for (const HostId id : {1, 2}) network.set_host_delay(id, 120 * kMillisecond);
  commit_entries(1);
  nodes[3]->needs_fetch = true;
  commit_entries(30'000, kMillisecond);
  run_load(15 * kSecond);
  EXPECT_GT(nodes[3]->ring.get_last_index(), 40'000);
}

TEST_F(FailoverTest, EmptyNodeStartsFromASnapshot) {
  nodes[3]->needs_fetch = true;
  commit_entries(100);
  nodes[2]->storage.compact_log(ids[50], ByteVector(100));
  recycle_entries(2, 1);
  ASSERT_TRUE(wait_for_catch_up(3, kSecond));
  EXPECT_EQ(nodes[3]->storage.log.begin()->first, 51);
}

TEST_F(FailoverTest, EmptyNodeStartsFromTheFirstEntryIfNoSnapshotIsIntact) {
  nodes[3]->needs_fetch = true;
  commit_entries(100);
  for (const ReplicaId id : {1, 2}) {
    nodes[id]->storage.compact_log(ids[50], ByteVector(100));
    nodes[id]->storage.snapshot[0] = std::byte{1};
    recycle_entries(id, 1);
  }
  EXPECT_TRUE(wait_for_catch_up(3, kSecond));
}

TEST_F(FailoverTest, CorruptReplicaWaitsForEveryMemberBeforeItFails) {
  commit_entries(1000);
  nodes[3]->published.leader_notice.store({.term = 1, .leader_id = 1, .membership = config.get_founding_membership()});
  nodes[3]->storage.is_unreadable = true;
  recycle_entries(1, 500);
  recycle_entries(2, 500);
  CommittedEntryReader reader(nodes[3]->view);
  const auto read_for = [&](Nanoseconds duration_ns) {
    const Nanoseconds deadline_ns = clock.get_monotonic_ns() + duration_ns;
    while (clock.get_monotonic_ns() < deadline_ns) reader.read_entries(ids[10], 1000);
  };
  network.block_link(1, 3);
  EXPECT_NO_THROW(read_for(30 * kSecond));
  network.unblock_all_links();
  EXPECT_THAT([&] { read_for(10 * kSecond); }, ThrowsMessage<Error>(HasSubstr("no other node retains")));
}

TEST_F(FailoverTest, ObserverIsRepairedOnlyUnderALeaderThatLasts) {
  commit_entries(10);
  add_observers({{2}});
  nodes[4]->storage.is_damaged = true;
  scheduler.sleep_for(config.election_timeout_ns);
  for (const ReplicaId id : {1, 2, 3}) nodes[id]->set_leader(0);
  const auto is_repair_allowed = [&] { return nodes[4]->tasks.latches.is_repair_allowed.load(); };
  EXPECT_FALSE(scheduler.wait_until(is_repair_allowed, 5 * kSecond));
  for (const ReplicaId id : {1, 2, 3}) nodes[id]->set_leader(1);
  EXPECT_TRUE(scheduler.wait_until(is_repair_allowed, kSecond));
}

TEST_F(FailoverTest, SlowConsumerKeepsItsSource) {
  commit_entries(2000);
  EntryStream stream = open_stream({2, 3});
  while (!read_to_end(stream, 1)) scheduler.sleep_for(50 * kMillisecond);
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(FailoverTest, SnapshotDownloadLeavesSourceWithASlowLink) {
  commit_entries(10);
  for (const ReplicaId id : {2, 3}) nodes[id]->storage.compact_log(ids.back(), ByteVector(8 * kMebibyte));
  network.set_host_delay(2, 100 * kMillisecond);
  EntryStream stream = open_stream({2, 3});
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  EXPECT_TRUE(download_snapshot(stream));
  EXPECT_LT(clock.get_monotonic_ns() - start_time_ns, 3 * kSecond);

  network.set_host_delay(3, 100 * kMillisecond);
  stream.seek_to_index(1);
  EXPECT_TRUE(download_snapshot(stream));
}

TEST_F(FailoverTest, ConsumersThatLeaveDuringAHungDiskReadReturnTheirSlots) {
  commit_entries(1000);
  nodes[2]->storage.read_latency_ns = 1000 * kSecond;
  for (int count = 0; count < 10; ++count) open_stream({2}).read_entries(100 * kMillisecond);
  scheduler.sleep_for(200 * kMillisecond);
  EXPECT_EQ(nodes[2]->server.get_subscriber_count(), 1);
}

TEST_F(FailoverTest, FullNodeDoesNotDelayACallerThatCanUseASnapshot) {
  commit_entries(1000);
  recycle_entries(2, 500);
  config.max_subscribers = 1;
  const ConnectionPointer connection = dial_node(3);
  EntryStream stream = open_stream({2, 3}, {.retention_timeout_ns = 0});
  EXPECT_THROW(stream.read_entries(kSecond), IndexNotRetained);
}

// See journal/bugs/streams/silent-observers-delay-subscriber.md.
class SilentObserverTest : public FailoverTest {
 protected:
  static constexpr ReplicaId kObserverCount = 12;

  // Returns the observers, none of which answers, and then the followers. Those retain only a snapshot.
  std::vector<ReplicaId> start_silent_observers() {
    add_observers(std::vector<std::vector<ReplicaId>>(kObserverCount));
    commit_entries(10);
    network.get_conditions().handshake_timeout_ns = 5 * kSecond;
    std::vector<ReplicaId> node_ids;
    for (ReplicaId id = kReplicaCount + 1; id <= kReplicaCount + kObserverCount; ++id) {
      network.block_link(id, kClientHostId);
      node_ids.push_back(id);
    }
    for (const ReplicaId id : {2, 3}) {
      nodes[id]->storage.compact_log(ids.back(), ByteVector(kKibibyte));
      node_ids.push_back(id);
    }
    return node_ids;
  }
};

TEST_F(SilentObserverTest, SnapshotDownloadTriesTheReplicasAfterThreeTimeouts) {
  EntryStream stream = open_stream(start_silent_observers());
  EXPECT_TRUE(download_snapshot(stream));
  EXPECT_EQ(std::ranges::count(reasons, DisconnectReason::kTimeout), 3);
}

TEST_F(SilentObserverTest, KnownIssueReportOfAGapWaitsForEachObserverInTurn) {
  EntryStream stream = open_stream(start_silent_observers(), {.retention_timeout_ns = 0});
  commit_entries(1000);
  for (const ReplicaId id : {2, 3}) recycle_entries(id, 500);
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  EXPECT_THROW(stream.read_entries(60 * kSecond), IndexNotRetained);
  const Nanoseconds duration_ns = clock.get_monotonic_ns() - start_time_ns;
  check_known_issue(duration_ns < 2 * kSecond, fmt::format("the report takes {} ms", duration_ns / kMillisecond));
}

TEST_F(FailoverTest, SnapshotDownloadWaitsForAFullNode) {
  commit_entries(10);
  nodes[3]->storage.compact_log(ids.back(), ByteVector(100));
  config.max_subscribers = 1;
  config.subscriber_timeout_ns = kSecond;
  const ConnectionPointer connection = dial_node(3);
  EntryStream stream = open_stream({2, 3});
  EXPECT_TRUE(download_snapshot(stream));
}

TEST_F(FailoverTest, ReplayingSubscribersDoNotStarveAFollower) {
  nodes.erase(1);
  nodes[3]->follows_leader = false;
  nodes[2]->storage.read_latency_ns = kMillisecond;
  commit_entries(10'000);
  std::list<Fiber> subscribers;
  for (int count = 0; count < 32; ++count) {
    subscribers.emplace_back(scheduler, [&] {
      EntryStream stream = open_stream({2});
      read_to_end(stream, 100 * kSecond);
    });
  }
  nodes[3]->needs_fetch = true;
  EXPECT_TRUE(wait_for_catch_up(3, 500 * kMillisecond));
}

TEST_F(FailoverTest, FewReplayingSubscribersKeepDiskBlocksInMemory) {
  commit_entries(2000);
  std::list<EntryStream> streams;
  for (int count = 0; count < 32; ++count) streams.emplace_back(open_stream({2})).read_entries(kSecond);
  scheduler.sleep_for(100 * kMillisecond);
  EXPECT_EQ(nodes[2]->storage.cache_token.use_count() - 1, 4);
  for (EntryStream& stream : streams) EXPECT_TRUE(read_to_end(stream, kSecond));
}

TEST_F(FailoverTest, BlockedSubscribersLoseTheirCacheSlotsToOneThatReads) {
  commit_entries(20'000);
  std::list<EntryStream> streams;
  for (int count = 0; count < 5; ++count) streams.emplace_back(open_stream({2})).read_entries(kSecond);
  ASSERT_TRUE(read_to_end(streams.back(), 5 * kSecond));
  EXPECT_LT(nodes[2]->storage.uncached_read_count, 100);  // Of 200 reads.
  for (EntryStream& stream : streams) EXPECT_TRUE(read_to_end(stream, 5 * kSecond));
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(FailoverTest, SourceThatWasCurrentOnTheConnectionServesTheFirstEntry) {
  commit_entries(3);
  EntryStream stream = open_stream({2, 3}, {.first_index = 4});
  stream.read_entries(100 * kMillisecond);
  nodes[2]->set_leader(0);
  stream.read_entries(400 * kMillisecond);
  commit_entries(1);
  EXPECT_TRUE(read_to_end(stream, kSecond));
}

TEST_F(FailoverTest, ConsumerKeepsASourceWhoseRateStillRises) {
  commit_entries(20'000);
  EntryStream stream = open_stream({2, 3});
  for (Nanoseconds delay_ns = 100 * kMillisecond; delay_ns > 0; delay_ns = delay_ns * 3 / 4) {
    network.set_host_delay(2, delay_ns);
    read_to_end(stream, 100 * kMillisecond);
  }
  EXPECT_EQ(stream.get_next_index(), ids.size());
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(FailoverTest, ConsumerKeepsASourceThatGainsSlowlyOnTheLog) {
  commit_entries(10'000, 1400 * kMicrosecond);
  network.set_host_delay(2, 100 * kMillisecond);
  EntryStream stream = open_stream({2, 3});
  EXPECT_TRUE(read_to_end(stream, 20 * kSecond));
  EXPECT_THAT(reasons, IsEmpty());
}

TEST_F(FailoverTest, ConsumerTriesAFollowerAfterThreeSlowObservers) {
  add_observers(std::vector<std::vector<ReplicaId>>(8, {2}));
  commit_entries(20'000);
  for (ReplicaId id = 4; id <= 11; ++id) ASSERT_TRUE(wait_for_catch_up(id, 5 * kSecond));
  for (HostId id = 4; id <= 11; ++id) network.set_host_delay(id, 100 * kMillisecond);
  EntryStream stream(config, client, clock,
                     {.sources = get_subscriber_sources(config, 0, 1),
                      .on_disconnect = [&](const Disconnect& disconnect) { reasons.push_back(disconnect.reason); }});
  EXPECT_TRUE(read_to_end(stream, 20 * kSecond));
  EXPECT_EQ(reasons.size(), 3);
}

TEST_F(FailoverTest, MeasuredSourceThatDiedIsSelectedOnlyOnce) {
  SourceRates rates{StreamTiming(config)};
  ASSERT_EQ(rates.select_source(get_sources({2, 3}), 1, 2, 1000, kSecond), 3);
  ASSERT_EQ(rates.select_source(get_sources({2, 3}), 1, 3, 1000, 2 * kSecond), 2);
  EXPECT_EQ(rates.select_source(get_sources({2, 3}), 1, 3, 1000, 3 * kSecond), 3);
}

TEST_F(FailoverTest, ParallelFetchStartsAfterOneMeasurementOfEachSource) {
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  ASSERT_TRUE(start_parallel_fetch());
  EXPECT_LT(clock.get_monotonic_ns() - start_time_ns, 2900 * kMillisecond);
}

TEST_F(FailoverTest, KnownIssueFollowerMeasuresEverySourceBeforeAParallelFetch) {
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  ASSERT_TRUE(start_parallel_fetch());
  check_known_issue(clock.get_monotonic_ns() - start_time_ns < 1500 * kMillisecond,
                    "the follower uses one connection while it measures the other sources");
}

TEST_F(FailoverTest, ParallelFetchLeavesASourceThatExits) {
  ASSERT_TRUE(start_parallel_fetch());
  nodes.erase(2);
  network.set_host_delay(1, 0);
  EXPECT_TRUE(scheduler.wait_until([&] { return nodes[3]->ring.get_last_index() > 10'000; }, 500 * kMillisecond));
}

TEST_F(FailoverTest, ParallelFetchLeavesASilentSource) {
  ASSERT_TRUE(start_parallel_fetch());
  scheduler.sleep_for(kSecond);
  network.block_link(2, 3);
  network.set_host_delay(1, 0);
  EXPECT_TRUE(scheduler.wait_until([&] { return nodes[3]->ring.get_last_index() > 10'000; }, 1700 * kMillisecond));
}

TEST_F(FailoverTest, FreshnessAdvancesDuringAParallelFetch) {
  ASSERT_TRUE(start_parallel_fetch());
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  scheduler.sleep_for(kSecond);
  commit_entries(60'000);
  ASSERT_TRUE(scheduler.wait_until([&] { return nodes[3]->ring.get_last_index() > 70'000; }, 30 * kSecond));
  EXPECT_GE(nodes[3]->tasks.fetcher.up_to_date_time_ns.load(), start_time_ns);
}

TEST_F(FailoverTest, IneffectiveParallelFetchFinishesItsRanges) {
  commit_entries(60'000);
  network.set_host_delay(2, 120 * kMillisecond);
  ParallelFetch fetch(config, client, clock, {.sources = get_sources({2})}, 2e6, 256);
  std::size_t entry_count = 0;
  do {
    for (Bytes entries = fetch.read_entries(60'000).entries; take_entry(entries);) ++entry_count;
    scheduler.sleep_for(100 * kMicrosecond);
  } while (!fetch.is_finished());
  EXPECT_TRUE(fetch.is_ineffective());
  EXPECT_EQ(entry_count, 8 * kMebibyte / 256);
}

TEST_F(FailoverTest, LastObserverOfADeepIdleChainIsCurrent) {
  constexpr ReplicaId kLastId = 35;
  std::vector<std::vector<ReplicaId>> parent_lists;
  for (ReplicaId id = 3; id < kLastId; ++id) parent_lists.push_back({id});
  commit_entries(1);
  add_observers(parent_lists);
  scheduler.sleep_for(5 * kSecond);
  EntryStream stream = open_stream({kLastId});
  int current_count = 0;
  for (int count = 0; count < 40; ++count) {
    stream.read_entries(50 * kMillisecond);
    if (stream.is_source_current()) ++current_count;
  }
  EXPECT_EQ(current_count, 40);
  for (ReplicaId id = 3; id < kLastId; ++id) EXPECT_EQ(nodes[id]->server.get_subscriber_count(), 1);
}

TEST_F(FailoverTest, FullNodeReportsThatItLacksTheEntryOrASnapshot) {
  commit_entries(1000);
  recycle_entries(2, 600);
  recycle_entries(3, 500);
  config.max_subscribers = 1;
  const ConnectionPointer connection = dial_node(3);
  EntryStream stream = open_stream({2, 3}, {.unavailable_timeout_ns = kSecond});
  EXPECT_THAT([&] { stream.read_entries(2 * kSecond); }, ThrowsMessage<IndexNotRetained>(HasSubstr("index is 500")));
  EXPECT_FALSE(download_snapshot(stream));

  stream.seek_to_index(500);
  EXPECT_THAT([&] { stream.read_entries(2 * kSecond); },
              ThrowsMessage<ClusterUnavailable>(HasSubstr("too_many_subscribers")));
  EXPECT_EQ(nodes[3]->server.get_subscriber_count(), 1);
}

TEST_F(FailoverTest, HeartbeatsThatWaitedInTheSocketDoNotAdvanceTheFreshness) {
  network.get_conditions().short_transfer_probability = 0;
  EntryStream stream = open_stream({2});
  ParallelFetch fetch(config, client, clock, {.sources = get_sources({2})}, 2e6, 256);
  for (int count = 0; count < 10; ++count) {
    stream.read_entries(10 * kMillisecond);
    fetch.read_entries(0);
  }
  ASSERT_GT(stream.get_up_to_date_time_ns(), 0);
  ASSERT_GT(fetch.get_commit_time_ns(), 0);
  scheduler.sleep_for(100 * kMillisecond);
  network.block_link(2, kClientHostId);
  const Nanoseconds block_time_ns = clock.get_monotonic_ns();
  scheduler.sleep_for(5 * kSecond);
  stream.read_entries(0);
  fetch.read_entries(0);
  EXPECT_LE(stream.get_up_to_date_time_ns(), block_time_ns);
  EXPECT_LE(fetch.get_commit_time_ns(), block_time_ns);
}

TEST_F(FailoverTest, FramesThatWaitedAtTheSourceDoNotMakeAnObserverCurrent) {
  EntryStream stream = open_stream({2}, {.role = ReaderRole::kObserver});
  stream.read_entries(100 * kMillisecond);
  const Nanoseconds pause_time_ns = clock.get_monotonic_ns();
  run_load(2 * kSecond);
  while (stream.get_next_index() < ids.size()) {
    ASSERT_LE(stream.get_up_to_date_time_ns(), pause_time_ns);
    stream.read_entries(kMillisecond);
  }
  stream.read_entries(100 * kMillisecond);
  EXPECT_GT(stream.get_up_to_date_time_ns(), pause_time_ns + (2 * kSecond));
}

TEST_F(FailoverTest, CorruptFrameMovesTheStreamWithoutAGapOrDuplicate) {
  commit_entries(1000);
  nodes[2]->storage.log.at(50).front() ^= std::byte{1};
  EntryStream stream = open_stream({2, 3}, {.max_batch_bytes = kMaxEntryBytes});
  Index next_index = 1;
  while (next_index < ids.size()) {
    Bytes entries = stream.read_entries(kSecond).entries;
    ASSERT_THAT(entries, testing::Not(IsEmpty()));
    EXPECT_EQ(stream.get_source_id(), reasons.empty() ? 2 : 3);
    while (const std::optional<Entry> entry = take_entry(entries)) ASSERT_EQ(entry->header.index, next_index++);
    ASSERT_EQ(stream.get_next_index(), next_index);
  }
  EXPECT_THAT(reasons, testing::ElementsAre(DisconnectReason::kCorrupt));
}

// Only replica 3 retains the first entry.
class RetainingNodeTest : public FailoverTest {
 protected:
  RetainingNodeTest() {
    commit_entries(1000);
    for (const ReplicaId id : {1, 2}) recycle_entries(id, 500);
  }

  // Each dial of replica `id` fails after `dial_duration_ns`.
  void block_replica(ReplicaId id, Nanoseconds dial_duration_ns) {
    network.get_conditions().handshake_timeout_ns = dial_duration_ns;
    network.block_link(id, kClientHostId);
  }

  EntryStream open_subscriber() { return open_stream({3, 2, 1}, {.role = ReaderRole::kSubscriber}); }
};

TEST_F(RetainingNodeTest, ShortOutageIsNoGap) {
  for (const Nanoseconds dial_duration_ns : {10 * kMillisecond, 5 * kSecond}) {
    for (const Nanoseconds outage_ms : {30, 65, 100, 125, 400, 700, 4500}) {
      SCOPED_TRACE(fmt::format("dial_duration_ns={} outage_ms={}", dial_duration_ns, outage_ms));
      block_replica(3, dial_duration_ns);
      EntryStream stream = open_subscriber();
      EXPECT_THAT(stream.read_entries(outage_ms * kMillisecond).entries, IsEmpty());
      network.unblock_all_links();
      EXPECT_FALSE(stream.read_entries(10 * kSecond).entries.empty());
    }
  }
}

TEST_F(RetainingNodeTest, PauseOfTheProcessAfterAShortOutageIsNoGap) {
  for (const Nanoseconds dial_duration_ns : {10 * kMillisecond, 5 * kSecond}) {
    for (const Nanoseconds outage_ms : {30, 65, 100, 125, 400, 700, 4500}) {
      SCOPED_TRACE(fmt::format("dial_duration_ns={} outage_ms={}", dial_duration_ns, outage_ms));
      block_replica(3, dial_duration_ns);
      EntryStream stream =
          open_stream({3, 2, 1}, {.unavailable_timeout_ns = kNoDeadline, .role = ReaderRole::kSubscriber});
      EXPECT_THAT(stream.read_entries(outage_ms * kMillisecond).entries, IsEmpty());
      network.unblock_all_links();
      scheduler.sleep_for(12 * kSecond);
      EXPECT_FALSE(stream.read_entries(10 * kSecond).entries.empty());
    }
  }
}

TEST_F(RetainingNodeTest, GapIsReportedWhileItStaysDown) {
  for (const Nanoseconds dial_duration_ns : {10 * kMillisecond, 5 * kSecond}) {
    block_replica(3, dial_duration_ns);
    EXPECT_THROW(open_subscriber().read_entries(7 * kSecond), IndexNotRetained) << dial_duration_ns;
  }
}

TEST_F(RetainingNodeTest, ClusterIsUnavailableWhileItIsAwaitedWithoutALimit) {
  block_replica(3, 10 * kMillisecond);
  for (const auto& [id, node] : nodes) node->set_leader(0);
  scheduler.sleep_for(kSecond);
  EXPECT_THROW(open_subscriber().read_entries(12 * kSecond), ClusterUnavailable);
}

TEST_F(FailoverTest, RemovedReplicaServesWhatTheMembersLack) {
  commit_entries(1000);
  nodes[1]->storage.compact_log(ids[10], ByteVector(100));
  Membership membership;
  for (const ReplicaId id : {2, 3}) membership.add_member({id, 1, config.get_node(id).address});
  for (const ReplicaId id : {2, 3}) {
    nodes[id]->published.leader_notice.store({.term = 1, .leader_id = 1, .membership = membership});
    recycle_entries(id, 500);
  }
  for (const bool needs_snapshot : {false, true}) {
    EntryStream stream = open_stream({2, 3, 1}, {.first_index = 500, .role = ReaderRole::kSubscriber});
    ASSERT_TRUE(read_to_end(stream, 10 * kSecond));
    stream.seek_to_index(needs_snapshot ? 1 : 11);
    ASSERT_TRUE(!needs_snapshot || download_snapshot(stream));
    EXPECT_TRUE(read_to_end(stream, 10 * kSecond));
  }
}

TEST_F(FailoverTest, RemovedReplicaDoesNotDelayAFailover) {
  Membership membership;
  for (const ReplicaId id : {2, 3}) membership.add_member({id, 1, config.get_node(id).address});
  nodes[2]->published.leader_notice.store({.term = 1, .leader_id = 1, .membership = membership});
  network.block_link(1, kClientHostId);
  EntryStream stream = open_stream({2, 1, 3});
  stream.read_entries(100 * kMillisecond);
  nodes.erase(2);
  commit_entries(3);
  EXPECT_TRUE(read_to_end(stream, 100 * kMillisecond));
}

}  // namespace
}  // namespace flatlog
