// Where an operator's cluster.toml differs from the cluster, which is the authority on its members and settings.
#pragma once

#include "client/status_values.h"
#include "operations/cluster_view.h"

namespace flatlog {

// Each value is TOML text, or empty if its file leaves it to a default that is unknown here.
struct OutdatedSetting {
  std::string key;
  std::string file_value;
  std::string cluster_value;
};

// The functions require view.has_leader().

// Returns `config` with the leader's shared keys and options, or nullopt if the leader does not report them.
std::optional<Config> fetch_leader_config(AdminClient& client, const ClusterView& view, const Config& config,
                                          Nanoseconds timeout_ns);

// Returns the settings with which a node of `config` would not run as the leader does. A higher capacity or size is not
// among them, because it is how an increase begins. `type` is null unless the state machine is built in.
// `local_settings` are those that `type` derives from `config`; without them, only the state machine's options that the
// file sets are known.
std::vector<OutdatedSetting> list_outdated_settings(const ClusterView& view, const Config& config,
                                                    const std::optional<Config>& leader_config,
                                                    const StateMachineType* type,
                                                    const std::optional<StateMachineSettings>& local_settings = {});

// Returns the members for which `config` has no table.
std::vector<Member> list_unconfigured_members(const ClusterView& view, const Config& config);

// Logs a warning for each of `settings` whose value in the file at `config_path` is known.
void log_outdated_settings(const std::filesystem::path& config_path, std::span<const OutdatedSetting> settings);

}  // namespace flatlog
