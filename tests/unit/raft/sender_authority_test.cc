// What a node that is no voter can do with the peer channel.
#include "raft/sender_authority.h"

#include "../../support/known_issue.h"
#include "raft_fixture.h"

namespace flatlog {
namespace {

constexpr ReplicaId kLearnerId = 4;
constexpr ReplicaId kUnknownId = 5;

class SenderAuthorityTest : public RaftTest {
 protected:
  // Sends a committed entry of `term`, and a transfer's vote request. Expects that neither has an effect.
  void expect_ignored(ReplicaId id, Term term) {
    const Term previous_term = get_term();
    const EntryId last_id = get_log().get_last_id();
    send_entries(id, term, {.previous_id = last_id, .commit_index = last_id.index + 1}, {create_entry(last_id, term)});
    EXPECT_FALSE(request_vote(id, term, last_id, CandidacyCause::kTransfer));
    EXPECT_EQ(get_term(), previous_term);
    EXPECT_EQ(get_log().get_last_id(), last_id);
  }
};

TEST_F(SenderAuthorityTest, NonVoterCannotReplaceALeaderThatIsHeard) {
  start_replica({.learner_count = 1});
  send_entries(2, 1, {.previous_id = get_log().get_last_id()});
  for (const ReplicaId id : {kLearnerId, kUnknownId}) {
    expect_ignored(id, 1);
    expect_ignored(id, 2);
  }
  EXPECT_EQ(get_raft().get_leader_id(), 2);
}

TEST_F(SenderAuthorityTest, NonVoterCannotAppendToALeader) {
  start_serving_leader({.learner_count = 1});
  for (const ReplicaId id : {kLearnerId, kUnknownId}) expect_ignored(id, get_term() + 1);
  EXPECT_EQ(get_role(), Role::kLeader);
}

TEST_F(SenderAuthorityTest, NonVoterCannotExhaustTheTerms) {
  start_replica({.learner_count = 1});
  for (const ReplicaId id : {kLearnerId, kUnknownId}) expect_ignored(id, kMaxTerm);
}

TEST_F(SenderAuthorityTest, RemovedReplicaIsIgnoredAlsoWithoutALeader) {
  start_serving_leader({.voter_count = 4});
  ASSERT_EQ(get_raft().remove_member(4), Reason::kNone);
  sync_log();
  acknowledge_log({2, 3});
  ASSERT_FALSE(get_log().has_uncommitted_membership());
  wait_for_pre_vote();
  expect_ignored(4, get_term() + 1);
}

TEST_F(SenderAuthorityTest, ReplicaWithoutALeaderFollowsOneThatItsLogPredates) {
  for (const ReplicaId id : {kLearnerId, kUnknownId}) {
    start_replica({.learner_count = 1});
    EXPECT_TRUE(request_vote(id, 7, get_log().get_last_id()));
    send_entries(id, 7, {.previous_id = get_log().get_last_id()});
    EXPECT_EQ(get_raft().get_leader_id(), id);
  }
}

TEST_F(SenderAuthorityTest, LearnerCertificateIsIgnoredAlsoWithoutALeader) {
  start_replica({.learner_count = 1});
  for (const ReplicaId id : {kLearnerId, kUnknownId}) {
    get_certificate(id) = SenderCertificate::kLearner;
    expect_ignored(id, get_term());
    expect_ignored(id, get_term() + 1);
  }
  EXPECT_EQ(get_raft().get_leader_id(), 0);
}

TEST_F(SenderAuthorityTest, PromotionNeedsAVoterCertificate) {
  get_certificate(kLearnerId) = SenderCertificate::kLearner;
  start_serving_leader({.learner_count = 1});
  EXPECT_EQ(get_status().peers[kLearnerId - 1].match_index, get_log().get_last_index());
  EXPECT_EQ(get_raft().promote_learner(kLearnerId), Reason::kLearnerCertificate);
  get_certificate(kLearnerId) = SenderCertificate::kUnrestricted;
  acknowledge_log({kLearnerId});
  EXPECT_EQ(get_raft().promote_learner(kLearnerId), Reason::kNone);
}

TEST_F(SenderAuthorityTest, LearnerCertificateOfAVoterAcknowledgesNothing) {
  start_serving_leader();
  const Index index = get_raft().append_entry(EntryType::kNoOp);
  sync_log();
  get_certificate(2) = SenderCertificate::kLearner;
  acknowledge_log({2});
  EXPECT_LT(get_log().get_commit_index(), index);
  acknowledge_log({3});
  EXPECT_EQ(get_log().get_commit_index(), index);
}

TEST_F(SenderAuthorityTest, LearnerCertificateDeposesALeaderOnlyAfterAMinute) {
  get_certificate(kLearnerId) = SenderCertificate::kLearner;
  start_serving_leader({.learner_count = 1});
  AppendResponse response = make_acknowledgement(kLearnerId);
  response.header.term = get_term() + 5;
  for (int second = 0; second < 60; ++second) {
    deliver_frame(kLearnerId, view_bytes(response));
    ASSERT_EQ(get_role(), Role::kLeader);
    advance_time(kSecond, [&] { acknowledge_log({2, 3}); });
  }
  deliver_frame(kLearnerId, view_bytes(response));
  EXPECT_EQ(get_term(), response.header.term);
}

// See journal/bugs/security/learner-causes-elections.md.
TEST_F(SenderAuthorityTest, KnownIssueLearnerCertificateCausesAnElection) {
  get_certificate(kLearnerId) = SenderCertificate::kLearner;
  start_serving_leader({.learner_count = 1});
  AppendResponse response = make_acknowledgement(kLearnerId);
  response.header.term = get_term() + 5;
  deliver_frame(kLearnerId, view_bytes(response));
  advance_time(61 * kSecond, [&] { acknowledge_log({2, 3}); });
  ASSERT_EQ(get_role(), Role::kLeader);
  deliver_frame(kLearnerId, view_bytes(response));
  check_known_issue(get_role() == Role::kLeader, "two frames with a learner's certificate depose the leader");
}

TEST_F(SenderAuthorityTest, RingOfALearnerLimitsCommandsOnlyWithAVoterCertificate) {
  get_certificate(kLearnerId) = SenderCertificate::kLearner;
  start_serving_leader({.learner_count = 1});
  get_peer(kLearnerId).ring_size_log2 = 1;
  for (const SenderCertificate certificate : {SenderCertificate::kLearner, SenderCertificate::kUnrestricted}) {
    get_certificate(kLearnerId) = certificate;
    advance_time(2 * kHeartbeatIntervalNs, [&] { acknowledge_log({2, 3, kLearnerId}); });
    EXPECT_EQ(get_raft().has_room_for(0, 32 * kKibibyte), certificate == SenderCertificate::kLearner);
  }
}

TEST_F(SenderAuthorityTest, OnlyAVoterStopsAReplicaWithAnotherRestoredState) {
  start_replica({.is_restored = true});
  for (const ReplicaId id : {kUnknownId, ReplicaId{2}}) get_peer(id).restore_fingerprint = 77;
  expect_ignored(kUnknownId, get_term() + 1);
  EXPECT_THROW(send_entries(2, get_term() + 1, {.previous_id = get_log().get_last_id()}), Error);
}

// Covers the type numbers that later versions may use too. All bytes after the header have one value.
TEST_F(SenderAuthorityTest, NoFrameWithALearnerCertificateAffectsTermCommitsOrAdmission) {
  for (const bool is_leader : {true, false}) {
    get_certificate(kLearnerId) = SenderCertificate::kLearner;
    if (is_leader) {
      start_serving_leader({.learner_count = 1});
      advance_time(kElectionTimeoutNs, [&] {
        sync_log();
        acknowledge_log({2, 3, kLearnerId});
      });
      get_raft().append_entry(EntryType::kNoOp);
      sync_log();
    } else {
      start_replica({.learner_count = 1});
      send_entries(2, 1, {.previous_id = get_log().get_last_id()});
    }
    const auto get_state = [&] {
      return std::tuple(get_term(), get_raft().get_leader_id(), get_log().get_last_index(),
                        get_log().get_commit_index(), get_raft().get_min_ring_size_bytes(),
                        get_status().recovery_state);
    };
    const auto expected_state = get_state();
    for (std::uint16_t type = 0; type < 128; ++type) {
      for (const Term term : {get_term(), get_term() + 1}) {
        for (const std::byte value : {std::byte{0}, std::byte{1}, std::byte{0xFF}}) {
          std::vector<std::byte> frame(kKibibyte, value);
          PeerHeader header = make_header(kLearnerId, PeerMessageType{type}, term);
          header.frame.size_bytes = frame.size();
          header.frame.reserved = value == std::byte{0} ? 0 : UINT16_MAX;
          header.ring_size_log2 = static_cast<std::uint8_t>(value);
          store_struct(frame, header);
          deliver_frame(kLearnerId, frame);
          ASSERT_EQ(get_state(), expected_state) << "type=" << type << " term=" << term;
        }
      }
      advance_time(kHeartbeatIntervalNs, [&] {
        if (is_leader) return acknowledge_log({2, 3}, get_log().get_commit_index());
        send_entries(2, 1, {.previous_id = get_log().get_last_id()});
      });
      ASSERT_EQ(get_state(), expected_state) << "type=" << type;
    }
  }
}

}  // namespace
}  // namespace flatlog
