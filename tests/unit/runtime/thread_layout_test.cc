#include "runtime/thread_layout.h"

#include <gmock/gmock.h>

namespace flatlog {
namespace {

using testing::ElementsAre;

Config make_config(std::size_t replica_count, std::size_t max_connections = 4096) {
  Config config;
  config.nodes.resize(replica_count);
  config.max_connections = max_connections;
  return config;
}

CpuMap make_dedicated_map(std::size_t leader_cpu_count) {
  return {.is_dedicated = true, .leader_cpus = CpuList(leader_cpu_count)};
}

// Returns the counts of peer threads, worker threads and workers.
std::array<std::size_t, 3> count_threads(const Config& config, const CpuMap& cpu_map) {
  const ThreadLayout layout = plan_thread_layout(config, cpu_map);
  return {layout.peer_thread_count, layout.worker_thread_count, layout.get_worker_count()};
}

TEST(ThreadLayoutTest, CompactReplicaUsesItsCpus) {
  const Config config = make_config(5);
  EXPECT_THAT(count_threads(config, {.compact_cpu_count = 1}), ElementsAre(0, 0, 1));
  EXPECT_THAT(count_threads(config, {.compact_cpu_count = 2}), ElementsAre(0, 0, 2));
  EXPECT_THAT(count_threads(config, {.compact_cpu_count = 4}), ElementsAre(0, 2, 3));
  EXPECT_THAT(count_threads(config, {.compact_cpu_count = 8}), ElementsAre(1, 3, 4));
  EXPECT_THAT(count_threads(config, {.compact_cpu_count = 64}), ElementsAre(2, 6, 6));
}

TEST(ThreadLayoutTest, FurtherLeaderCpusGoToWorkersUnlessConnectionsAreFew) {
  EXPECT_THAT(count_threads(make_config(5), make_dedicated_map(6)), ElementsAre(2, 4, 4));
  EXPECT_THAT(count_threads(make_config(5), make_dedicated_map(10)), ElementsAre(2, 8, 8));
  EXPECT_THAT(count_threads(make_config(5, 256), make_dedicated_map(7)), ElementsAre(4, 3, 3));
}

TEST(ThreadLayoutTest, ExecutorTakesOneOfEightCpusForFewConnections) {
  const auto has_executor = [](std::size_t max_connections, std::size_t cpu_count) {
    return plan_thread_layout(make_config(5, max_connections), make_dedicated_map(cpu_count)).has_executor_thread;
  };
  EXPECT_TRUE(has_executor(256, 8));
  EXPECT_THAT(count_threads(make_config(5, 256), make_dedicated_map(8)), ElementsAre(4, 3, 3));
  EXPECT_FALSE(has_executor(256, 7));
  EXPECT_FALSE(has_executor(4096, 8));
}

TEST(ThreadLayoutTest, EachLeaderCpuHasOneThreadAndEachPeerThreadAFollower) {
  for (std::size_t cpu_count = 2; cpu_count <= 32; ++cpu_count) {
    for (std::size_t replica_count = 1; replica_count <= 8; ++replica_count) {
      const ThreadLayout layout = plan_thread_layout(make_config(replica_count), make_dedicated_map(cpu_count));
      EXPECT_EQ(layout.peer_thread_count + layout.worker_thread_count, cpu_count);
      EXPECT_LT(layout.peer_thread_count, replica_count);
      EXPECT_FALSE(layout.has_worker_on_sequencer_thread);
    }
  }
}

}  // namespace
}  // namespace flatlog
