#include "node/control/state_check_forwarder.h"

#include "stream/stream_connection.h"

namespace flatlog {

void StateCheckForwarder::run_step() {
  const Config& config = replica_.config;
  replica_.clock.sleep_for(config.election_timeout_ns);
  StateCheckState& state_check = replica_.tasks.state_check;
  const Index index = state_check.awaited_index;
  if (index == 0 || index == forwarded_index_) {
    forwarded_index_ = index;
    return;
  }
  const Member source = replica_.tasks.fetcher.source.load();
  if (source.id == 0) return;
  try {
    StreamConnection connection(replica_.network, replica_.clock,
                                {.id = source.id, .address = source.address, .avoids_leader = false},
                                {.type = StreamFrameType::kRequestStateCheck,
                                 .first_index = index,
                                 .idle_timeout_ns = config.recovery_timeout_ns});
    if (connection.read_frame(config.recovery_timeout_ns)) forwarded_index_ = index;
  } catch (const StreamFailure& failure) {
    // A source of version 0.4 refuses the request. After any other failure, the next step repeats it.
    if (failure.get_reason() == DisconnectReason::kInvalidRequest) state_check.refused_index = forwarded_index_ = index;
  }
}

}  // namespace flatlog
