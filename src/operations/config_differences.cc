#include "operations/config_differences.h"

#include "base/logging.h"
#include "config/config_keys.h"

namespace flatlog {

std::vector<OutdatedSetting> list_outdated_settings(const ClusterView& view, const Config& config,
                                                    const StateMachineType* type,
                                                    const std::optional<StateMachineSettings>& local_settings) {
  const StateMachineType& names = type != nullptr ? *type : view.get_type(view.get_leader().id);
  StatusDetails details = view.get_leader_details();
  const std::vector<NamedSetting> cluster_settings = list_settings(view.get_leader(), details, &names);
  details.local_settings.max_sessions = config.max_sessions;
  details.local_settings.max_window_slots = config.max_window_slots;
  details.local_settings.state_machine = local_settings.value_or(details.local_settings.state_machine);
  details.node_settings = {config.max_connections, config.session_timeout_ns, config.heartbeat_interval_ns,
                           config.election_timeout_ns};
  const std::vector<NamedSetting> file_settings = list_settings(view.get_leader(), details, &names);

  std::vector<OutdatedSetting> outdated_settings;
  for (const NamedSetting& setting : cluster_settings) {
    const bool is_option = find_cluster_key(setting.key) == nullptr;
    if (is_option && std::ranges::count(names.capacity_names, setting.key) == 0 &&
        std::ranges::count(names.parameter_names, setting.key) == 0) {
      continue;  // No key of the file is known to set it.
    }
    OutdatedSetting outdated{setting.key, std::nullopt, setting.configured_value, is_option && !setting.is_capacity};
    if (setting.is_capacity) outdated.cluster_value = std::max(setting.configured_value, setting.effective_value);
    if (!is_option || local_settings) {
      const auto file_setting = std::ranges::find(file_settings, setting.key, &NamedSetting::key);
      outdated.file_value = file_setting != file_settings.end() ? file_setting->configured_value : 0;
    } else if (const auto option = config.state_machine_options.find(setting.key);
               option != config.state_machine_options.end() && option->second != 0) {
      outdated.file_value = option->second;  // A type may derive a value from 0.
    }
    const std::uint64_t value = outdated.file_value.value_or(0);
    if (setting.is_capacity ? value < outdated.cluster_value : value != outdated.cluster_value)
      outdated_settings.push_back(outdated);
  }
  const auto add_size = [&](const char* key, std::uint64_t file_value, std::uint64_t cluster_value) {
    if (file_value < cluster_value) outdated_settings.push_back({key, file_value, cluster_value});
  };
  const ReplicaStatus& leader = view.get_leader();
  add_size("ring_size_mib", config.ring_size_bytes / kMebibyte, leader.ring_capacity_bytes / kMebibyte);
  add_size("segment_count", config.segment_count, leader.log_capacity_bytes / config.segment_size_bytes);
  return outdated_settings;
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
    if (!setting.file_value) continue;
    log_message(LogLevel::kWarning, "{} has {}={}, but the cluster runs with {}", config_path.string(), setting.key,
                *setting.file_value, setting.cluster_value);
  }
}

}  // namespace flatlog
