#include "raft_fixture.h"

namespace flatlog {
namespace {

using FeatureLevelTest = RaftTest;

TEST_F(FeatureLevelTest, MemberThatIsStoppedForARollbackHoldsIncarnationRecordsBack) {
  start_serving_leader();
  get_peer(2).feature_level = kFeatureLevel;
  acknowledge_log({2});
  advance_time(kMillisecond);
  get_peer(3).feature_level = kFeatureLevel;
  advance_time(kSecond, [&] { acknowledge_log({3}); });
  EXPECT_FALSE(get_log().has_incarnation_records());
  advance_time(kElectionTimeoutNs, [&] { acknowledge_log({2, 3}); });
  EXPECT_TRUE(get_log().has_incarnation_records());
}

TEST_F(FeatureLevelTest, ResponseWithoutABuildIdCommits) {
  start_leader();
  sync_log();
  const AppendResponse response = make_acknowledgement(2);
  deliver_frame(2, view_bytes(response).first(offsetof(AppendResponse, build_id)));
  EXPECT_TRUE(get_raft().can_serve());
  EXPECT_FALSE(get_raft().get_replicator().has_seen_other_build());
}

}  // namespace
}  // namespace flatlog
