// Anchors in frames that wait for their recipient.
#include "raft_fixture.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kOffsetNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kPauseNs = 8 * kSecond;

class ClockDelayTest : public RaftTest {
 protected:
  // Returns the anchor that a replica with the true log time would send now.
  ClockAnchor export_true_anchor() {
    const Nanoseconds log_time_ns = get_monotonic_ns() + kOffsetNs;
    return {ClockSource::kLeader, 1, log_time_ns, log_time_ns};
  }

  ClockNotice make_notice() {
    return {make_header(2, PeerMessageType::kClockNotice, 1), export_true_anchor(), kOffsetNs};
  }

  Nanoseconds get_error_ns() { return std::abs(get_raft().get_log_clock().get_anchor().offset_ns - kOffsetNs); }

  void start_candidacy() {
    const EntryId last_id = get_log().get_last_id();
    send_entries(2, 1, {.previous_id = last_id},
                 {create_entry(last_id, 1, {.timestamp_ns = kOffsetNs, .type = EntryType::kNoOp})});
    wait_for_pre_vote();
    grant_votes({2});
    ASSERT_EQ(get_role(), Role::kCandidate);
  }

  // As version 0.2 sends it.
  void deliver_without_bound(const ClockNotice& notice) {
    deliver_frame(2, view_bytes(notice).first(offsetof(ClockNotice, max_offset_ns)));
  }

  void deliver_vote_after_pause() {
    start_candidacy();
    VoteResponse vote = make_vote_response(2);
    vote.clock_anchor = export_true_anchor();
    pause_replica(kPauseNs);
    deliver_frame(2, view_bytes(vote));
  }
};

TEST_F(ClockDelayTest, NoticeThatArrivesDuringAStalledCycleIsNotAhead) {
  start_replica();
  pause_replica(kPauseNs);
  ASSERT_EQ(get_raft().handle_frame(2, view_bytes(make_notice())), InputStatus::kDone);
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, PausedCandidateCorrectsAVoteByItsOwnAnchor) {
  start_replica();
  deliver_frame(2, view_bytes(make_notice()));
  deliver_vote_after_pause();
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_LT(get_error_ns(), kMillisecond);
}

TEST_F(ClockDelayTest, PausedCandidateWithoutAnAnchorIgnoresTheVote) {
  start_replica();
  deliver_vote_after_pause();
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(ClockDelayTest, DelayedNoticeOfVersion02IsCorrectedByThePreviousOne) {
  start_replica({.peer_feature_level = 1});
  deliver_without_bound(make_notice());
  pause_replica(kElectionTimeoutNs);
  const ClockNotice notice = make_notice();
  pause_replica(kPauseNs);
  deliver_without_bound(notice);
  EXPECT_LT(get_error_ns(), kMillisecond);
}

TEST_F(ClockDelayTest, NoticeOfVersion02LowersTheOffsetIfASlowdownIsPossible) {
  constexpr Nanoseconds kLostNs = 50 * kMillisecond;
  for (const auto& [interval_ns, slowdown_ns] : {std::pair(kElectionTimeoutNs, kSecond), {kPauseNs, 0}}) {
    start_replica({.peer_feature_level = 1});
    deliver_without_bound(make_notice());
    pause_replica(interval_ns);
    ClockNotice notice = make_notice();
    notice.anchor.slowdown_ns = slowdown_ns;
    pause_replica(kLostNs);
    deliver_without_bound(notice);
    EXPECT_EQ(get_error_ns(), kLostNs);
  }
}

TEST_F(ClockDelayTest, NoticeOfVersion02ReplacesTheAnchorOfAnEarlierProcess) {
  start_replica({.peer_feature_level = 1});
  get_raft().restore_clock_anchor(import_anchor(export_true_anchor(), get_monotonic_ns() - kPauseNs));
  pause_replica(kElectionTimeoutNs);
  deliver_without_bound(make_notice());
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, LateAnchorOfAVersion02VoterIsCorrectedByThePreviousOne) {
  start_replica({.peer_feature_level = 1});
  deliver_frame(2, view_bytes(make_notice()));
  pause_replica(kElectionTimeoutNs);
  const ClockAnchor late_anchor = export_true_anchor();
  pause_replica(kPauseNs);
  start_candidacy();
  VoteResponse vote = make_vote_response(2);
  vote.clock_anchor = late_anchor;
  deliver_frame(2, view_bytes(vote));
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_LT(get_error_ns(), kMillisecond);
}

TEST_F(ClockDelayTest, VoteTakesPrecedenceOverTheLateAnchorOfAVersion02Candidate) {
  start_replica({.peer_feature_level = 1});
  deliver_frame(2, view_bytes(make_notice()));
  pause_replica(kElectionTimeoutNs);
  const ClockAnchor late_anchor = export_true_anchor();
  pause_replica(kPauseNs);
  ASSERT_TRUE(request_vote(3, 2, get_log().get_last_id()));
  const VoteResponse vote = get_vote_response(3);
  EXPECT_EQ(select_later_anchor(late_anchor, vote.clock_anchor).offset_ns, export_true_anchor().offset_ns);
}

}  // namespace
}  // namespace flatlog
