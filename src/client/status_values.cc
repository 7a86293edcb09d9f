#include "client/status_values.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "protocol/type_names.h"
#include "tls/certificates.h"

namespace flatlog {

std::vector<NamedSetting> list_settings(const ReplicaStatus& status, const StatusDetails& details,
                                        const StateMachineType* type) {
  const ClusterSettings& local = details.local_settings;
  const ClusterSettings& logged = status.settings;
  std::vector<NamedSetting> settings = {{"max_sessions", local.max_sessions, logged.max_sessions, true},
                                        {"max_window_slots", local.max_window_slots, logged.max_window_slots, true}};
  // The node's version may lack a setting of `type`. Versions before 0.3.0 report no names.
  const StateMachineType node_type =
      type != nullptr && details.names == EncodedNames{} ? *type : decode_names(details.names);
  const auto add_logged_settings = [&](auto names, auto values, bool is_capacity) {
    for (std::size_t index = 0; index < (local.state_machine.*values).size(); ++index) {
      NamedSetting setting{type == nullptr ? "" : (type->*names)[index], (local.state_machine.*values)[index],
                           (logged.state_machine.*values)[index], is_capacity};
      if ((setting.key.empty() || (node_type.*names)[index].empty()) && setting.configured_value == 0) continue;
      if (type != nullptr && type->has_extra_capacity && setting.key == type->parameter_names.back())
        setting.is_capacity = true;
      if (setting.key.empty()) setting.key = fmt::format("{}_{}", is_capacity ? "capacity" : "parameter", index);
      settings.push_back(setting);
    }
  };
  add_logged_settings(&StateMachineType::capacity_names, &StateMachineSettings::capacities, /*is_capacity=*/true);
  add_logged_settings(&StateMachineType::parameter_names, &StateMachineSettings::parameters, /*is_capacity=*/false);
  const auto add_node_setting = [&](const char* key, std::uint64_t value) { settings.push_back({key, value, value}); };
  const NodeSettings& node = details.node_settings;
  add_node_setting("max_connections", node.max_connections);
  add_node_setting("session_timeout_ms", node.session_timeout_ns / kMillisecond);
  add_node_setting("heartbeat_interval_ms", node.heartbeat_interval_ns / kMillisecond);
  add_node_setting("election_timeout_ms", node.election_timeout_ns / kMillisecond);
  return settings;
}

std::vector<NamedResultCount> list_result_counts(const StatusDetails& details, const StateMachineType& type) {
  std::vector<NamedResultCount> counts;
  for (std::size_t code = 0; code < std::min(type.result_names.size(), kMaxResultCodes); ++code) {
    counts.push_back({type.result_names[code], code != 0, details.result_counts[code]});
  }
  return counts;
}

std::vector<NamedCertificate> list_certificates(ReplicaId id, const StatusDetails& details) {
  const CertificateStatus& status = details.host.certificates;
  std::vector<NamedCertificate> certificates = {{"node", get_node_certificate_name(id), status.node_expiry_s},
                                                {"ca", "ca", status.authority_expiry_s},
                                                {"client", decode_text(status.client_name), status.client_expiry_s}};
  std::erase_if(certificates, [](const NamedCertificate& certificate) { return certificate.expiry_s == 0; });
  return certificates;
}

std::vector<NamedDisk> list_disks(const StatusDetails& details) {
  std::vector<NamedDisk> disks = {{"data", details.host.data_disk}, {"snapshot", details.host.snapshot_disk}};
  std::erase_if(disks, [](const NamedDisk& disk) { return disk.space.size_bytes == 0; });
  return disks;
}

double compute_archive_lag_ratio(const ArchiveStatus& archive) {
  return static_cast<double>(archive.lag_segment_count) /
         static_cast<double>(std::max<std::uint64_t>(archive.segment_count, 1));
}

}  // namespace flatlog
