#include "raft_fixture.h"

namespace flatlog {
namespace {

class VoterTest : public RaftTest {
 protected:
  void SetUp() override { start_replica({.entry_count = 2}); }
  EntryId get_last_id() { return get_log().get_last_id(); }
  void receive_heartbeat() { send_entries(2, 1, {.previous_id = get_last_id()}); }
};

TEST_F(VoterTest, VotesForOneCandidatePerTerm) {
  EXPECT_TRUE(request_vote(2, 2, get_last_id()));
  EXPECT_FALSE(request_vote(3, 2, get_last_id()));
  EXPECT_TRUE(request_vote(2, 2, get_last_id()));
  EXPECT_TRUE(request_vote(3, 3, get_last_id()));
}

TEST_F(VoterTest, NewIncarnationOfTheCandidateIsAnotherCandidate) {
  EXPECT_TRUE(request_vote(2, 2, get_last_id()));
  ++get_peer(2).incarnation_id;
  EXPECT_FALSE(request_vote(2, 2, get_last_id()));
}

TEST_F(VoterTest, RefusesAnEarlierTerm) {
  send_entries(2, 3, {.previous_id = get_last_id()});
  EXPECT_FALSE(request_vote(3, 2, get_last_id(), CandidacyCause::kTransfer));
}

TEST_F(VoterTest, ComparesLogsByTermAndThenByIndex) {
  EXPECT_FALSE(request_vote(2, 5, {.index = 1, .term = 1}));
  EXPECT_FALSE(request_vote(2, 6, {.index = 9, .term = 0}));
  EXPECT_TRUE(request_vote(2, 7, {.index = 1, .term = 2}));
}

TEST_F(VoterTest, SendsNoVoteBeforeItIsDurable) {
  suspend_saves(true);
  EXPECT_FALSE(request_vote(2, 2, get_last_id()));
  EXPECT_FALSE(request_vote(2, 2, get_last_id()));
  suspend_saves(false);
  EXPECT_TRUE(request_vote(2, 2, get_last_id()));
}

TEST_F(VoterTest, PreVoteRaisesTheTermToThatOfItsSender) {
  start_replica();
  EXPECT_TRUE(request_pre_vote(2, 5, get_log().get_last_id()));
  EXPECT_EQ(get_term(), 4);
  EXPECT_EQ(get_raft().get_vote_state().voted_for, 0);
}

TEST_F(VoterTest, PreVoteChangesNoTermOrVote) {
  const VoteState state = get_raft().get_vote_state();
  EXPECT_TRUE(request_pre_vote(2, 2, get_last_id()));
  EXPECT_TRUE(send_vote_request(2, {make_header(2, PeerMessageType::kPreVoteRequest, state.term), 5, get_last_id()}));
  EXPECT_EQ(get_raft().get_vote_state(), state);
}

TEST_F(VoterTest, RefusesToReplaceALiveLeader) {
  receive_heartbeat();
  EXPECT_FALSE(request_pre_vote(3, 2, get_last_id()));
  EXPECT_FALSE(request_vote(3, 2, get_last_id()));
  EXPECT_EQ(get_term(), 1);
  advance_time(kElectionTimeoutNs);
  EXPECT_TRUE(request_pre_vote(3, 2, get_last_id()));
}

TEST_F(VoterTest, TransferOverridesALiveLeader) {
  receive_heartbeat();
  EXPECT_TRUE(request_vote(3, 2, get_last_id(), CandidacyCause::kTransfer));
}

TEST_F(VoterTest, DamagedReplicaNeitherVotesNorCampaigns) {
  start_replica({.recovery_state = RecoveryState::kDamaged});
  EXPECT_FALSE(request_pre_vote(2, 2, get_last_id()));
  EXPECT_FALSE(request_vote(2, 2, get_last_id()));
  advance_time(kSecond);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kPreVoteRequest));
}

TEST_F(VoterTest, OwnPauseStartsNoElection) {
  receive_heartbeat();
  pause_replica(10 * kSecond);
  run_cycle();
  EXPECT_EQ(get_raft().get_leader_id(), 2);
}

TEST_F(VoterTest, ClosedConnectionStartsACandidacyOnlyAfterTheLeaderHasExited) {
  receive_heartbeat();
  get_raft().handle_peer_disconnect(2);
  advance_time(kMillisecond);
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kPreCandidate);
  get_raft().handle_peer_exit(2);
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(VoterTest, VoterCanConfirmTheLeadersExit) {
  receive_heartbeat();
  get_raft().handle_peer_disconnect(2);
  advance_time(kMillisecond);
  grant_votes({3});
  forget_sent_frames();
  advance_time(kMillisecond);
  EXPECT_TRUE(has_sent(3, PeerMessageType::kPreVoteRequest));
  deliver_frame(3, view_bytes(make_vote_response(3, VoteResult::kGrantedAfterExit)));
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(VoterTest, StalledDiskPreventsACampaign) {
  get_disk().is_stalled = true;
  advance_time(kSecond);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kPreVoteRequest));
}

