// Runs a replica with a state machine.
#pragma once

#include <filesystem>

#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

// Runs the replica or observer `id` of the cluster in `config_path` until SIGINT or SIGTERM, on which a
// leader first transfers leadership. Call it before starting other threads. Throws Error if the replica
// cannot start. A failure while it runs, such as a disk error, ends the process with exit status 1.
// A stop signal during startup ends it with status 0, as does a stop while the log's reader takes nothing. SIGPIPE and
// SIGXFSZ are ignored from this call on.
void run_server(const std::filesystem::path& config_path, ReplicaId id, const StateMachineType& type);

}  // namespace flatlog
