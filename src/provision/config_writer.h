#pragma once

#include <string>

#include "config/config.h"

namespace flatlog {

// Returns the commented text of cluster.toml. Paths are written as they are.
// `type` has the defaults of the state machine's options. If it is null, no option is written as a comment.
std::string format_config(const Config& config, const StateMachineType* type = nullptr);

}  // namespace flatlog
