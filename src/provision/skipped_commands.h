#pragma once

#include <filesystem>
#include <string>

#include "protocol/session_command_id.h"

namespace flatlog {

// Adds `id` to the key skipped_commands of the file, and keeps the rest of its text. Returns the key's new line.
std::string add_skipped_command(const std::filesystem::path& config_path, const SessionCommandId& id);

}  // namespace flatlog
