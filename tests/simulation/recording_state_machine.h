#pragma once

#include "flatlog/state_machine.h"
#include "simulation/history.h"

namespace flatlog {

// Returns a state machine that reports to `history`, and whose results are StateDigests. Its options
// are "capacity", "snapshot_padding_bytes" and "timer_interval_ns" (0: no timer).
StateMachineType create_recording_type(History& history);

}  // namespace flatlog
