// The state machines that the flatlog executable runs.
#pragma once

#include <filesystem>
#include <vector>

#include "config/config_file.h"
#include "flatlog/ledger.h"

namespace flatlog {

inline std::vector<StateMachineType> get_built_in_types() { return {get_ledger_type(), get_sequencer_type()}; }

// Like load_config, and also checks the table of a built-in state machine.
inline Config load_checked_config(const std::filesystem::path& path) { return load_config(path, get_built_in_types()); }

// Throws Error if `config` selects a state machine that is not built in.
const StateMachineType& get_built_in_type(const Config& config);

}  // namespace flatlog
