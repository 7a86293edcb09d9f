// Reads cluster.toml.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "config/config.h"

namespace flatlog {

inline constexpr std::string_view kConfigFileName = "cluster.toml";

// Returns the validated configuration, with absolute paths. If the file's state machine is among
// `types`, the keys of its table are checked too. Throws Error with the line and the remedy.
Config load_config(const std::filesystem::path& path, std::span<const StateMachineType> types = {});

// The same, for `text` that is or will be stored at `path`.
Config parse_config(std::string_view text, const std::filesystem::path& path,
                    std::span<const StateMachineType> types = {});

// Returns the type's default options, overridden by the file's. Throws Error if the file names another
// state machine or a key that the type does not have.
StateMachineOptions get_state_machine_options(const Config& config, const StateMachineType& type);

// Returns a name that is equal for the nodes of one host: "localhost" for all loopback addresses.
std::string_view get_canonical_host(const NodeConfig& node);

}  // namespace flatlog
