// How anchors and lags carry log time into the next term, also if frames wait for their recipient.
#include "raft_fixture.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kOffsetNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kPauseNs = 8 * kSecond;
constexpr Nanoseconds kLagNs = 3000 * kSecond;

class ClockDelayTest : public RaftTest {
 protected:
  ClockDelayTest() {
    omit_clock_notices();
    step_wall_clock(kOffsetNs);
  }

  Nanoseconds get_true_time_ns() { return get_monotonic_ns() + kOffsetNs; }

  // Returns the anchor that a replica with the true log time plus `lead_ns` would send now.
  ClockAnchor export_true_anchor(Term term = 1, Nanoseconds lead_ns = 0) {
    return {ClockSource::kLeader, term, get_true_time_ns() + lead_ns, get_true_time_ns() + lead_ns};
  }

  ClockNotice make_notice(Term term = 1, Nanoseconds lead_ns = 0, Nanoseconds max_offset_ns = kUnboundedOffsetNs) {
    return {make_header(2, PeerMessageType::kClockNotice, term), make_legacy_anchor(export_true_anchor(term, lead_ns)),
            max_offset_ns};
  }

  void deliver_notice(const ClockNotice& notice) { deliver_frame(2, view_bytes(notice)); }

  Nanoseconds get_error_ns() {
    const Nanoseconds time_ns = get_raft().is_leader()
                                    ? get_raft().get_log_time_ns()
                                    : read_anchor_ns(get_raft().get_log_clock().get_anchor(), get_monotonic_ns());
    return time_ns - get_true_time_ns();
  }

  void receive_entry(Term term, bool is_committed = true, Nanoseconds lead_ns = 0) {
    const EntryId last_id = get_log().get_last_id();
    send_entries(
        2, term, {.previous_id = last_id, .commit_index = is_committed ? last_id.index + 1 : 0},
        {create_entry(last_id, term, {.timestamp_ns = get_true_time_ns() + lead_ns, .type = EntryType::kNoOp})});
    sync_log();
  }

  void start_candidacy(TestIds ids = {2}) {
    wait_for_pre_vote();
    grant_votes(ids);
    ASSERT_EQ(get_role(), Role::kCandidate);
  }

  VoteResponse make_vote(const ClockAnchor& anchor = {}, Nanoseconds lag_ns = 0, ReplicaId id = 2) {
    VoteResponse vote = make_vote_response(id);
    vote.wall_time_ns = get_true_time_ns() + lag_ns;
    vote.clock_anchors.latest = anchor;
    vote.clock_lag_ns = lag_ns;
    vote.last_term = get_log().get_last_id().term;
    return vote;
  }

  void win_election(const VoteResponse& vote) {
    deliver_frame(2, view_bytes(vote));
    ASSERT_EQ(get_role(), Role::kLeader);
  }

