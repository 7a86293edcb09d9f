#include "raft_fixture.h"

namespace flatlog {
namespace {

// Replica 5 leads.
class SilenceTimeoutTest : public RaftTest {
 protected:
  void SetUp() override { start_replica({.voter_count = 5}); }

  void receive_heartbeats(Nanoseconds duration_ns, Nanoseconds gap_ns = kHeartbeatIntervalNs) {
    for (Nanoseconds elapsed_ns = 0; elapsed_ns < duration_ns; elapsed_ns += gap_ns) {
      advance_time(gap_ns);
      send_entries(5, 1, {.previous_id = get_log().get_last_id()});
    }
  }

  // Returns the time from the last heartbeat to the pre-vote.
  Nanoseconds measure_timeout_ns() {
    const Nanoseconds start_ns = get_raft().get_running_time_ns();
    wait_for_pre_vote();
    return get_raft().get_running_time_ns() - start_ns;
  }
};

TEST_F(SilenceTimeoutTest, IsTheElectionTimeoutAtFirst) {
  receive_heartbeats(kSecond / 2);
  EXPECT_GE(measure_timeout_ns(), kElectionTimeoutNs);
}

TEST_F(SilenceTimeoutTest, ShrinksAfterRegularHeartbeatsButStillCoversA40MsPause) {
  receive_heartbeats(2 * kSecond);
  EXPECT_EQ(measure_timeout_ns(), 56 * kMillisecond);
}

TEST_F(SilenceTimeoutTest, AllowsForAHeartbeatIntervalOnlyWhileRequestsAreThatFarApart) {
  receive_heartbeats(2 * kSecond);
  receive_heartbeats(50 * kMillisecond, kMillisecond);
  EXPECT_EQ(measure_timeout_ns(), 52 * kMillisecond);
}

TEST_F(SilenceTimeoutTest, FollowersStartInTheOrderOfTheirIds) {
  start_replica({.voter_count = 5, .id = 3});
  receive_heartbeats(2 * kSecond);
  EXPECT_EQ(measure_timeout_ns(), 63 * kMillisecond);
}

TEST_F(SilenceTimeoutTest, AlsoEndsTheRefusalOfPreVotes) {
  start_replica({.voter_count = 5, .id = 4});
  receive_heartbeats(2 * kSecond);
  advance_time(54 * kMillisecond);
  EXPECT_FALSE(request_pre_vote(1, 2, get_log().get_last_id()));
  advance_time(kMillisecond);
  EXPECT_TRUE(request_pre_vote(1, 2, get_log().get_last_id()));
}

TEST_F(SilenceTimeoutTest, FollowerWithALaterLogDoesNotWaitForItsTurn) {
  start_replica({.voter_count = 5, .id = 4});
  receive_heartbeats(kSecond / 2);
  get_raft().handle_peer_exit(5);
  EXPECT_FALSE(request_pre_vote(1, 2, {}));
  EXPECT_EQ(measure_timeout_ns(), kMillisecond);
}

TEST_F(SilenceTimeoutTest, LongGapRestoresTheElectionTimeoutForHalfAMinute) {
  receive_heartbeats(2 * kSecond);
  receive_heartbeats(1, 40 * kMillisecond);
  receive_heartbeats(30 * kSecond);
  EXPECT_GE(measure_timeout_ns(), kElectionTimeoutNs);
}

TEST_F(SilenceTimeoutTest, LongGapIsForgottenAfterAMinute) {
  receive_heartbeats(1, 40 * kMillisecond);
  receive_heartbeats(1, 40 * kMillisecond);
  receive_heartbeats(61 * kSecond);
  EXPECT_LT(measure_timeout_ns(), kElectionTimeoutNs);
}

TEST_F(SilenceTimeoutTest, OwnPauseCountsAsAGap) {
  receive_heartbeats(2 * kSecond);
  pause_replica(40 * kMillisecond);
  receive_heartbeats(kSecond);
  EXPECT_GE(measure_timeout_ns(), kElectionTimeoutNs);
}

}  // namespace
}  // namespace flatlog