TEST_F(VoterTest, MalformedFramesAreRejected) {
  const PeerHeader header = make_header(2, PeerMessageType::kVoteRequest, 9);
  EXPECT_EQ(deliver_frame(2, view_bytes(header)), InputStatus::kRejected);
  EXPECT_EQ(deliver_frame(2, view_bytes(make_header(2, PeerMessageType{99}, 9))), InputStatus::kRejected);
  EXPECT_EQ(get_term(), 1);
}

TEST_F(VoterTest, TermThatCouldOverflowIsRejected) {
  constexpr Term kCorruptTerm = ~Term{0};
  const PeerHeader header = make_header(2, PeerMessageType::kTimeoutNow, kCorruptTerm);
  EXPECT_EQ(deliver_frame(2, view_bytes(header)), InputStatus::kRejected);
  const VoteRequest request{make_header(2, PeerMessageType::kVoteRequest, 1), kCorruptTerm, get_last_id()};
  EXPECT_EQ(deliver_frame(2, view_bytes(request)), InputStatus::kRejected);
  EXPECT_EQ(get_raft().handle_committed_entries(kCorruptTerm, {}), InputStatus::kRejected);
  EXPECT_EQ(get_term(), 1);
}

class CandidateTest : public RaftTest {
 protected:
  void SetUp() override {
    start_replica({.voter_count = 5, .learner_count = 1});
    wait_for_pre_vote();
  }
};

TEST_F(CandidateTest, TermRisesOnlyAfterAMajorityOfPreVotes) {
  advance_time(kSecond, [&] { grant_votes({2}); });
  grant_votes({2});
  EXPECT_EQ(get_term(), 1);
  grant_votes({3});
  EXPECT_EQ(get_term(), 2);
}

TEST_F(CandidateTest, AsksForVotesOnlyAfterItsOwnIsDurable) {
  suspend_saves(true);
  grant_votes({2, 3});
  advance_time(2 * kHeartbeatIntervalNs);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kVoteRequest));
  suspend_saves(false);
  run_cycle();
  EXPECT_TRUE(has_sent(2, PeerMessageType::kVoteRequest));
}

TEST_F(CandidateTest, RepeatedVotesAndLearnersDoNotCount) {
  grant_votes({2, 3});
  grant_votes({2, 2, 6});
  EXPECT_EQ(get_role(), Role::kCandidate);
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kLeader);
}

TEST_F(CandidateTest, DelayedPreVoteIsNoVote) {
  const VoteResponse pre_vote = make_vote_response(4);
  grant_votes({2, 3, 2});
  deliver_frame(4, view_bytes(pre_vote));
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(CandidateTest, VoteForAnotherIncarnationDoesNotCount) {
  grant_votes({2, 3, 2});
  VoteResponse vote = make_vote_response(3);
  ++vote.candidate_incarnation_id;
  deliver_frame(3, view_bytes(vote));
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(CandidateTest, UnverifiedVoteIsNoPartOfANormalQuorum) {
  grant_votes({2, 3, 2});
  get_peer(3).recovery_state = RecoveryState::kUnverified;
  grant_votes({3});
  EXPECT_EQ(get_role(), Role::kCandidate);
}

TEST_F(CandidateTest, AdoptsTheTermOfARefusal) {
  VoteResponse refusal = make_vote_response(2, VoteResult::kRefused);
  refusal.header.term = 7;
  deliver_frame(2, view_bytes(refusal));
  EXPECT_EQ(get_term(), 7);
  EXPECT_EQ(get_role(), Role::kFollower);
}

TEST_F(CandidateTest, FollowsTheWinnerOfItsTerm) {
  grant_votes({2, 3});
  send_entries(4, 2, {.previous_id = get_log().get_last_id()});
  EXPECT_EQ(get_raft().get_leader_id(), 4);
}

TEST_F(CandidateTest, DefersOnlyToALaterLogOrALowerId) {
  EXPECT_TRUE(request_pre_vote(2, 2, get_log().get_last_id()));
  EXPECT_EQ(get_role(), Role::kPreCandidate);
  EXPECT_TRUE(request_pre_vote(2, 2, {.index = 2, .term = 1}));
  EXPECT_EQ(get_role(), Role::kFollower);
}

}  // namespace
}  // namespace flatlog