  void deliver_vote_after_pause() {
    receive_entry(1);
    start_candidacy();
    const VoteResponse vote = make_vote(export_true_anchor());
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

TEST_F(ClockDelayTest, DelayedNoticeIsCorrectedByThePreviousOne) {
  start_replica();
  deliver_notice(make_notice());
  pause_replica(kElectionTimeoutNs);
  const ClockNotice notice = make_notice(1, 0, kOffsetNs);
  pause_replica(kPauseNs);
  deliver_notice(notice);
  EXPECT_EQ(get_error_ns(), -kElectionTimeoutNs / 1000);
}

TEST_F(ClockDelayTest, BoundOfANoticeLowersAnAnchorThatIsAhead) {
  for (const std::uint8_t feature_level : {kMinPeerFeatureLevel, kFeatureLevel}) {
    start_replica({.peer_feature_level = feature_level});
    deliver_notice(make_notice(1, kSecond));
    pause_replica(kPauseNs);
    deliver_notice(make_notice(1, 0, kOffsetNs));
    EXPECT_EQ(get_error_ns(), 0);
  }
}

TEST_F(ClockDelayTest, PausedCandidateCorrectsAVoteByItsOwnAnchor) {
  start_replica();
  deliver_notice(make_notice());
  deliver_vote_after_pause();
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_NEAR(get_error_ns(), 0, kMillisecond);
}

TEST_F(ClockDelayTest, PausedCandidateWithoutAnAnchorIgnoresTheVote) {
  start_replica();
  deliver_vote_after_pause();
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(ClockDelayTest, NoticeThatAPartitionDelayedDoesNotReplaceTheCommittedAnchor) {
  start_replica();
  deliver_notice(make_notice());
  receive_entry(1);
  deliver_notice(make_notice(2, -kPauseNs));
  receive_entry(2, /*is_committed=*/false, -kPauseNs);
  EXPECT_EQ(get_error_ns(), 0);
  start_candidacy();
  win_election(make_vote(export_true_anchor(2, -kPauseNs)));
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, AnchorOfAnEarlierTermDoesNotRegainTheTimeThatAnElectionLost) {
  start_replica();
  deliver_notice(make_notice(1, kSecond));
  pause_replica(kPauseNs);
  deliver_notice(make_notice(2, 0, kOffsetNs + (2 * kSecond)));
  receive_entry(2);
  EXPECT_EQ(get_error_ns(), 0);
  start_candidacy();
  win_election(make_vote(export_true_anchor(1, kSecond)));
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, AnchorOfATermThatTheLogLacksIsIgnored) {
  start_replica();
  deliver_notice(make_notice());
  receive_entry(1);
  ASSERT_TRUE(request_vote(3, 2, get_log().get_last_id(), CandidacyCause::kTransfer));
  start_candidacy();
  win_election(make_vote(export_true_anchor(2, kSecond)));
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, PausedCandidateThatMissedASlowdownDoesNotUndoIt) {
  for (const Nanoseconds slowdown_ns : {2 * kPauseNs, kPauseNs / 2}) {
    start_replica();
    deliver_notice(make_notice(1, slowdown_ns));
    pause_replica(2 * slowdown_ns);
    deliver_notice(make_notice(2));
    receive_entry(2);
    start_candidacy();
    pause_replica(kPauseNs);
    win_election(make_vote(export_true_anchor(2)));
    EXPECT_EQ(get_error_ns(), 0);
  }
}

TEST_F(ClockDelayTest, CandidateThatMissedASlowdownOfVersion03DoesNotUndoIt) {
  start_replica({.peer_feature_level = kMinPeerFeatureLevel});
  deliver_notice(make_notice(1, 2 * kPauseNs));
  pause_replica(4 * kPauseNs);
  receive_entry(1);
  start_candidacy();
  pause_replica(kPauseNs);
  VoteResponse vote = make_vote();
  vote.clock_anchors.previous = make_legacy_anchor(export_true_anchor());
  deliver_frame(2, view_bytes(vote).first(offsetof(VoteResponse, clock_anchors) + sizeof(ClockAnchor)));
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, OnlyAnchorDoesNotUndoASlowdownOfVersion03ThatItMissed) {
  // Log time gains kPauseNs between the anchor and the last entry, in which it can lose up to kPauseNs.
  for (const Nanoseconds slowdown_ns : {kPauseNs, kPauseNs / 2, Nanoseconds{0}}) {
    start_replica({.peer_feature_level = kMinPeerFeatureLevel});
    deliver_notice(make_notice(1, slowdown_ns));
    pause_replica(kPauseNs + slowdown_ns);
    receive_entry(1);
    pause_replica(2 * kPauseNs);
    start_candidacy();
    win_election(make_vote());
    EXPECT_EQ(get_error_ns(), slowdown_ns - kPauseNs - (kPauseNs / 1000));
  }
}

TEST_F(ClockDelayTest, AnchorOfVersion03AfterTheLastEntryLosesNoTime) {
  start_replica({.peer_feature_level = kMinPeerFeatureLevel});
  receive_entry(1);
  pause_replica(kPauseNs);
  deliver_notice(make_notice());
  pause_replica(kPauseNs);
  start_candidacy();
  win_election(make_vote());
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, VoteForACandidateOfVersion03StartsWithTheCommittedAnchor) {
  start_replica();
  const ClockNotice notice = make_notice();
  deliver_notice(notice);
  pause_replica(kPauseNs);
  get_peer(3).feature_level = kMinPeerFeatureLevel;
  ASSERT_TRUE(request_vote(3, 2, get_log().get_last_id()));
  const ClockAnchor anchor = get_vote_response(3).clock_anchors.previous;
  EXPECT_EQ(anchor.source, ClockSource::kLegacyLeader);
  EXPECT_EQ(anchor.origin_time_ns, notice.anchor.origin_time_ns);
  EXPECT_EQ(anchor.offset_ns, get_true_time_ns());
}

TEST_F(ClockDelayTest, LateAnchorOnASlowLinkLosesToAnEarlierExactOne) {
  start_replica();
  ClockAnchor exact_anchor = export_true_anchor();
  const Nanoseconds start_ns = get_monotonic_ns();
  for (int count = 0; count < 2; ++count) {
    const ClockNotice notice = make_notice();
    pause_replica(2 * kElectionTimeoutNs);
    deliver_notice(notice);
  }
  receive_entry(1, /*is_committed=*/true, -2 * kElectionTimeoutNs);
  ASSERT_EQ(get_error_ns(), -2 * kElectionTimeoutNs);
  start_candidacy();
  exact_anchor.offset_ns += get_monotonic_ns() - start_ns;
  win_election(make_vote(exact_anchor));
  EXPECT_NEAR(get_error_ns(), 0, kMillisecond);
}

TEST_F(ClockDelayTest, OldAnchorDoesNotUndoTheDriftOfTheLeader) {
  start_replica();
  deliver_notice(make_notice(1, 900 * kMillisecond));
  pause_replica(1000 * kSecond);
  receive_entry(1);
  start_candidacy();
  win_election(make_vote());
  EXPECT_LE(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, WithoutARebootOrACurrentAnchorLogTimeContinuesFromTheLastEntry) {
  start_replica();
  deliver_notice(make_notice(1, kPauseNs));
  receive_entry(2);
  start_candidacy();
  const Nanoseconds last_timestamp_ns = get_log().get_last_timestamp_ns();
  win_election(make_vote(export_true_anchor(1, kPauseNs)));
  EXPECT_EQ(get_raft().get_log_time_ns(), last_timestamp_ns);
}

TEST_F(ClockDelayTest, OutdatedAnchorLimitsTheStepOfAnOutage) {
  start_replica();
  receive_entry(2);
  step_wall_clock(kLagNs);
  start_candidacy();
  VoteResponse vote = make_vote(export_true_anchor(1, kPauseNs));
  vote.wall_time_ns += kLagNs;
  win_election(vote);
  EXPECT_EQ(get_error_ns(), kPauseNs);
}

TEST_F(ClockDelayTest, UncommittedStepCountsTowardTheLimitOfItsOutage) {
  start_replica();
  receive_entry(1);
  const Nanoseconds outage_start_ns = get_log().get_last_timestamp_ns();
  receive_entry(2, /*is_committed=*/false, kMaxOutageStepNs / 2);
  step_wall_clock(kLagNs);
  start_candidacy();
  VoteResponse vote = make_vote();
  vote.wall_time_ns += kLagNs;
  win_election(vote);
  EXPECT_EQ(get_raft().get_log_time_ns(), outage_start_ns + kMaxOutageStepNs);
}

TEST_F(ClockDelayTest, LagOfOneVoterCorrectsTheOutage) {
  start_replica();
  receive_entry(1);
  pause_replica(kPauseNs);
  step_wall_clock(kLagNs);
  start_candidacy();
  win_election(make_vote({}, kLagNs));
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, VotersThatMissedTheLastCommittedTermDoNotDecideTheOutage) {
  start_replica({.recovery_state = RecoveryState::kUnverified});
  step_wall_clock(kLagNs);
  deliver_notice(make_notice(2));
  receive_entry(2);
  get_raft().restore_clock_anchors({});
  wait_for_pre_vote();
  while (get_role() == Role::kPreCandidate) {
    advance_time(kMillisecond);
    for (ReplicaId id = 2; id <= 3 && get_role() == Role::kPreCandidate; ++id) grant_votes({id});
  }
  for (const ReplicaId id : {2, 3}) {
    VoteResponse vote = make_vote({}, 0, id);
    vote.wall_time_ns += kLagNs;
    vote.last_term = 1;
    deliver_frame(id, view_bytes(vote));
  }
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_EQ(get_error_ns(), 0);
}

TEST_F(ClockDelayTest, FollowerAcknowledgesEntriesOnlyWithTheAnchorOfTheirTerm) {
  start_replica();
  receive_entry(2);
  EXPECT_EQ(get_append_response(2).match_index, 0);
  deliver_notice(make_notice(2));
  EXPECT_EQ(get_append_response(2).match_index, get_log().get_last_index());
}

TEST_F(ClockDelayTest, FollowerAcknowledgesEntriesOnlyWithTheSavedLagOfTheirTerm) {
  start_replica();
  step_wall_clock(kLagNs);
  suspend_saves(true);
  deliver_notice(make_notice());
  receive_entry(1);
  EXPECT_EQ(get_append_response(2).match_index, 0);
  suspend_saves(false);
  run_cycle();
  EXPECT_EQ(get_raft().get_saved_state().clock_lag_ns, kLagNs);
  EXPECT_EQ(get_append_response(2).match_index, get_log().get_last_index());

  // A later step of the wall clock delays no commit.
  suspend_saves(true);
  step_wall_clock(kLagNs);
  deliver_notice(make_notice());
  receive_entry(1);
  EXPECT_EQ(get_raft().get_vote_state().clock_lag_ns, 2 * kLagNs);
  EXPECT_EQ(get_append_response(2).match_index, get_log().get_last_index());
}

TEST_F(ClockDelayTest, ReportOfARestartedFollowerGetsANoticeAtOnce) {
  start_serving_leader();
  const auto is_notice_sent = [&](Term clock_term) {
    forget_sent_frames();
    const SettingsReport report{.header = make_header(2, PeerMessageType::kSettingsReport, get_term()),
                                .member = {.clock_term = clock_term}};
    deliver_frame(2, view_bytes(report));
    return has_sent(2, PeerMessageType::kClockNotice);
  };
  EXPECT_FALSE(is_notice_sent(get_term()));
  EXPECT_TRUE(is_notice_sent(0));
  get_peer(2).feature_level = kMinPeerFeatureLevel;
  EXPECT_FALSE(is_notice_sent(0));
}

TEST_F(ClockDelayTest, LeaderCommitsOnlyWithItsSavedLag) {
  start_replica();
  receive_entry(1);
  step_wall_clock(kLagNs);
  start_candidacy();
  suspend_saves(true);
  win_election(make_vote(export_true_anchor()));
  sync_log();
  acknowledge_log({2});
  EXPECT_FALSE(get_raft().can_serve());
  suspend_saves(false);
  run_cycle();
  EXPECT_TRUE(get_raft().can_serve());
}

TEST_F(ClockDelayTest, CandidacyForASlowdownMayFollowAnIncarnationRecordOfItsCycle) {
  start_serving_leader();
  for (const ReplicaId id : {2, 3}) {
    const SettingsReport report{.header = make_header(id, PeerMessageType::kSettingsReport, get_term()),
                                .member = {.wall_time_ns = get_raft().get_log_time_ns() - kSecond}};
    deliver_frame(id, view_bytes(report));
  }
  const Index record_index = get_log().get_last_record_index();
  ASSERT_EQ(get_raft().adopt_wall_clocks(/*is_cancellation=*/false), Reason::kChangeInProgress);
  pause_replica(kHeartbeatIntervalNs);
  run_cycle();
  ASSERT_GT(get_log().get_last_record_index(), record_index);
  ASSERT_EQ(get_role(), Role::kCandidate);
  grant_votes({2});
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_NEAR(get_raft().get_log_clock().get_anchors().latest.slowdown_ns, kSecond, kMillisecond);
}

TEST_F(ClockDelayTest, OnlyACommittedTermLowersTheLag) {
  start_replica();
  deliver_notice(make_notice(1, -kLagNs));
  receive_entry(1, /*is_committed=*/true, -kLagNs);
  deliver_notice(make_notice(2));
  EXPECT_EQ(get_raft().get_saved_state().clock_lag_ns, kLagNs);
  receive_entry(2);
  deliver_notice(make_notice(2));
  EXPECT_EQ(get_raft().get_saved_state().clock_lag_ns, 0);
}

}  // namespace
}  // namespace flatlog
