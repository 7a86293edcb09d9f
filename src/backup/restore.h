#pragma once

#include <filesystem>

#include "config/config.h"

namespace flatlog {

// Keeps a cluster whose restore fails or is interrupted from starting empty. Does nothing to one that has been used.
void save_intent_if_unused(const std::filesystem::path& config_path, const Config& config);

}  // namespace flatlog
