#include "operations/config_differences.h"

#include <set>

#include "base/logging.h"
#include "config/config_keys.h"
#include "config/shared_keys.h"

namespace flatlog {
namespace {

using OutdatedSettings = std::vector<OutdatedSetting>;

// Compares what the leader's status has, and returns the keys that this covers.
std::set<std::string> compare_reported_settings(const ClusterView& view, const Config& config,
                                                const StateMachineType* type,
                                                const std::optional<StateMachineSettings>& local_settings,
                                                OutdatedSettings& outdated_settings) {
  const StateMachineType& names = type != nullptr ? *type : view.get_type(view.get_leader().id);
  StatusDetails details = view.get_leader_details();
  const std::vector<NamedSetting> cluster_settings = list_settings(view.get_leader(), details, &names);
  details.local_settings.max_sessions = config.max_sessions;
  details.local_settings.max_window_slots = config.max_window_slots;
  details.local_settings.state_machine = local_settings.value_or(details.local_settings.state_machine);
  details.node_settings = {config.max_connections, config.session_timeout_ns, config.heartbeat_interval_ns,
                           config.election_timeout_ns};
  const std::vector<NamedSetting> file_settings = list_settings(view.get_leader(), details, &names);

  std::set<std::string> keys;
  for (const NamedSetting& setting : cluster_settings) {
    const bool is_option = find_cluster_key(setting.key) == nullptr;
    // An embedded state machine may report a parameter in another unit than its option has.
    if (is_option && std::ranges::count(names.capacity_names, setting.key) == 0 &&
        (type == nullptr || std::ranges::count(names.parameter_names, setting.key) == 0)) {
      continue;
    }
    keys.insert(setting.key);
    const std::uint64_t cluster_value =
        std::max(setting.configured_value, setting.is_capacity ? setting.effective_value : 0);
    std::optional<std::uint64_t> file_value;
    if (!is_option || local_settings) {
      const auto file_setting = std::ranges::find(file_settings, setting.key, &NamedSetting::key);
      file_value = file_setting != file_settings.end() ? file_setting->configured_value : 0;
    } else if (const auto option = config.state_machine_options.find(setting.key);
               option != config.state_machine_options.end() && option->second != 0) {
      file_value = option->second;  // A type may derive a value from 0.
    }
    const std::uint64_t value = file_value.value_or(0);
    if (setting.is_capacity ? value < cluster_value : value != cluster_value)
      outdated_settings.push_back(
          {setting.key, file_value ? std::to_string(value) : "", std::to_string(cluster_value)});
  }
  return keys;
}

void compare_shared_keys(const Config& config, const Config& leader_config, const std::set<std::string>& excluded_keys,
                         OutdatedSettings& outdated_settings) {
  const auto compare_key = [&](const std::string& key, const auto& format_value) {
    OutdatedSetting setting{key, format_value(config), format_value(leader_config)};
    if (!excluded_keys.contains(key) && setting.file_value != setting.cluster_value)
      outdated_settings.push_back(std::move(setting));
  };
  for (const Key<Config>& key : get_cluster_keys()) compare_key(std::string(key.name), key.codec.format_value);
  StateMachineOptions options = config.state_machine_options;
  options.insert(leader_config.state_machine_options.begin(), leader_config.state_machine_options.end());
  for (const auto& option : options) {
    compare_key(option.first, [&](const Config& each) {
      const auto value = each.state_machine_options.find(option.first);
      return value == each.state_machine_options.end() ? "" : std::to_string(value->second);
    });
  }
}

}  // namespace

std::optional<Config> fetch_leader_config(AdminClient& client, const ClusterView& view, const Config& config,
                                          Nanoseconds timeout_ns) {
  const NodeReply reply = client.send_to_node(view.get_leader_node(), RequestType::kGetSharedKeys, {}, timeout_ns);
  if (!reply.is_ok()) return std::nullopt;
  return apply_shared_keys(config, {reinterpret_cast<const char*>(reply.payload.data()), reply.payload.size()});
}

std::vector<OutdatedSetting> list_outdated_settings(const ClusterView& view, const Config& config,
                                                    const std::optional<Config>& leader_config,
                                                    const StateMachineType* type,
                                                    const std::optional<StateMachineSettings>& local_settings) {
  OutdatedSettings settings;
  std::set<std::string> compared_keys = compare_reported_settings(view, config, type, local_settings, settings);
  const ReplicaStatus& leader = view.get_leader();
  compared_keys.insert("ring_size_mib");
  if (config.ring_size_bytes < leader.ring_capacity_bytes) {
    settings.push_back({"ring_size_mib", std::to_string(config.ring_size_bytes / kMebibyte),
                        std::to_string(leader.ring_capacity_bytes / kMebibyte)});
  }
  // A new replica may divide a log of the same size into other segments.
  const std::size_t min_segment_count = leader.log_capacity_bytes / config.segment_size_bytes;
  if (config.segment_count >= min_segment_count) {
    compared_keys.insert({"segment_size_mib", "segment_count"});
  } else if (!leader_config) {
    // Either key may be the outdated one, so no warning names a value.
    settings.push_back({"segment_count", "", std::to_string(min_segment_count)});
  }
  if (!leader_config) return settings;
  // load_config lowers this key to half a segment, so a difference may be only that of the segments.
  if (std::min(config.max_write_bytes, leader_config->max_write_bytes) >=
      std::min(config.segment_size_bytes, leader_config->segment_size_bytes) / 2) {
    compared_keys.insert("max_write_kib");
  }
  compare_shared_keys(config, *leader_config, compared_keys, settings);
  return settings;
}

std::vector<Member> list_unconfigured_members(const ClusterView& view, const Config& config) {
  std::vector<Member> members;
  for (const Member& member : view.get_membership().get_members()) {
    if (std::ranges::count(config.nodes, member.id, &NodeConfig::id) == 0) members.push_back(member);
  }
  return members;
}

void log_outdated_settings(const std::filesystem::path& config_path, std::span<const OutdatedSetting> settings) {
  for (const OutdatedSetting& setting : settings) {
    if (setting.file_value.empty()) continue;
    log_message(LogLevel::kWarning, "{} has {}={}, but the cluster runs with {}", config_path.string(), setting.key,
                setting.file_value, setting.cluster_value.empty() ? "the default" : setting.cluster_value);
  }
}

}  // namespace flatlog
