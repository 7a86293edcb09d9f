#pragma once

#include "config/config_file.h"
#include "session/replicated_state.h"

namespace flatlog {

// A copy of the replicas' state outside a replica, with the capacities of `config`. Memory is touched
// only as it is used. `type` outlives it.
struct LocalState {
  LocalState(const Config& config, const StateMachineType& type)
      : state(type, get_state_machine_options(config, type), {config.max_sessions, config.max_window_slots}, arena,
              config.skipped_commands) {
    state.throw_on_divergence();
    arena.shrink_address_space();
  }

  Arena arena;
  ReplicatedState state;
};

}  // namespace flatlog
