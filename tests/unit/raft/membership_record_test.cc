// The effects of the record that a replica keeps outside its data volume.
#include "raft_fixture.h"

namespace flatlog {
namespace {

class MembershipRecordTest : public RaftTest {
 protected:
  void report_record(ReplicaId id) {
    SettingsReport report{.header = make_header(id, PeerMessageType::kSettingsReport, get_term())};
    report.member.recorded_membership_rank = get_log().get_membership().get_rank();
    deliver_frame(id, view_bytes(report));
  }

  void save_record() { get_raft().handle_membership_recorded({.rank = get_log().get_membership().get_rank()}); }
};

TEST(MembershipRankTest, IncreasesWithEveryChange) {
  Membership membership;
  std::uint64_t rank = MembershipRecord::kInitialRank;
  const auto has_increased = [&] { return std::exchange(rank, membership.get_rank()) < membership.get_rank(); };
  for (ReplicaId id = 1; id <= kMaxMembers; ++id) {
    membership.add_member({.id = id});
    EXPECT_TRUE(has_increased());
    membership.members[id - 1].is_voter = 1;
    EXPECT_TRUE(has_increased());
  }
  for (ReplicaId id = kMaxMembers; id > 1; --id) {
    membership.remove_member(id);
    EXPECT_TRUE(has_increased());
  }
}

TEST_F(MembershipRecordTest, VoteNeedsTheRecordedEntry) {
  start_replica();
  const EntryId recorded_id{.index = 9, .term = 1};
  get_raft().handle_membership_recorded({.rank = 2, .committed_id = recorded_id});
  EXPECT_FALSE(request_vote(2, 2, {.index = 8, .term = 1}));
  EXPECT_TRUE(get_vote_response(2).header.has_flag(kLaterLogFlag));
  EXPECT_TRUE(request_vote(3, 2, recorded_id));
  EXPECT_FALSE(get_vote_response(3).header.has_flag(kLaterLogFlag));
}

TEST_F(MembershipRecordTest, ResponseToALeaderOfAnEarlierTermReportsALaterLog) {
  start_replica({.recovery_state = RecoveryState::kUnverified});
  get_raft().handle_membership_recorded({.rank = 2, .committed_id = {.index = 9, .term = 2}});
  for (const Term term : {1, 2}) {
    send_entries(term + 1, term, {.previous_id = get_log().get_last_id()});
    EXPECT_EQ(get_append_response(term + 1).header.has_flag(kLaterLogFlag), term == 1);
  }
}

TEST_F(MembershipRecordTest, ChangeOfTheVotersWaitsUntilAMajorityHasRecordedThePreviousOne) {
  start_serving_leader({.voter_count = 4, .learner_count = 1, .peer_feature_level = kFeatureLevel});
  save_record();
  report_record(2);
  report_record(5);
  EXPECT_EQ(get_raft().remove_member(4), Reason::kChangeInProgress);
  EXPECT_EQ(get_raft().promote_learner(5), Reason::kChangeInProgress);
  report_record(3);
  EXPECT_EQ(get_raft().remove_member(4), Reason::kNone);
}

TEST_F(MembershipRecordTest, VoterOfThePreviousVersionDelaysNoChange) {
  start_serving_leader({.peer_feature_level = 2});
  save_record();
  EXPECT_EQ(get_raft().remove_member(3), Reason::kNone);
}

}  // namespace
}  // namespace flatlog
