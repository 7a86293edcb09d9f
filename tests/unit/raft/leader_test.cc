#include "../../support/known_issue.h"
#include "raft_fixture.h"

namespace flatlog {
namespace {

using CommitTest = RaftTest;

TEST_F(CommitTest, LeaderCountsItselfOnlyAfterItsSync) {
  start_leader();
  acknowledge_log({2});
  EXPECT_FALSE(get_raft().can_serve());
  sync_log();
  EXPECT_TRUE(get_raft().can_serve());
}

TEST_F(CommitTest, FollowersCommitWithoutTheLeadersDisk) {
  start_leader();
  acknowledge_log({2, 3});
  EXPECT_EQ(get_log().get_commit_index(), get_log().get_last_index());
}

TEST_F(CommitTest, EntryOfAnEarlierTermIsNotCommittedByCounting) {
  start_leader();
  acknowledge_log({2, 3}, 1);
  EXPECT_EQ(get_log().get_commit_index(), 0);
}

TEST_F(CommitTest, LearnerAndUnverifiedVoterDoNotCount) {
  start_serving_leader({.learner_count = 1});
  const Index index = get_raft().append_entry(EntryType::kNoOp);
  sync_log();
  get_peer(2).recovery_state = RecoveryState::kUnverified;
  acknowledge_log({2, 4});
  EXPECT_LT(get_log().get_commit_index(), index);
}

TEST_F(CommitTest, AcknowledgementIsNotUpgradedWhenItsSenderIsVerified) {
  start_leader();
  sync_log();
  get_peer(2).recovery_state = RecoveryState::kUnverified;
  acknowledge_log({2});
  get_peer(2).recovery_state = RecoveryState::kVerified;
  acknowledge_log({2}, 1);
  EXPECT_EQ(get_log().get_commit_index(), 0);
}

TEST_F(CommitTest, NewIncarnationVoidsTheAcknowledgementsOfItsPredecessor) {
  start_leader();
  acknowledge_log({2});
  replace_incarnation(2, 7, RecoveryState::kDamaged);
  acknowledge_log({2}, 0);
  sync_log();
  EXPECT_EQ(get_log().get_commit_index(), 0);
}

TEST_F(CommitTest, AcknowledgementOfAnEarlierTermOrBeyondTheLogIsIgnored) {
  start_leader();
  sync_log();
  AppendResponse response = make_acknowledgement(2);
  response.header.term = 1;
  deliver_frame(2, view_bytes(response));
  acknowledge_log({2}, get_log().get_last_index() + 1);
  EXPECT_EQ(get_log().get_commit_index(), 0);
}

TEST_F(CommitTest, LeaderWithAFullLogAdoptsTheCommitIndexOfAVoter) {
  start_leader({.entry_count = 5});
  AppendResponse response = make_acknowledgement(2);
  response.applied.index = 4;
  deliver_frame(2, view_bytes(response));
  ASSERT_EQ(get_log().get_commit_index(), 0);
  get_disk().is_log_full = true;
  deliver_frame(2, view_bytes(response));
  EXPECT_EQ(get_log().get_commit_index(), 4);
}

TEST_F(CommitTest, LeaderDoesNotAdoptTheCommitIndexOfALearner) {
  start_serving_leader({.learner_count = 1});
  const Index commit_index = get_log().get_commit_index();
  get_raft().append_entry(EntryType::kNoOp);
  get_peer(4).log_space = LogSpace::kFull;
  AppendResponse response = make_acknowledgement(4);
  response.applied.index = get_log().get_last_index();
  deliver_frame(4, view_bytes(response));
  EXPECT_EQ(get_log().get_commit_index(), commit_index);
}

using ReplicationTest = RaftTest;

TEST_F(ReplicationTest, RejectionRewindsOncePerStream) {
  start_leader({.entry_count = 5});
  AppendResponse rejection = make_acknowledgement(2, 3);
  rejection.status = AppendStatus::kMismatch;
  deliver_frame(2, view_bytes(rejection));
  EXPECT_EQ(get_append_request(2).previous_id.index, 3);
  forget_sent_frames();
  deliver_frame(2, view_bytes(rejection));
  EXPECT_FALSE(has_sent(2, PeerMessageType::kAppendRequest));
}

TEST_F(ReplicationTest, FollowerFarBehindIsToldToFetch) {
  start_serving_leader({.entry_count = 2000});
  AppendResponse rejection = make_acknowledgement(2, 0);
  rejection.status = AppendStatus::kMismatch;
  deliver_frame(2, view_bytes(rejection));
  EXPECT_EQ(get_append_request(2).is_fetch_needed, 1);
  acknowledge_log({2});
  advance_time(kHeartbeatIntervalNs);
  EXPECT_EQ(get_append_request(2).is_fetch_needed, 0);
}

// Packet loss can limit the leader's connection to the log's rate, and only a fetch uses several connections.
TEST_F(ReplicationTest, LastingLagBelowTheFetchThresholdStartsAFetch) {
  start_serving_leader({.entry_count = 100});
  AppendResponse rejection = make_acknowledgement(2, 0);
  rejection.status = AppendStatus::kMismatch;
  deliver_frame(2, view_bytes(rejection));
  advance_time(30 * kSecond, [&] {
    acknowledge_log({3});
    deliver_frame(2, view_bytes(make_acknowledgement(2, 1)));
  });
  ASSERT_TRUE(get_raft().is_leader());
  EXPECT_EQ(get_append_request(2).is_fetch_needed, 1);
  advance_time(2 * kHeartbeatIntervalNs, [&] { acknowledge_log({2, 3}); });
  EXPECT_EQ(get_append_request(2).is_fetch_needed, 0);
}

TEST_F(ReplicationTest, UncommittedEntriesFitInTheSmallestRing) {
  start_serving_leader();
  EXPECT_TRUE(get_raft().has_room_for(0, 32 * kKibibyte));
  get_peer(3).ring_size_log2 = 16;
  advance_time(kHeartbeatIntervalNs, [&] { acknowledge_log({3}); });
  EXPECT_FALSE(get_raft().has_room_for(0, 32 * kKibibyte));
}

TEST_F(ReplicationTest, LeaderStepsDownAtAHigherTerm) {
  start_serving_leader();
  AppendResponse response = make_acknowledgement(2);
  response.header.term = 3;
  deliver_frame(2, view_bytes(response));
  EXPECT_FALSE(get_raft().is_leader());
}

TEST_F(ReplicationTest, LeaderStepsDownWithoutResponsesFromAMajority) {
  start_serving_leader({.voter_count = 5});
  advance_time(kSecond, [&] { acknowledge_log({2, 3}); });
  ASSERT_TRUE(get_raft().is_leader());
  advance_time(kElectionTimeoutNs + 2 * kHeartbeatIntervalNs, [&] { acknowledge_log({2}); });
  EXPECT_FALSE(get_raft().is_leader());
}

class ReadTest : public RaftTest {
 protected:
  void request_read() {
    round_ = get_raft().request_read_round();
    run_cycle();
  }
  bool is_read_confirmed() { return get_raft().get_confirmed_read_round() >= round_; }

