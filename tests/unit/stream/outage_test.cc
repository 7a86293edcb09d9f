#include "stream/outage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"

namespace flatlog {
namespace {

using enum OutageDecision::Action;

// Node 1, which follows a leader, has recycled the entries below 500. Each test describes node 2.
struct OutageTest : ::testing::Test {
  static constexpr Index kRestoredIndex = 1'000'000;

  OutageTest() {
    record_failure(1, DisconnectReason::kNotRetained, 0);
    states[1].answers.has_recycled_entry = true;
  }

  void record_failure(ReplicaId id, DisconnectReason reason, Nanoseconds time_ns) {
    states[id].answers = {.attempt_time_ns = time_ns, .failure = Disconnect{id, reason}};
  }

  OutageDecision classify_at(Nanoseconds now_ns, ReaderRole role = ReaderRole::kSubscriber) const {
    return classify_outage(states, outage, {role, 10 * kSecond, 5 * kSecond}, 2, kRestoredIndex, now_ns);
  }

  SourceStates states;
  Outage outage{.start_time_ns = 0, .pass_count = 3, .membership = Membership(), .first_available_index = 500};
};

TEST_F(OutageTest, OnlyAFailureAfterTheWaitEndsIt) {
  record_failure(2, DisconnectReason::kUnreachable, kSecond);
  states[2].wait_start_time_ns = 0;
  EXPECT_EQ(classify_at(60 * kSecond).action, kRetry);
  EXPECT_EQ(classify_at(kSecond, ReaderRole::kFollower).action, kReportGap);
  record_failure(2, DisconnectReason::kUnreachable, 5 * kSecond);
  EXPECT_EQ(classify_at(5 * kSecond).action, kReportGap);
  EXPECT_THAT(classify_at(5 * kSecond).awaited_ids, testing::ElementsAre(2));
}

TEST_F(OutageTest, FullNodeIsAwaitedUnlessTheRoleSkipsIt) {
  record_failure(2, DisconnectReason::kTooManySubscribers, 9 * kSecond);
  states[2].wait_start_time_ns = 0;
  EXPECT_EQ(classify_at(9 * kSecond).action, kRetry);
  EXPECT_EQ(classify_at(10 * kSecond).action, kReportUnavailable);
  EXPECT_EQ(classify_at(9 * kSecond, ReaderRole::kSkippingSubscriber).action, kReportGap);
}

TEST_F(OutageTest, ReplicaIsAwaitedWithoutALimitWhileNoNodeFollowsALeader) {
  record_failure(2, DisconnectReason::kUnreachable, 60 * kSecond);
  states[2].wait_start_time_ns = 0;
  outage.membership.reset();
  EXPECT_EQ(classify_at(60 * kSecond).action, kReportUnavailable);
  states[2].is_observer = true;
  EXPECT_EQ(classify_at(60 * kSecond).action, kReportGap);
}

TEST_F(OutageTest, ConflictTakesPrecedenceOverAGapAndARestore) {
  outage.first_available_index = kRestoredIndex;
  EXPECT_EQ(classify_at(0).action, kContinueAfterRestore);
  EXPECT_EQ(classify_at(0, ReaderRole::kTool).action, kReportGap);
  outage.conflict_count = 1;
  EXPECT_EQ(classify_at(0).action, kReportConflict);
  outage.pass_count = 2;
  EXPECT_EQ(classify_at(0).action, kRetry);
  EXPECT_EQ(classify_at(0).first_available_index, std::nullopt);
}

}  // namespace
}  // namespace flatlog
