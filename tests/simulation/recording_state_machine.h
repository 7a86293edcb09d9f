#pragma once

#include "flatlog/table.h"
#include "simulation/history.h"

namespace flatlog {

// A query whose deadline exists once the state has `command_count` commands, as if the last one had set a timer.
struct TimerQuery {
  std::uint64_t command_count = 0;
  Nanoseconds deadline_ns = 0;  // 0 is just after the last entry's timestamp.
};

// Returns a state machine that reports to `history`, and whose results are StateDigests. Its options
// are "capacity", "snapshot_padding_bytes" and "timer_interval_ns" (0: no timer).
StateMachineType create_recording_type(History& history);

// Returns such a state machine as a part of another one, which has `tables`.
std::unique_ptr<TableStateMachine> create_recorder(History& history, const StateMachineOptions& options,
                                                   TableSet& tables);

}  // namespace flatlog
