// Entries that queue on a saturated link arrive late but steadily.
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class SaturatedLinkScenario : public Scenario {
 protected:
  void run_with_saturated_links(std::size_t replica_count, bool (*is_saturated)(ReplicaId source)) {
    ClusterOptions options{.replica_count = replica_count};
    options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    options.config.segment_size_bytes *= 16;
    start_cluster(options);
    set_drop_rule([is_saturated](const PeerFrame& frame) {
      return frame.type == PeerMessageType::kAppendRequest && is_saturated(frame.source);
    });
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
  }
};

TEST_F(SaturatedLinkScenario, SteadyDeliveryBehindAQueueCausesNoElection) {
  for (const std::size_t replica_count : {3, 5}) {
    run_with_saturated_links(replica_count, [](ReplicaId /*source*/) { return true; });
    EXPECT_EQ(get_history().get_leader_count(), 1) << "replica_count=" << replica_count;
    deliver_frames(std::exchange(get_dropped_frames(), {}));
    heal_network();
    advance_time(100 * kMillisecond);  // The leader refuses commands until it has applied its backlog.
    converge_cluster();
  }
}

// See journal/bugs/consensus/saturated-links-cause-step-downs.md.
TEST_F(SaturatedLinkScenario, KnownIssueLeaderWithTheOnlySaturatedLinksKeepsLeading) {
  run_with_saturated_links(3, [](ReplicaId source) { return source == 1; });
  const bool is_replaced = !get_node(1).is_leader();
  deliver_frames(std::exchange(get_dropped_frames(), {}));
  heal_network();
  check_known_issue(is_replaced, "replica 1 leads although its queue takes 2 s");
}

}  // namespace
}  // namespace flatlog
