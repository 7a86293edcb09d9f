// What a node that is no voter can do with the peer channel.
#include "raft/sender_authority.h"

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

}  // namespace
}  // namespace flatlog
