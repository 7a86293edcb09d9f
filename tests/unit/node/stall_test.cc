#include <gmock/gmock.h>

#include <memory>

#include "node/stalls/stall_attribution.h"
#include "node/stalls/stall_log.h"
#include "node/stalls/traffic_gap_detector.h"

namespace flatlog {
namespace {

using State = VoterEvidence::State;
using testing::ElementsAre;

constexpr Nanoseconds kLatencyNs = 40 * kMillisecond;

Stall attribute_to_voters(std::initializer_list<VoterEvidence> voters, Nanoseconds max_sleep_ns = 0) {
  StallEvidence evidence{.leader_id = 1, .latency_ns = kLatencyNs, .max_sleep_ns = max_sleep_ns};
  std::ranges::copy(voters, evidence.voters.begin());
  Stall stall;
  attribute_stall(evidence, stall);
  return stall;
}

TEST(StallAttributionTest, VotersOfAnEarlierVersionAreNeitherBlamedNorCleared) {
  const VoterEvidence leader{1, State::kReported};
  const VoterEvidence paused{2, State::kReported, {.pause_ns = kLatencyNs}};
  EXPECT_EQ(attribute_to_voters({leader, {2, State::kUnsupported}, {3, State::kUnsupported}}).cause,
            StallCause::kUnknown);
  EXPECT_EQ(attribute_to_voters({leader, paused, {3, State::kUnsupported}}).cause, StallCause::kUnknown);
  EXPECT_EQ(attribute_to_voters({leader, paused, {3, State::kSilent}}).cause, StallCause::kFollowerPause);
  EXPECT_EQ(attribute_to_voters({leader, {2, State::kReported}, {3, State::kUnsupported}}).cause,
            StallCause::kPeerNetwork);
}

TEST(StallAttributionTest, NetworkIsNotBlamedForWhatALateWakeUpCouldExplain) {
  EXPECT_EQ(attribute_to_voters({{1, State::kReported}, {2, State::kReported}}, kLatencyNs / 2).cause,
            StallCause::kUnknown);
  EXPECT_EQ(attribute_to_voters({{1, State::kReported}}).cause, StallCause::kUnknown) << "a sole voter sends nothing";
}

TEST(StallAttributionTest, ApplyBacklogMustExplainHalfOfTheLatency) {
  StallEvidence evidence{.leader_id = 3, .latency_ns = kLatencyNs, .apply_backlog_ns = kLatencyNs / 2 - 1};
  EXPECT_FALSE(is_explained_without_voters(evidence));
  ++evidence.apply_backlog_ns;
  Stall stall;
  attribute_stall(evidence, stall);
  EXPECT_EQ(stall.cause, StallCause::kApplyBacklog);
  EXPECT_THAT(stall.get_replica_ids(), ElementsAre(3));
}

TEST(StallLogTest, KeepsTheLongestStallOfEachCauseInASecondAndCountsAll) {
  const auto log = std::make_unique<StallLog>();
  log->add_stall({.wall_time_ns = kSecond, .duration_ns = 2 * kMillisecond, .cause = StallCause::kDisk});
  log->add_stall({.wall_time_ns = kSecond + 1, .duration_ns = kMillisecond, .cause = StallCause::kLeaderPause});
  log->add_stall({.wall_time_ns = kSecond + 2, .duration_ns = 7 * kMillisecond, .cause = StallCause::kDisk});
  log->add_stall({.wall_time_ns = kSecond + 3, .duration_ns = 3 * kMillisecond, .cause = StallCause::kDisk});
  log->add_stall({.wall_time_ns = 2 * kSecond, .duration_ns = kMillisecond, .cause = StallCause::kDisk});
  std::array<Stall, 8> buffer;
  const std::span<const Stall> stalls = log->copy_stalls(UINT64_MAX, buffer);
  ASSERT_EQ(stalls.size(), 3);
  EXPECT_EQ(stalls[1].cause, StallCause::kLeaderPause);
  EXPECT_EQ(stalls[2].wall_time_ns, kSecond + 2);
  EXPECT_EQ(stalls[2].stall_count, 3);
  const StallLog::CauseCounters& counters = log->get_counters()[static_cast<std::size_t>(StallCause::kDisk)];
  EXPECT_EQ(counters.stall_counts[0].get(), 4);
  EXPECT_EQ(counters.stall_counts[1].get(), 1);
  EXPECT_EQ(counters.duration_ns.get(), 13 * kMillisecond);
}

TEST(StallLogTest, PagesEndAtTheOldestStallThatIsKept) {
  const auto log = std::make_unique<StallLog>();
  for (Nanoseconds second = 1; second <= 600; ++second) log->add_stall({.wall_time_ns = second * kSecond});
  std::array<Stall, 8> buffer;
  EXPECT_EQ(log->copy_stalls(UINT64_MAX, buffer).front().number, 600);
  EXPECT_EQ(log->copy_stalls(600 - StallLog::kCapacity + 3, buffer).size(), 3);
  EXPECT_TRUE(log->copy_stalls(0, buffer).empty());
}

class TrafficGapTest : public testing::Test {
 protected:
  // Commits `burst_size` commands at the end of each interval.
  void run_traffic(Nanoseconds duration_ns, Nanoseconds interval_ns, std::uint64_t burst_size = 1) {
    for (const Nanoseconds end_ns = now_ns + duration_ns; now_ns < end_ns;) {
      now_ns += interval_ns;
      counts.commit_count += burst_size;
      detector.record_counts(now_ns, counts, counts.commit_count + 1);
      if (const auto gap = detector.take_gap(now_ns, counts)) gaps_ns.push_back(gap->period.get_duration_ns());
    }
  }

  TrafficGapDetector detector{kMillisecond};
  TrafficGapDetector::Counts counts;
  Nanoseconds now_ns = kSecond;
  std::vector<Nanoseconds> gaps_ns;
};

TEST_F(TrafficGapTest, GapIsAStallOnlyIfTheClientsCatchUp) {
  run_traffic(2 * kSecond, 100 * kMicrosecond);
  run_traffic(20 * kMillisecond, 20 * kMillisecond);
  run_traffic(3 * kSecond, 100 * kMicrosecond);
  run_traffic(30 * kMillisecond, 30 * kMillisecond, 300);
  run_traffic(kSecond, 100 * kMicrosecond);
  EXPECT_THAT(gaps_ns, ElementsAre(30 * kMillisecond));
}

TEST_F(TrafficGapTest, RegularBurstsAreNoStall) {
  run_traffic(5 * kSecond, 50 * kMillisecond, 1000);
  EXPECT_THAT(gaps_ns, ElementsAre());
}

}  // namespace
}  // namespace flatlog
