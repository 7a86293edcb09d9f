// No two sessions have the same id, also across a restore or a rollback of all disks.
#include "session/session_id.h"

#include <set>

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

using SessionIdScenario = Scenario;

// The parameter selects a restored cluster, whose counter is ahead of log time.
class SessionRollbackScenario : public Scenario, public testing::WithParamInterface<bool> {};

TEST_P(SessionRollbackScenario, NoSessionIdOfALostHistoryIsGrantedAgain) {
  start_cluster({.replica_count = 3, .node = {.is_restored = GetParam()}});
  converge_cluster();
  const ReplicaIds ids{1, 2, 3};
  power_off_nodes(ids);
  std::vector<DiskImage> images;
  for (const ReplicaId id : ids) images.push_back(get_node(id).get_disk().copy_image());
  get_history().exceed_fault_bound();
  std::set<SessionId> session_ids;
  for (int history_number = 0; history_number < 8; ++history_number) {
    get_history().clear_leaders();
    for (const ReplicaId id : ids) get_node(id).replace_disk(images[id - 1]);
    start_nodes(ids);
    RawClient client(get_cluster(), wait_for_leader());
    for (int count = 0; count < 2; ++count) {
      const SessionId session_id = client.register_session();
      ASSERT_NE(session_id, 0);
      EXPECT_TRUE(session_ids.insert(session_id).second) << "history_number=" << history_number;
    }
    power_off_nodes(ids);
  }
}

INSTANTIATE_TEST_SUITE_P(SessionId, SessionRollbackScenario, testing::Bool());

TEST_F(SessionIdScenario, RestoredClusterSkipsTheLostNumbers) {
  ClusterOptions options{.replica_count = 3, .node = {.is_restored = true}};
  // At higher indexes, the restore itself moves the counter.
  while (compute_restored_first_index(2, options.config.cluster_id) >> 43 != 0) ++options.config.cluster_id;
  start_cluster(options);
  RawClient client(get_cluster(), wait_for_leader());
  const SessionId session_id = client.register_session();
  const std::uint64_t number = session_id >> kSessionSlotBits;
  EXPECT_GT(number, SessionCounter().get_next_number(get_node(1).get_clock().get_wall_ns()) +
                        (compute_restore_skip_count(0) / 2));
  EXPECT_EQ(client.register_session() >> kSessionSlotBits, number + 1);
  converge_cluster();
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
