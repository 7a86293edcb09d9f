// The ids of sessions in a cluster whose indexes exceed 44 bits.
#include "session/session_id.h"

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

using SessionIdScenario = Scenario;

TEST_F(SessionIdScenario, LowIndexesKeepTheIdsOfEarlierVersions) {
  start_cluster({.replica_count = 3});
  EXPECT_EQ(RawClient(get_cluster(), 1).register_session() & kSessionCounterBit, 0);
}

TEST_F(SessionIdScenario, HighIndexesUseTheCounterAlsoWhileAMemberIsDown) {
  ClusterOptions options{.replica_count = 3};
  options.node.is_restored = true;
  while (compute_restored_first_index(2, options.config.cluster_id) >> 44 == 0) ++options.config.cluster_id;
  start_cluster(options);
  const SessionId session_id = RawClient(get_cluster(), 1).register_session();
  EXPECT_NE(session_id & kSessionCounterBit, 0);
  crash_nodes({1});
  RawClient client(get_cluster(), wait_for_leader(1));
  EXPECT_NE(client.register_session() & kSessionCounterBit, 0);
  EXPECT_EQ(client.execute_command(session_id, 1, get_history().create_command(64)).status, Status::kOk);
  start_nodes({1});
  converge_cluster();
}

}  // namespace
}  // namespace flatlog
