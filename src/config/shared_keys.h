// The keys of cluster.toml that do not describe a host, so that a new replica should have the members' values.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "config/config.h"

namespace flatlog {

bool is_shared_key(std::string_view name);

// Returns TOML text with the shared keys. The state machine's options are in the table `defaults` if they have their
// values in `default_options`, and otherwise in `options`. Returns an empty string if that exceeds `max_size_bytes`.
std::string format_shared_keys(const Config& config, const StateMachineOptions& default_options,
                               std::size_t max_size_bytes);

// Returns `config` with the keys and options of `text`, which format_shared_keys of any version has written. It adds
// no option that has its default. Returns nullopt if `text` is empty, or has an invalid value.
std::optional<Config> apply_shared_keys(Config config, std::string_view text);

}  // namespace flatlog
