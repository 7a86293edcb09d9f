#pragma once

#include <string>

#include "config/config.h"

namespace flatlog {

// Returns the commented text of cluster.toml. Paths are written as they are.
std::string format_config(const Config& config);

}  // namespace flatlog
