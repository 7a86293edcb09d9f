#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

using ResultProbeScenario = Scenario;

TEST_F(ResultProbeScenario, ProbeWaitsForVotersThatApplyLate) {
  start_cluster({.replica_count = 3});
  advance_time(kSecond);
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 1; });
  const Index record_index = get_status(1).last_index + 2;
  get_client().submit_command();
  for (int count = 0; count < 1000; ++count, advance_time(kMillisecond)) {
    std::vector<PeerFrame> frames = std::exchange(get_dropped_frames(), {});
    std::erase_if(frames, [](const PeerFrame& frame) { return frame.type != PeerMessageType::kAppendResponse; });
    for (PeerFrame& frame : frames) {
      store_struct(MutableBytes(frame.bytes).subspan(offsetof(AppendResponse, applied)), ResultProbe{.index = 1});
    }
    deliver_frames(frames);
  }
  EXPECT_EQ(get_status(1).commit_index, record_index);
}

}  // namespace
}  // namespace flatlog
