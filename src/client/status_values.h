// The values of StatusDetails under the names that the metrics and `flatlog status` share.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "flatlog/state_machine.h"
#include "protocol/admin_messages.h"
#include "protocol/status_details.h"

namespace flatlog {

struct NamedSetting {
  std::string key;                     // As in cluster.toml.
  std::uint64_t configured_value = 0;  // In the node's file when it started.
  std::uint64_t effective_value = 0;   // 0 if it takes effect through the log, and the log has no settings yet.
  bool is_capacity = false;            // It is the size of a table.
};

// Returns the settings that all members should have in common. `type` may be null.
std::vector<NamedSetting> list_settings(const ReplicaStatus& status, const StatusDetails& details,
                                        const StateMachineType* type);

struct NamedResultCount {
  std::string name;
  bool is_decline = false;
  ResultCount value;
};

std::vector<NamedResultCount> list_result_counts(const StatusDetails& details, const StateMachineType& type);

struct NamedCertificate {
  std::string kind;  // "node", "ca" or "client".
  std::string name;
  std::int64_t expiry_s = 0;
};

// Empty without TLS.
std::vector<NamedCertificate> list_certificates(ReplicaId id, const StatusDetails& details);

struct NamedDisk {
  std::string directory;  // "data" or "snapshot".
  DiskSpace space;
};

std::vector<NamedDisk> list_disks(const StatusDetails& details);

// Returns the share of the node's log, from 0 to 1, that was written after the archive's last entry.
double compute_archive_lag_ratio(const ArchiveStatus& archive);

}  // namespace flatlog
