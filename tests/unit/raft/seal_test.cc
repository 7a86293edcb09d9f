#include <gmock/gmock.h>

#include "raft_fixture.h"

namespace flatlog {
namespace {

using testing::Contains;
using testing::Each;

using SealedReplicaTest = RaftTest;

TEST_F(SealedReplicaTest, NeitherVotesNorStoresNorCampaignsUntilItIsUnsealed) {
  start_replica();
  const EntryId last_id = get_log().get_last_id();
  get_raft().set_sealed(true);
  EXPECT_FALSE(request_vote(2, 2, last_id));
  send_entries(2, 2, {.previous_id = last_id}, {create_entry(last_id, 2)});
  advance_time(5 * kElectionTimeoutNs);
  EXPECT_EQ(get_log().get_last_id(), last_id);
  EXPECT_FALSE(has_sent(2, PeerMessageType::kAppendResponse));
  EXPECT_FALSE(has_sent(2, PeerMessageType::kPreVoteRequest));
  EXPECT_EQ(get_status().wait_reason, WaitReason::kSealed);

  get_raft().set_sealed(false);
  EXPECT_TRUE(request_vote(2, 2, last_id));
}

TEST_F(SealedReplicaTest, LeaderCommitsNothingMore) {
  start_serving_leader();
  const Index commit_index = get_log().get_commit_index();
  get_raft().append_entry(EntryType::kNoOp);
  sync_log();
  get_raft().set_sealed(true);
  acknowledge_log({2, 3});
  EXPECT_FALSE(get_raft().is_leader());
  EXPECT_EQ(get_log().get_commit_index(), commit_index);
}

// The leader may be unable to accept a connection from this replica, so that its frames are the only sign of it.
TEST_F(SealedReplicaTest, StalledTermWriteHidesNoContact) {
  start_replica();
  const auto send_heartbeat = [&] { send_entries(2, 2, {.previous_id = get_log().get_last_id()}); };
  suspend_saves(true);
  send_heartbeat();
  advance_time(3 * kElectionTimeoutNs, send_heartbeat);
  ASSERT_THAT(get_raft().list_contacts(), Each(0));
  get_raft().set_sealed(true);
  send_heartbeat();
  EXPECT_THAT(get_raft().list_contacts(), Contains(2));
  advance_time(3 * kElectionTimeoutNs);
  EXPECT_THAT(get_raft().list_contacts(), Each(0));
}

}  // namespace
}  // namespace flatlog
