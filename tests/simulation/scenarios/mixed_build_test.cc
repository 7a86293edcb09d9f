// Replicas with different executables and equal results.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class MixedBuildScenario : public Scenario {
 protected:
  void replace_executable(ReplicaId id) {
    crash_nodes({id});
    get_node(id).set_executable_id(id);
    start_nodes({id});
    converge_cluster();
  }

  Nanoseconds measure_duration_ns(std::size_t command_count) {
    const Nanoseconds start_ns = get_now_ns();
    commit_commands(command_count);
    return get_now_ns() - start_ns;
  }
};

TEST_F(MixedBuildScenario, ConfirmationCostsOneRoundTrip) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  const Nanoseconds uniform_duration_ns = measure_duration_ns(100);
  for (const ReplicaId id : {2, 3}) replace_executable(id);
  EXPECT_LT(measure_duration_ns(100), 2 * uniform_duration_ns);
}

TEST_F(MixedBuildScenario, RepliesAreReleasedUnderConstantLoad) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  for (const ReplicaId id : {2, 3}) {
    replace_executable(id);
    get_network().set_host_delay(id, kMillisecond);
  }
  const Fiber load(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(kMillisecond / 2)) get_client().submit_command(64);
  });
  EXPECT_LT(measure_duration_ns(20), 20 * get_cluster().get_config().heartbeat_interval_ns);
}

}  // namespace
}  // namespace flatlog
