#include "config/shared_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/check.h"
#include "config/config_keys.h"

namespace flatlog {

bool is_shared_key(std::string_view name) {
  // The cluster's identity, a host's paths and CPUs, and what no host may be allowed without its operator's consent.
  // clang-format off
  constexpr std::string_view kLocalKeys[] = {
      "cluster_id", "state_machine", "tls",
      "tls_directory", "metrics_host", "marker_directory", "disk_backend", "thread_mode", "leader_cpus",
      "background_cpus", "generator_cpus",
      "insecure", "fault_injection", "allow_volatile_storage", "emulated_write_latency_us",
      "emulated_site_round_trip_us"};
  // clang-format on
  return find_cluster_key(name) != nullptr && std::ranges::count(kLocalKeys, name) == 0;
}

std::string format_shared_keys(const Config& config, const StateMachineOptions& default_options,
                               std::size_t max_size_bytes) {
  std::ostringstream text;
  for (const Key<Config>& key : get_cluster_keys()) {
    if (is_shared_key(key.name)) text << key.name << " = " << key.codec.format_value(config) << '\n';
  }
  toml::table options;
  toml::table defaults;
  for (const auto& option : config.state_machine_options) {
    const bool is_default = std::ranges::count(default_options, option) > 0;
    (is_default ? defaults : options).insert(option.first, static_cast<std::int64_t>(option.second));
  }
  text << "[options]\n" << options << "\n[defaults]\n" << defaults << '\n';
  return text.view().size() <= max_size_bytes ? text.str() : "";
}

std::optional<Config> apply_shared_keys(Config config, std::string_view text) {
  try {
    const toml::table root = toml::parse(text);
    const toml::table* options = root["options"].as_table();
    const toml::table* defaults = root["defaults"].as_table();
    if (options == nullptr || defaults == nullptr) return std::nullopt;
    for (const auto& [name, value] : root) {
      if (is_shared_key(name)) set_cluster_key(config, name, value);
    }
    const StateMachineOptions file_options = std::exchange(config.state_machine_options, {});
    for (const auto& [name, value] : *defaults) {
      if (file_options.contains(std::string(name))) set_state_machine_key(config, nullptr, name, value);
    }
    for (const auto& [name, value] : *options) set_state_machine_key(config, nullptr, name, value);
    return config;
  } catch (const toml::parse_error&) {
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace flatlog