 private:
  std::uint64_t round_ = 0;
};

TEST_F(ReadTest, NeedsAMajority) {
  start_serving_leader({.voter_count = 5, .learner_count = 1});
  request_read();
  acknowledge_log({2, 6});
  EXPECT_FALSE(is_read_confirmed());
  acknowledge_log({3});
  EXPECT_TRUE(is_read_confirmed());
}

TEST_F(ReadTest, ResponseToAnEarlierRoundConfirmsNothing) {
  start_serving_leader();
  request_read();
  const AppendResponse response = make_acknowledgement(2);
  request_read();
  deliver_frame(2, view_bytes(response));
  EXPECT_FALSE(is_read_confirmed());
}

TEST_F(ReadTest, UnverifiedReplicaConfirmsNothing) {
  start_serving_leader();
  replace_incarnation(2, 7, RecoveryState::kUnverified);
  replace_incarnation(3, 8, RecoveryState::kDamaged);
  request_read();
  acknowledge_log({2, 3});
  EXPECT_FALSE(is_read_confirmed());
}

using ReachabilityTest = RaftTest;

TEST_F(ReachabilityTest, VoterThatCannotCompleteAQuorumDoesNotDelayTheRefusal) {
  for (const RecoveryState state : {RecoveryState::kDamaged, RecoveryState::kUnverified}) {
    for (const bool has_exited : {true, false}) {
      start_serving_leader();
      get_peer(2).recovery_state = state;
      get_peer(2).incarnation_id += 1000;
      advance_time(kElectionTimeoutNs, [&] { acknowledge_log({2, 3}); });
      ASSERT_TRUE(get_raft().can_serve());
      if (has_exited) get_raft().handle_peer_exit(3);
      advance_time(has_exited ? kMillisecond : 62 * kMillisecond, [&] { acknowledge_log({2}); });
      EXPECT_FALSE(get_raft().can_serve()) << get_name(state) << " has_exited=" << has_exited;
      acknowledge_log({3});
      EXPECT_TRUE(get_raft().can_serve());
    }
  }
}

class TransferTest : public RaftTest {
 protected:
  void SetUp() override { start_serving_leader(); }
};

TEST_F(TransferTest, TargetCampaignsOnlyWithTheWholeCommittedLog) {
  get_raft().append_entry(EntryType::kNoOp);
  ASSERT_EQ(get_raft().start_transfer(2), Reason::kNone);
  EXPECT_FALSE(get_raft().can_serve());
  sync_log();
  acknowledge_log({3});
  EXPECT_FALSE(has_sent(2, PeerMessageType::kTimeoutNow));
  acknowledge_log({2});
  EXPECT_TRUE(has_sent(2, PeerMessageType::kTimeoutNow));
}

TEST_F(TransferTest, ServiceResumesAfterOneElectionTimeout) {
  ASSERT_EQ(get_raft().start_transfer(2), Reason::kNone);
  advance_time(kElectionTimeoutNs, [&] { acknowledge_log({3}); });
  EXPECT_TRUE(get_raft().can_serve());
}

TEST_F(TransferTest, SilentOrUnknownTargetIsRefused) {
  advance_time(kElectionTimeoutNs, [&] { acknowledge_log({3}); });
  EXPECT_EQ(get_raft().start_transfer(2), Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(get_raft().start_transfer(4), Reason::kUnknownReplica);
}

TEST_F(TransferTest, LeaderWithAStalledDiskHandsOver) {
  get_raft().append_entry(EntryType::kNoOp);
  get_disk().is_stalled = true;
  advance_time(kHeartbeatIntervalNs, [&] { acknowledge_log({2, 3}); });
  EXPECT_TRUE(get_raft().is_transferring());
}

class ApplyBacklogTest : public RaftTest {
 protected:
  void SetUp() override { start_serving_leader(); }

  // Commits one entry per millisecond. Each replica applies the committed entries after its delay in `delays_ms_`.
  void run_load(Nanoseconds duration_ns) {
    advance_time(duration_ns, [&] {
      if (get_raft().can_serve()) get_raft().append_entry(EntryType::kNoOp);
      if (!max_match_indexes_.contains(1)) sync_log();
      commit_indexes_.push_back(get_log().get_commit_index());
      get_raft().report_applied_results({get_applied_index(1)});
      for (const ReplicaId id : follower_ids_) {
        AppendResponse response = make_acknowledgement(id);
        if (max_match_indexes_.contains(id)) response.match_index = max_match_indexes_[id];
        response.applied.index = get_applied_index(id);
        deliver_frame(id, view_bytes(response));
      }
    });
  }

  Index get_applied_index(ReplicaId id) {
    const std::size_t delay_ms = delays_ms_[id];
    return delay_ms < commit_indexes_.size() ? commit_indexes_[commit_indexes_.size() - 1 - delay_ms] : 0;
  }

  bool is_reported_working(ReplicaId id) {
    const ReplicaStatus status = get_status();
    return is_working_voter(status, status.peers.at(id - 1));
  }

  void start_five_voters() {
    start_serving_leader({.voter_count = 5});
    follower_ids_ = {5, 4, 3, 2};
  }

  // Starts a transfer to replica 3 with pending replies, and runs until the leader's backlog exceeds the timeout.
  void run_slow_leader_transfer(Nanoseconds load_ns = 100 * kMillisecond,
                                Nanoseconds transfer_ns = 450 * kMillisecond) {
    delays_ms_[1] = 5000;
    get_raft().report_awaiting_results(true);
    run_load(load_ns);
    for (const ReplicaId id : unsynced_ids_) max_match_indexes_[id] = get_log().get_last_index();
    run_load(5 * kMillisecond);
    ASSERT_EQ(get_raft().start_transfer(3), Reason::kNone);
    run_load(transfer_ns);
    ASSERT_TRUE(get_raft().is_transferring());
  }

  std::vector<ReplicaId> follower_ids_{3, 2};  // Those that respond.
  std::vector<ReplicaId> unsynced_ids_;        // They do not sync the last entries before the transfer.
  std::map<ReplicaId, Index> max_match_indexes_;
  std::map<ReplicaId, std::size_t> delays_ms_;
  std::vector<Index> commit_indexes_;
};

TEST_F(ApplyBacklogTest, TransferToAFollowerWithABacklogIsRefused) {
  delays_ms_ = {{2, 1000}};
  run_load(kSecond);
  for (int count = 0; count < 300; ++count) {
    run_load(10 * kMillisecond);
    ASSERT_EQ(get_raft().start_transfer(2), Reason::kReplicaNotCaughtUp) << "count=" << count;
  }
  delays_ms_ = {};
  run_load(10 * kMillisecond);
  EXPECT_EQ(get_raft().start_transfer(2), Reason::kNone);
}

TEST_F(ApplyBacklogTest, VoterWithAnUnknownApplyDelayIsNeitherATargetNorWorking) {
  delays_ms_ = {{2, 1000}};
  run_load(2 * kSecond);
  // A message of another incarnation resets the Progress, as a new term does.
  for (const ReplicaId id : {2, 3}) {
    PeerHeader header = make_header(id, PeerMessageType::kTimeoutNow, get_term());
    ++header.incarnation_id;
    deliver_frame(id, view_bytes(header));
  }
  run_load(10 * kMillisecond);
  EXPECT_FALSE(is_reported_working(2));
  EXPECT_TRUE(is_reported_working(3));
  ASSERT_EQ(get_raft().start_transfer(2), Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(get_raft().start_transfer(3), Reason::kNone);
}

TEST_F(ApplyBacklogTest, VoterWithABacklogDoesNotCountAsWorking) {
  delays_ms_ = {{2, 1000}};
  run_load(kSecond);
  for (int count = 0; count < 300; ++count) {
    run_load(10 * kMillisecond);
    EXPECT_FALSE(is_reported_working(2)) << "count=" << count;
    ASSERT_EQ(get_raft().remove_member(3), Reason::kReplicaNotCaughtUp) << "count=" << count;
  }
  EXPECT_EQ(get_raft().remove_member(2), Reason::kNone);
}

TEST_F(ApplyBacklogTest, LearnerIsPromotedOnlyAfterItsBacklogEnds) {
  start_serving_leader({.learner_count = 1});
  follower_ids_ = {4, 3, 2};
  delays_ms_ = {{4, 1000}};
  run_load(2 * kSecond);
  ASSERT_EQ(get_raft().promote_learner(4), Reason::kReplicaNotCaughtUp);
  delays_ms_.clear();
  run_load(10 * kMillisecond);
  EXPECT_EQ(get_raft().promote_learner(4), Reason::kNone);
}

TEST_F(ApplyBacklogTest, VoterCloseToASlowLeaderCountsAsWorking) {
  delays_ms_ = {{1, 400}, {2, 850}, {3, 400}};
  run_load(kSecond);
  for (int count = 0; count < 300; ++count) {
    run_load(10 * kMillisecond);
    ASSERT_TRUE(is_reported_working(2) && is_reported_working(3)) << "count=" << count;
  }
  EXPECT_EQ(get_raft().remove_member(1), Reason::kNone);
}

TEST_F(ApplyBacklogTest, StoppingLeaderPrefersAFollowerWithoutABacklog) {
  delays_ms_ = {{2, 1000}};
  run_load(2 * kSecond);
  get_raft().stop_campaigning();
  run_load(10 * kMillisecond);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kTimeoutNow));
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, LeaderWithABacklogHandsOverWithoutApplyingIt) {
  start_five_voters();
  delays_ms_ = {{1, 1500}, {2, 1000}};
  get_raft().report_awaiting_results(true);
  run_load(450 * kMillisecond);
  ASSERT_FALSE(get_raft().is_transferring());
  run_load(100 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, StoppingLeaderAppliesItsBacklogForOnlyOneDiskStallTimeout) {
  start_five_voters();
  delays_ms_ = {{1, 5000}, {2, 1000}};
  get_raft().report_awaiting_results(true);
  run_load(300 * kMillisecond);
  get_raft().stop_campaigning();
  run_load(150 * kMillisecond);
  ASSERT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
  run_load(100 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, StoppingLeaderRepliesIfTheThirdVoterHasABacklog) {
  delays_ms_ = {{1, 5000}, {2, 1000}};
  get_raft().report_awaiting_results(true);
  run_load(300 * kMillisecond);
  get_raft().stop_campaigning();
  run_load(500 * kMillisecond);
  ASSERT_TRUE(get_raft().is_transferring());
  ASSERT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
  get_raft().report_awaiting_results(false);
  run_load(10 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, LeaderAnswersItsCommandsWhileTheTargetHasABacklogToo) {
  run_load(10 * kMillisecond);  // The leader measures the target's apply delay.
  delays_ms_ = {{1, 1500}, {2, 1500}, {3, 1500}};
  get_raft().report_awaiting_results(true);
  run_load(100 * kMillisecond);
  ASSERT_EQ(get_raft().start_transfer(3), Reason::kNone);
  for (int count = 0; count < 140; ++count) {
    ASSERT_TRUE(get_raft().is_transferring()) << "count=" << count;
    run_load(10 * kMillisecond);
  }
  ASSERT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
  get_raft().report_awaiting_results(false);
  run_load(10 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

// See journal/bugs/consensus/slow-leader-timers-run-slow.md.
TEST_F(ApplyBacklogTest, CommandsLongerThanTwoHeartbeatIntervalsDoNotDelayTheTransfer) {
  constexpr Nanoseconds kApplyDurationNs = 8 * kHeartbeatIntervalNs;
  delays_ms_ = {{1, 5000}};
  const Nanoseconds start_ns = get_monotonic_ns();
  while (!get_raft().is_transferring()) {
    ASSERT_LT(get_monotonic_ns() - start_ns, 10 * kSecond) << "no transfer started";
    // Raft sees an apply only as the gap between two cycles.
    pause_replica(kApplyDurationNs);
    run_load(kMillisecond);
  }
  EXPECT_LT(get_monotonic_ns() - start_ns, kSecond);
}

TEST_F(ApplyBacklogTest, LongCommandsOnAllVotersCauseNoTransfer) {
  delays_ms_ = {{1, 20}, {2, 20}, {3, 20}};  // In iterations of the loop.
  for (int count = 0; count < 200; ++count) {
    pause_replica(8 * kHeartbeatIntervalNs);
    run_load(kMillisecond);
    ASSERT_FALSE(get_raft().is_transferring()) << "count=" << count;
  }
}

TEST_F(ApplyBacklogTest, PauseOfALeaderWithAShortBacklogCausesNoTransfer) {
  delays_ms_ = {{1, 100}};
  run_load(kSecond);
  pause_replica(10 * kSecond);
  run_load(50 * kMillisecond);
  EXPECT_FALSE(get_raft().is_transferring());
}

TEST_F(ApplyBacklogTest, SlowLeaderRepliesIfTheThirdVoterIsStopped) {
  follower_ids_ = {3};
  run_slow_leader_transfer();
  EXPECT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
}

// See journal/bugs/overload/transfer-blocks-replies.md.
TEST_F(ApplyBacklogTest, KnownIssueSlowLeaderThatTheMajorityNeedsRefusesCommands) {
  follower_ids_ = {3};
  delays_ms_[1] = 5000;
  get_raft().report_awaiting_results(true);
  run_load(2 * kSecond);
  ASSERT_TRUE(get_raft().is_leader());
  check_known_issue(get_raft().can_serve() || has_sent(3, PeerMessageType::kTimeoutNow),
                    "the leader neither admits commands nor hands over");
}

TEST_F(ApplyBacklogTest, SlowLeaderRepliesIfTheThirdVoterIsHalfATimeoutBehind) {
  delays_ms_[2] = 300;
  run_slow_leader_transfer(470 * kMillisecond, 200 * kMillisecond);
  EXPECT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SlowLeaderRepliesIfTheThirdVoterHasDiverged) {
  get_peer(2).result_state = ResultState::kDiverged;
  run_slow_leader_transfer();
  EXPECT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SlowLeaderRepliesIfOnlyTheTargetIsHalfATimeoutBehind) {
  start_five_voters();
  delays_ms_[3] = 300;
  run_slow_leader_transfer(470 * kMillisecond, 200 * kMillisecond);
  EXPECT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SlowLeaderWaitsUntilItsLogIsDurableOnTheTarget) {
  unsynced_ids_ = {3};
  run_slow_leader_transfer();
  ASSERT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
  max_match_indexes_.clear();
  run_load(10 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SlowLeaderWaitsUntilItsLogIsCommitted) {
  unsynced_ids_ = {1, 2};
  run_slow_leader_transfer();
  ASSERT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
  max_match_indexes_.clear();
  run_load(10 * kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, TimeoutNowIsRepeatedAfterTheLeadersBacklogEnds) {
  run_slow_leader_transfer();
  delays_ms_.clear();
  run_load(10 * kMillisecond);
  forget_sent_frames();
  advance_time(2 * kHeartbeatIntervalNs);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SlowLeaderAppliesItsBacklogWhileTheTargetDoesNotCampaign) {
  run_slow_leader_transfer(100 * kMillisecond, 2 * kSecond);
  EXPECT_TRUE(get_sent_header(3, PeerMessageType::kTimeoutNow).has_flag(kBacklogFlag));
  get_raft().report_awaiting_results(false);
  run_load(10 * kMillisecond);
  EXPECT_FALSE(get_sent_header(3, PeerMessageType::kTimeoutNow).has_flag(kBacklogFlag));
}

TEST_F(ApplyBacklogTest, TargetOfASlowLeaderCampaignsOnlyIfItReachesAnotherMajority) {
  start_replica();
  const auto deliver_header = [&](ReplicaId id, PeerMessageType type, std::uint16_t flags) {
    PeerHeader header = make_header(id, type, 1);
    header.frame.reserved |= flags;
    deliver_frame(id, view_bytes(header));
  };
  deliver_header(3, PeerMessageType::kCommitNoticeResponse, 0);  // Expires before the transfer.
  advance_time(2 * kElectionTimeoutNs, [&] { send_entries(2, 1, {.previous_id = get_log().get_last_id()}); });
  deliver_header(2, PeerMessageType::kTimeoutNow, kBacklogFlag);
  ASSERT_EQ(get_role(), Role::kFollower);
  ASSERT_TRUE(has_sent(3, PeerMessageType::kCommitNotice));
  deliver_header(3, PeerMessageType::kCommitNoticeResponse, 0);
  deliver_header(2, PeerMessageType::kTimeoutNow, kBacklogFlag);
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(ApplyBacklogTest, NextTransferWaitsForRepliesAgain) {
  run_slow_leader_transfer();
  ASSERT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
  delays_ms_.clear();
  run_load(2 * kSecond);
  forget_sent_frames();
  advance_time(kHeartbeatIntervalNs);  // An acknowledgement needs a request.
  ASSERT_EQ(get_raft().start_transfer(3), Reason::kNone);
  run_load(50 * kMillisecond);
  EXPECT_FALSE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(ApplyBacklogTest, SimilarBacklogsCauseNoTransfer) {
  for (const std::size_t leader_delay_ms : {400, 600}) {
    start_serving_leader();
    commit_indexes_.clear();
    delays_ms_ = {{1, leader_delay_ms}, {2, leader_delay_ms - 300}, {3, leader_delay_ms - 300}};
    for (int count = 0; count < 300; ++count) {
      run_load(10 * kMillisecond);
      ASSERT_FALSE(get_raft().is_transferring()) << "leader_delay_ms=" << leader_delay_ms;
    }
  }
}

class MembershipChangeTest : public RaftTest {
 protected:
  void SetUp() override { start_serving_leader({.learner_count = 1}); }
};

TEST_F(MembershipChangeTest, AppliesFromItsAppend) {
  ASSERT_EQ(get_raft().promote_learner(4), Reason::kNone);
  sync_log();
  acknowledge_log({2});
  EXPECT_TRUE(get_log().has_uncommitted_membership());
  acknowledge_log({4});
  EXPECT_FALSE(get_log().has_uncommitted_membership());
}

TEST_F(MembershipChangeTest, VoterWithADeletedFileDoesNotCount) {
  get_peer(2).log_space = LogSpace::kFileLost;
  acknowledge_log({2});
  EXPECT_EQ(get_raft().remove_member(3), Reason::kReplicaNotCaughtUp);
  get_disk().is_log_full = true;
  acknowledge_log({2});
  EXPECT_EQ(get_raft().remove_member(3), Reason::kReplicaNotCaughtUp);
  get_peer(2).log_space = LogSpace::kFull;
  acknowledge_log({2});
  EXPECT_EQ(get_raft().remove_member(3), Reason::kNone);
}

TEST_F(MembershipChangeTest, RemovalThatLosesTheMajorityWithLogSpaceIsRefused) {
  get_peer(2).log_space = LogSpace::kFull;
  acknowledge_log({2});
  EXPECT_EQ(get_raft().remove_member(3), Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(get_raft().remove_member(2), Reason::kNone);
}

TEST_F(RaftTest, RemovalThatNeedsAFullLogOrAStalledDiskIsRefused) {
  start_serving_leader({.voter_count = 5});
  get_peer(2).log_space = LogSpace::kFull;
  get_peer(3).is_disk_stalled = 1;
  acknowledge_log({2, 3, 4, 5});
  EXPECT_EQ(get_raft().remove_member(5), Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(get_raft().remove_member(3), Reason::kNone);
}

TEST_F(MembershipChangeTest, OnlyOneIsUncommitted) {
  ASSERT_EQ(get_raft().promote_learner(4), Reason::kNone);
  EXPECT_EQ(get_raft().remove_member(3), Reason::kChangeInProgress);
}

TEST_F(MembershipChangeTest, TruncationRevertsIt) {
  const EntryId previous_id = get_log().get_last_id();
  ASSERT_EQ(get_raft().remove_member(3), Reason::kNone);
  sync_log();
  send_entries(2, 3, {.previous_id = previous_id}, {create_entry(previous_id, 3)});
  EXPECT_TRUE(get_log().get_membership().has_voter(3));
}

TEST_F(MembershipChangeTest, IdIsNotReused) {
  ASSERT_EQ(get_raft().remove_member(4), Reason::kNone);
  acknowledge_log({2, 3});
  EXPECT_EQ(get_raft().add_learner(4, make_address("other", 7000)), Reason::kReplicaIdUsed);
}

TEST_F(MembershipChangeTest, RemovalLeavesAWorkingMajority) {
  advance_time(kElectionTimeoutNs, [&] { acknowledge_log({2}); });
  EXPECT_EQ(get_raft().remove_member(2), Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(get_raft().remove_member(3), Reason::kNone);
}

TEST_F(MembershipChangeTest, RemovedLeaderDoesNotCountAndHandsOverAfterTheCommit) {
  ASSERT_EQ(get_raft().remove_member(1), Reason::kNone);
  sync_log();
  advance_time(2 * kHeartbeatIntervalNs, [&] { acknowledge_log({2}); });
  EXPECT_TRUE(get_log().has_uncommitted_membership());
  EXPECT_FALSE(get_raft().is_transferring());
  advance_time(kHeartbeatIntervalNs, [&] { acknowledge_log({2, 3}); });
  EXPECT_TRUE(get_raft().is_transferring());
}

TEST_F(MembershipChangeTest, LearnerThatAnswersWithoutProgressIsNotPromoted) {
  const Index match_index = get_log().get_last_index();
  advance_time(kSecond, [&] {
    get_raft().append_entry(EntryType::kNoOp);
    acknowledge_log({2, 3});
    acknowledge_log({4}, match_index);
  });
  EXPECT_EQ(get_raft().promote_learner(4), Reason::kReplicaNotCaughtUp);
}

}  // namespace
}  // namespace flatlog
