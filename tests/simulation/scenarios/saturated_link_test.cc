// Entries that queue on a saturated link arrive late but steadily.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

using SaturatedLinkScenario = Scenario;

TEST_F(SaturatedLinkScenario, SteadyDeliveryBehindAQueueCausesNoElection) {
  for (const std::size_t replica_count : {3, 5}) {
    ClusterOptions options{.replica_count = replica_count};
    options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    options.config.segment_size_bytes *= 16;
    start_cluster(options);
    set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendRequest; });
    std::vector<PeerFrame>& queue = get_dropped_frames();
    // In each step, two commands arrive, and each link delivers its frames up to the first one with an entry.
    for (int step = 0; step < 100; ++step) {
      for (int count = 0; count < 2; ++count) {
        get_client().submit_command();
        advance_time(20 * kMillisecond);
      }
      std::vector<bool> is_link_busy(replica_count + 1);
      for (const PeerFrame& frame : std::exchange(queue, {})) {
        if (is_link_busy[frame.destination]) {
          queue.push_back(frame);
        } else {
          is_link_busy[frame.destination] = frame.bytes.size() > sizeof(AppendRequest);
          deliver_frames({frame});
        }
      }
    }
    EXPECT_EQ(get_history().get_leader_count(), 1) << "replica_count=" << replica_count;
    deliver_frames(std::exchange(queue, {}));
    heal_network();
    advance_time(100 * kMillisecond);  // The leader refuses commands until it has applied its backlog.
    converge_cluster();
  }
}

}  // namespace
}  // namespace flatlog
