// How a sequencer admits the requests that have arrived during a pause.
#include <map>

#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class AdmissionRampScenario : public Scenario {
 protected:
  static constexpr std::size_t kCommandCount = 30;

  // Returns how many commands of the backlog each poll has appended.
  std::vector<std::size_t> measure_batches(bool is_spinning) {
    ClusterOptions options{.replica_count = 3};
    options.node.client_agent_count = 1;
    options.node.peer_agent_count = is_spinning ? 2 : 1;
    options.config.queue_size_bytes = kMebibyte;
    start_cluster(options);
    get_network().set_datagram_filter([](HostId /*source*/, HostId /*destination*/, Bytes /*bytes*/) { return false; });
    SimulatedClient& client = get_cluster().add_client({.window_size = 64});
    advance_time(kSecond);
    const std::size_t previous_count = get_history().get_applied_commands().size();
    get_node(get_cluster().find_leader()).pause_process(5 * kMillisecond);
    for (std::size_t count = 0; count < kCommandCount; ++count) {
      client.submit_command(64);
      client.submit_query();  // Consecutive commands would be one record.
    }
    advance_time(100 * kMillisecond);
    const auto commands = std::span(get_history().get_applied_commands()).subspan(previous_count);
    EXPECT_EQ(commands.size(), kCommandCount);
    std::map<Nanoseconds, std::size_t> counts_by_time;
    for (const auto& command : commands) ++counts_by_time[command.timestamp_ns];
    std::vector<std::size_t> counts;
    counts.reserve(counts_by_time.size());
    for (const auto& [time_ns, count] : counts_by_time) counts.push_back(count);
    return counts;
  }
};

TEST_F(AdmissionRampScenario, SpinningSequencerAdmitsABacklogInGrowingSteps) {
  const std::vector<std::size_t> counts = measure_batches(true);
  ASSERT_GE(counts.size(), 4);
  EXPECT_LE(counts[0], 4);
  EXPECT_GT(counts[2], counts[0]);
  EXPECT_LE(counts.size(), 10);
}

TEST_F(AdmissionRampScenario, SleepingSequencerAdmitsABacklogAtOnce) { EXPECT_GT(measure_batches(false).at(0), 15); }

}  // namespace
}  // namespace flatlog
