// Anchors in frames that wait for their recipient.
#include "../../support/known_issue.h"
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

  ClockNotice make_notice_of_term_2(Nanoseconds max_offset_ns) {
    ClockNotice notice{make_header(2, PeerMessageType::kClockNotice, 2), export_true_anchor(), max_offset_ns};
    notice.anchor.term = 2;
    return notice;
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

  void deliver_vote(const ClockAnchor& anchor) {
    VoteResponse vote = make_vote_response(2);
    vote.clock_anchor = anchor;
    deliver_frame(2, view_bytes(vote));
  }

  // The ballot has an age of kPauseNs when an undelayed vote arrives.
  void elect_after_missed_slowdown(Nanoseconds slowdown_ns) {
    start_replica();
    ClockNotice notice = make_notice();
    notice.anchor.origin_time_ns += slowdown_ns;
    notice.anchor.offset_ns += slowdown_ns;
    deliver_frame(2, view_bytes(notice));
    pause_replica(2 * slowdown_ns);
    start_candidacy();
    pause_replica(kPauseNs);
    deliver_vote(export_true_anchor());
    ASSERT_EQ(get_role(), Role::kLeader);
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

TEST_F(ClockDelayTest, AnchorOfAnEarlierTermCorrectsANoticeThatAPartitionDelayed) {
  start_replica({.peer_feature_level = 2});
  deliver_frame(2, view_bytes(make_notice()));
  deliver_frame(2, view_bytes(make_notice_of_term_2(kUnboundedOffsetNs)));
  const EntryId last_id = get_log().get_last_id();
  send_entries(2, 2, {.previous_id = last_id},
               {create_entry(last_id, 2, {.timestamp_ns = kOffsetNs, .type = EntryType::kNoOp})});
  const ClockNotice first_bounded_notice = make_notice_of_term_2(kOffsetNs);
  wait_for_pre_vote();
  pause_replica(kPauseNs);
  send_entries(2, 2, {.previous_id = get_log().get_last_id()}, {});
  deliver_frame(2, view_bytes(first_bounded_notice));
  EXPECT_EQ(get_raft().get_log_clock().get_anchor().term, 2);
  EXPECT_LT(get_error_ns(), kMillisecond);
}

TEST_F(ClockDelayTest, KnownIssueAnchorOfAnEarlierTermKeepsTheTimeThatAnElectionLost) {
  start_replica();
  ClockNotice notice = make_notice();
  notice.anchor.offset_ns += kSecond;  // The election of term 2 loses this.
  deliver_frame(2, view_bytes(notice));
  pause_replica(kPauseNs);
  deliver_frame(2, view_bytes(make_notice_of_term_2(kOffsetNs + (2 * kSecond))));
  ASSERT_LE(get_error_ns(), kSecond);
  check_known_issue(get_error_ns() == 0, "the next election regains the second in one step");
}

TEST_F(ClockDelayTest, PausedCandidateThatMissedASlowdownDoesNotUndoIt) {
  elect_after_missed_slowdown(2 * kPauseNs);
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, KnownIssueMissedSlowdownWithinTheBallotAgeIsUndone) {
  elect_after_missed_slowdown(kPauseNs / 2);
  check_known_issue(get_error_ns() == 0, "the slowdown is taken for a delay of the vote");
}

TEST_F(ClockDelayTest, KnownIssueLateAnchorOnASlowLinkRanksAsAnExactOne) {
  start_replica();
  for (int count = 0; count < 2; ++count) {
    const ClockNotice notice = make_notice();
    pause_replica(2 * kElectionTimeoutNs);
    deliver_frame(2, view_bytes(notice));
  }
  ASSERT_LE(get_error_ns(), 2 * kElectionTimeoutNs);
  check_known_issue(get_raft().get_log_clock().get_anchor().term == 0, "an election may select the late anchor");
}

TEST_F(ClockDelayTest, SecondNoticeOnASlowLinkGivesTheAnchorItsTerm) {
  start_replica();
  const auto make_slow_notice = [&] {
    pause_replica(kElectionTimeoutNs);
    ClockNotice notice = make_notice();
    notice.max_offset_ns += 2 * kElectionTimeoutNs;
    return notice;
  };
  // These two arrive together, as after a pause.
  for (const ClockNotice& notice : {make_slow_notice(), make_slow_notice()}) deliver_frame(2, view_bytes(notice));
  EXPECT_EQ(get_raft().get_log_clock().get_anchor().term, 0);
  deliver_frame(2, view_bytes(make_slow_notice()));
  EXPECT_EQ(get_raft().get_log_clock().get_anchor().term, 1);
}

}  // namespace
}  // namespace flatlog
