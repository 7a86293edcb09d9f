#include "base/checksum.h"
#include "raft_fixture.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kNewIncarnationId = 7;
constexpr EntryId kOtherRestoredId{.index = 2, .term = 5, .checksum = 1};

// All replicas have rebooted.
class RecoveryQuorumTest : public RaftTest {
 protected:
  void start_pre_vote(TestReplicaOptions options = {.voter_count = 5}) {
    options.recovery_state = RecoveryState::kUnverified;
    options.peer_feature_level = peer_feature_level_;
    start_replica(options);
    wait_for_pre_vote();
  }
  // Grants every request for `duration_ns`, or until the replica leads. Returns whether it does.
  bool is_elected_by(TestIds ids, Nanoseconds duration_ns = 2 * kRecoveryTimeoutNs) {
    for (Nanoseconds elapsed_ns = 0; elapsed_ns < duration_ns && !get_raft().is_leader(); elapsed_ns += kMillisecond) {
      advance_time(kMillisecond, [&] { grant_votes(ids); });
    }
    return get_raft().is_leader();
  }
  // The same, while replicas 2 to 4 grant and replica 5 refuses.
  bool is_elected_despite_refusal(Nanoseconds duration_ns) {
    for (Nanoseconds elapsed_ns = 0; elapsed_ns < duration_ns; elapsed_ns += kMillisecond) {
      deliver_frame(5, view_bytes(make_vote_response(5, VoteResult::kRefused)));
      if (is_elected_by({2, 3, 4}, kMillisecond)) return true;
    }
    return false;
  }
  void win_pre_vote() {
    advance_time(kRecoveryTimeoutNs + kHeartbeatIntervalNs, [&] {
      for (const ReplicaId id : {2, 3}) {
        if (get_role() == Role::kPreCandidate) grant_votes({id});
      }
    });
  }

  std::uint8_t peer_feature_level_ = kFeatureLevel;
};

// The parameter is the feature level of the peers.
class MixedVersionRecoveryTest : public RecoveryQuorumTest, public testing::WithParamInterface<int> {
 protected:
  MixedVersionRecoveryTest() { peer_feature_level_ = static_cast<std::uint8_t>(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(FeatureLevels, MixedVersionRecoveryTest,
                         testing::Range<int>(kMinPeerFeatureLevel, kFeatureLevel + 1));

TEST_P(MixedVersionRecoveryTest, SilentVoterIsLeftOutAfterTheRecoveryTimeout) {
  start_pre_vote();
  EXPECT_FALSE(is_elected_by({2, 3, 4}, kRecoveryTimeoutNs - kElectionTimeoutNs));
  EXPECT_TRUE(is_elected_by({2, 3, 4}, 2 * kElectionTimeoutNs));
}

TEST_P(MixedVersionRecoveryTest, OneRefusalPreventsIt) {
  start_pre_vote();
  advance_time(2 * kRecoveryTimeoutNs, [&] {
    deliver_frame(5, view_bytes(make_vote_response(5, VoteResult::kRefused)));
    grant_votes({2, 3, 4});
  });
  EXPECT_EQ(get_term(), 1);
}

TEST_F(RecoveryQuorumTest, RefusalOfAVoterWithAStalledDiskAndALaterLogPreventsIt) {
  start_pre_vote();
  get_peer(5).is_disk_stalled = 1;
  get_peer(5).frame.reserved = kLaterLogFlag;
  EXPECT_FALSE(is_elected_despite_refusal(2 * kRecoveryTimeoutNs));
  EXPECT_EQ(get_status().wait_reason, WaitReason::kLaterLog);
}

TEST_P(MixedVersionRecoveryTest, DamagedVoterIsLeftOutAlthoughItAnswers) {
  start_pre_vote();
  get_peer(5).recovery_state = RecoveryState::kDamaged;
  EXPECT_FALSE(is_elected_despite_refusal(kRecoveryTimeoutNs - kHeartbeatIntervalNs));
  EXPECT_TRUE(is_elected_despite_refusal(2 * kHeartbeatIntervalNs));
}

TEST_F(RecoveryQuorumTest, VoterThatKeepsRestartingDelaysItOnlyIfItIsNeeded) {
  start_pre_vote();
  get_peer(4).frame.reserved = get_peer(5).frame.reserved = kRecentStartFlag;
  EXPECT_FALSE(is_elected_by({2, 3, 4, 5}));
  get_peer(4).frame.reserved = 0;
  EXPECT_TRUE(is_elected_by({2, 3, 4, 5}));
}

TEST_F(RecoveryQuorumTest, RoundCommitsWithoutTheStalledDiskOfItsLeader) {
  start_leader({.voter_count = 5, .recovery_state = RecoveryState::kUnverified});
  get_disk().is_stalled = true;
  advance_time(kElectionTimeoutNs / 2, [&] { acknowledge_log({2, 3, 4, 5}); });
  EXPECT_GT(get_log().get_commit_index(), get_disk().durable_index);
}

TEST_F(RecoveryQuorumTest, LaterLogThatAMemberHasHeardPreventsIt) {
  start_pre_vote({});
  get_peer(3).frame.reserved = kLaterLogFlag;
  EXPECT_FALSE(is_elected_by({2, 3}));
}

TEST_F(RecoveryQuorumTest, BareMajorityNeedsAnUnexpiredPermissionOnEachMember) {
  start_pre_vote();
  get_peer(2).frame.reserved = get_peer(3).frame.reserved = kCurrentDiskFlag;
  get_raft().allow_bare_majority(kElectionTimeoutNs);
  EXPECT_FALSE(is_elected_by({2, 3}));
  EXPECT_EQ(get_status().wait_reason, WaitReason::kBareMajority);
  get_peer(3).frame.reserved = 0;
  grant_votes({3});
  get_raft().allow_bare_majority(60 * kSecond);
  EXPECT_FALSE(is_elected_by({2, 3}));
  get_peer(3).frame.reserved = kCurrentDiskFlag;
  EXPECT_TRUE(is_elected_by({2, 3}));
}

TEST_F(RecoveryQuorumTest, PauseDoesNotExtendAPermission) {
  start_pre_vote({.voter_count = 2});
  get_peer(2).frame.reserved = kCurrentDiskFlag;
  get_raft().allow_bare_majority(60 * kSecond);
  pause_replica(60 * kSecond);
  EXPECT_FALSE(is_elected_by({2}));
}

TEST_F(RecoveryQuorumTest, OneOrTwoVotersAreABareMajority) {
  start_pre_vote({.voter_count = 1});
  EXPECT_FALSE(is_elected_by({}));
  start_pre_vote({.voter_count = 2});
  EXPECT_FALSE(is_elected_by({2}));
}

TEST_F(RecoveryQuorumTest, LearnerIsNotElectedByASingleVoterThatRebooted) {
  start_replica({.voter_count = 1, .learner_count = 1, .recovery_state = RecoveryState::kUnverified, .id = 2});
  EXPECT_FALSE(request_pre_vote(1, 2, {}));
  wait_for_pre_vote();
  get_raft().allow_bare_majority(60 * kSecond);
  EXPECT_FALSE(is_elected_by({1}));
}

TEST_P(MixedVersionRecoveryTest, FirstElectionNeedsEveryVoter) {
  start_pre_vote({.voter_count = 5, .entry_count = 0});
  EXPECT_FALSE(is_elected_by({2, 3, 4}));
  EXPECT_TRUE(is_elected_by({2, 3, 4, 5}));
}

TEST_P(MixedVersionRecoveryTest, VoteOfAnUnrecordedIncarnationDoesNotCount) {
  start_pre_vote({});
  win_pre_vote();
  grant_votes({2});
  get_peer(3).incarnation_id = kNewIncarnationId;
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(RecoveryQuorumTest, VoteIsNotUpgradedByAnotherHeader) {
  for (const bool is_other_incarnation : {false, true}) {
    start_pre_vote({});
    get_raft().allow_bare_majority(60 * kSecond);
    EXPECT_FALSE(is_elected_by({2}));
    get_peer(2).frame.reserved = kCurrentDiskFlag;
    grant_votes({2});
    get_peer(2).frame.reserved = 0;
    grant_votes({2});
    ASSERT_EQ(get_role(), Role::kCandidate);
    if (is_other_incarnation) {
      get_peer(2).incarnation_id = kNewIncarnationId;
      get_peer(2).frame.reserved = kCurrentDiskFlag;
    } else {
      get_peer(2).recovery_state = RecoveryState::kVerified;
    }
    request_pre_vote(2, get_term() + 1, get_log().get_last_id());
    advance_time(2 * kHeartbeatIntervalNs);
    EXPECT_FALSE(get_raft().is_leader());
    wait_for_pre_vote();
  }
}

TEST_P(MixedVersionRecoveryTest, CandidacyOutlastsTheElectionTimeoutForASlowVoter) {
  start_pre_vote({});
  win_pre_vote();
  grant_votes({2});
  advance_time(5 * kElectionTimeoutNs);
  EXPECT_FALSE(request_pre_vote(2, 3, get_log().get_last_id()));
  grant_votes({3});
  advance_time(4 * kElectionTimeoutNs, [&] { acknowledge_log({2}); });
  EXPECT_EQ(get_role(), Role::kLeader);
}

TEST_F(RecoveryQuorumTest, LeaderIsVerifiedOnceTheWholeSetHasStoredItsNoOp) {
  start_leader({.voter_count = 5, .recovery_state = RecoveryState::kUnverified});
  sync_log();
  acknowledge_log({2, 3, 4});
  EXPECT_EQ(get_log().get_commit_index(), 0);
  acknowledge_log({5});
  EXPECT_TRUE(get_raft().can_serve());
}

TEST_F(RecoveryQuorumTest, PausedCandidateStartsAnotherBallot) {
  start_pre_vote({});
  win_pre_vote();
  grant_votes({2});
  pause_replica(2 * kElectionTimeoutNs);
  EXPECT_TRUE(is_elected_by({2, 3}));
}

TEST_F(RecoveryQuorumTest, RoundDoesNotCountALaterIncarnation) {
  start_leader({.recovery_state = RecoveryState::kUnverified});
  sync_log();
  get_raft().allow_bare_majority(kSecond);
  get_peer(3).incarnation_id = kNewIncarnationId;
  get_peer(3).frame.reserved = kCurrentDiskFlag;
  acknowledge_log({2, 3});
  EXPECT_EQ(get_log().get_commit_index(), 0);
}

TEST_F(RecoveryQuorumTest, VoterThatAnswersWithoutCatchingUpIsLeftOut) {
  start_leader({.voter_count = 5, .recovery_state = RecoveryState::kUnverified});
  advance_time(kRecoveryTimeoutNs + kElectionTimeoutNs, [&] {
    sync_log();
    acknowledge_log({2, 3, 4});
    acknowledge_log({5}, 0);
  });
  EXPECT_TRUE(get_raft().can_serve());
}

// The peers were restored from another state, whose fingerprint is the same.
class RestoredStateTest : public RaftTest {
 protected:
  void SetUp() override {
    start_replica({.recovery_state = RecoveryState::kUnverified, .is_restored = true});
    get_peer(2).frame.reserved = kFoundingLogFlag;
    get_peer(2).restore_fingerprint = 1 + (compute_checksum(view_bytes(get_log().get_last_id())) % UINT16_MAX);
  }
};

TEST_F(RestoredStateTest, FirstElectionComparesTheWholeEntryId) {
  EXPECT_TRUE(request_pre_vote(2, 2, get_log().get_last_id()));
  EXPECT_FALSE(request_pre_vote(2, 6, kOtherRestoredId));
}

TEST_F(RestoredStateTest, RebuiltReplicaVotesForNoRestoredState) {
  start_replica();
  get_peer(2).frame.reserved = kFoundingLogFlag;
  EXPECT_FALSE(request_vote(2, 6, kOtherRestoredId));
}

class RejoinTest : public RaftTest {
 protected:
  RecoveryState get_recovery_state() { return get_status().recovery_state; }
  // As the leader of term 2, replica 2 appends an incarnation record.
  void receive_record(ReplicaId id, std::uint64_t incarnation_id) {
    const EntryId previous_id = get_log().get_last_id();
    send_entries(2, 2, {.previous_id = previous_id},
                 {create_entry(previous_id, 2, encode_incarnation_record({id, incarnation_id}))});
    sync_log();
  }
  void announce_round(Index rejoin_index, std::uint64_t incarnation_id = get_first_incarnation_id(1)) {
    send_entries(2, 2,
                 {.previous_id = get_log().get_last_id(),
                  .commit_index = rejoin_index,
                  .rejoin_index = rejoin_index,
                  .recipient_incarnation_id = incarnation_id});
  }
};

TEST_F(RejoinTest, RoundVerifiesOnlyTheIncarnationThatItRecorded) {
  start_replica({.recovery_state = RecoveryState::kUnverified});
  announce_round(1, kNewIncarnationId);
  EXPECT_EQ(get_recovery_state(), RecoveryState::kUnverified);
  announce_round(1);
  EXPECT_EQ(get_recovery_state(), RecoveryState::kVerified);
}

TEST_F(RejoinTest, VerificationWaitsUntilTheRoundIsDurable) {
  start_replica({.recovery_state = RecoveryState::kDamaged});
  get_disk().durable_index = 0;
  announce_round(1);
  EXPECT_EQ(get_recovery_state(), RecoveryState::kDamaged);
  sync_log();
  EXPECT_EQ(get_recovery_state(), RecoveryState::kVerified);
}

TEST_F(RejoinTest, VerificationWaitsForTheCommitOfTheIncarnationRecord) {
  start_replica({.recovery_state = RecoveryState::kUnverified});
  receive_record(2, get_first_incarnation_id(2));
  announce_round(2);
  receive_record(1, get_first_incarnation_id(1));
  announce_round(2);
  EXPECT_EQ(get_recovery_state(), RecoveryState::kUnverified);
  announce_round(3);
  EXPECT_EQ(get_recovery_state(), RecoveryState::kVerified);
}

TEST_F(RejoinTest, ReadOnlyReplicaSavesNothingUntilARoundForItCommits) {
  start_replica({.recovery_state = RecoveryState::kDamaged});
  get_disk().is_read_only = true;
  get_peer(2).recovery_state = RecoveryState::kVerified;
  announce_round(1, kNewIncarnationId);
  EXPECT_FALSE(get_raft().is_repair_allowed());
  announce_round(1);
  EXPECT_TRUE(get_raft().is_repair_allowed());
  EXPECT_EQ(get_term(), 1);
}

TEST_F(RejoinTest, SupersededReplicaTakesANewIncarnation) {
  start_replica();
  receive_record(1, kNewIncarnationId);
  const PeerHeader header = get_append_response(2).header;
  EXPECT_EQ(header.recovery_state, RecoveryState::kUnverified);
  EXPECT_NE(header.incarnation_id, get_first_incarnation_id(1));
}

TEST_F(RejoinTest, SupersededVoterDoesNotCountUntilItsRecordIsTruncated) {
  start_replica();
  const EntryId previous_id = get_log().get_last_id();
  receive_record(3, kNewIncarnationId);
  wait_for_pre_vote();
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kPreCandidate);
  send_entries(2, 3, {.previous_id = previous_id}, {create_entry(previous_id, 3)});
  wait_for_pre_vote();
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(RejoinTest, VoterWithALaterLogIsNotReportedAsReturned) {
  start_replica();
  receive_record(3, kNewIncarnationId);
  wait_for_pre_vote();
  const auto refuse_pre_vote = [&] { deliver_frame(3, view_bytes(make_vote_response(3, VoteResult::kRefused))); };
  advance_time(2 * kRecoveryTimeoutNs, refuse_pre_vote);
  EXPECT_EQ(get_status().wait_reason, WaitReason::kReturnedReplica);
  get_peer(3).frame.reserved = kLaterLogFlag;
  refuse_pre_vote();
  EXPECT_EQ(get_status().wait_reason, WaitReason::kLaterLog);
}

TEST_F(RejoinTest, VoterThatWasLastHeardBeforeItsRecordIsNotReportedAsReturned) {
  start_replica();
  request_pre_vote(3, 2, get_log().get_last_id());
  receive_record(3, kNewIncarnationId);
  get_peer(2).recovery_state = RecoveryState::kDamaged;
  request_pre_vote(2, 2, {});
  wait_for_pre_vote();
  EXPECT_EQ(get_status().wait_reason, WaitReason::kElection);
}

TEST_F(RejoinTest, RoundIsAnnouncedOnlyAfterItsCommit) {
  start_serving_leader();
  replace_incarnation(3, kNewIncarnationId, RecoveryState::kUnverified);
  advance_time(kElectionTimeoutNs / 2, [&] { acknowledge_log({3}); });
  EXPECT_EQ(get_append_request(3).rejoin_index, 0);
  sync_log();
  advance_time(kHeartbeatIntervalNs, [&] { acknowledge_log({2}); });
  EXPECT_EQ(get_append_request(3).rejoin_index, get_log().get_last_index());
  EXPECT_EQ(get_append_request(3).recipient_incarnation_id, kNewIncarnationId);
}

TEST_F(RejoinTest, VerifiedMemberWithoutARecordGetsOne) {
  start_serving_leader();
  advance_time(kElectionTimeoutNs, [&] { acknowledge_log({2, 3}); });
  EXPECT_EQ(get_log().find_incarnation_id(3), get_first_incarnation_id(3));
  EXPECT_EQ(get_status().peers[2].flags, PeerStatus::kRecordsFlag);
}

TEST_F(RejoinTest, FollowerReportsALaterLogFromOutsideItsMembership) {
  start_replica({.recovery_state = RecoveryState::kUnverified});
  announce_round(0);
  get_peer(4).incarnation_id = kNewIncarnationId;
  EXPECT_FALSE(request_pre_vote(4, 4, {.index = 9, .term = 3}));
  announce_round(0);
  EXPECT_TRUE(get_append_response(2).header.has_flag(kLaterLogFlag));
}

TEST_F(RejoinTest, IncarnationIsRecordedOnlyAfterItHasStoredACommittedRound) {
  start_serving_leader();
  replace_incarnation(3, kNewIncarnationId, RecoveryState::kDamaged);
  advance_time(kElectionTimeoutNs, [&] {
    sync_log();
    acknowledge_log({2});
    acknowledge_log({3}, 0);
  });
  EXPECT_EQ(get_log().find_incarnation_id(3), 0);
  advance_time(kHeartbeatIntervalNs, [&] { acknowledge_log({3}); });
  EXPECT_EQ(get_log().find_incarnation_id(3), kNewIncarnationId);
}

TEST_F(RejoinTest, IncarnationIsNotRecordedWhileItsRoundIsUncommitted) {
  start_serving_leader();
  replace_incarnation(3, kNewIncarnationId, RecoveryState::kDamaged);
  advance_time(kElectionTimeoutNs * 3 / 8, [&] { acknowledge_log({3}, 0); });
  advance_time(kElectionTimeoutNs * 3 / 8, [&] {
    sync_log();
    acknowledge_log({3});
  });
  ASSERT_EQ(get_role(), Role::kLeader);
  EXPECT_EQ(get_log().find_incarnation_id(3), 0);
  advance_time(kElectionTimeoutNs / 2, [&] {
    sync_log();
    acknowledge_log({2, 3});
  });
  EXPECT_EQ(get_log().find_incarnation_id(3), kNewIncarnationId);
}

TEST(IncarnationTableTest, RecordOfARemovedReplicaMakesRoomForAMember) {
  Membership membership;
  IncarnationTable table;
  for (ReplicaId id = 1; id <= 3 * kMaxMembers; ++id) {
    if (membership.member_count == kMaxMembers) membership.remove_member(id - 1);
    membership.add_member({id, 1});
    table.store_record({id, get_first_incarnation_id(id)}, membership);
  }
  for (const Member& member : membership.get_members()) {
    EXPECT_EQ(table.find_incarnation_id(member.id), get_first_incarnation_id(member.id));
  }
}

}  // namespace
}  // namespace flatlog
