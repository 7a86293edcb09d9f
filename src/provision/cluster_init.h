// Creates the files of a new cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "config/config.h"
#include "provision/peak_sizing.h"
#include "provision/port_range.h"

namespace flatlog {

struct ClusterInitOptions {
  std::filesystem::path directory;  // Created if missing.
  std::size_t replica_count = 5;
  std::uint16_t base_port = 7400;  // 0 selects kClusterPortCount ports that are free on loopback now.
  // Empty: loopback. Otherwise node N, replica or observer, runs on hosts[(N - 1) % hosts.size()].
  std::vector<std::string> hosts;
  std::vector<std::string> overrides;  // KEY=VALUE, or replica.ID.KEY=VALUE. The last value of a key wins.
  std::size_t observer_count = 0;      // Their ids follow the replicas'.
  std::size_t observer_fan_out = 4;    // Observers that one node feeds.
  bool use_tls = false;                // Implied by `hosts`, unless insecure=true is set.
  ExpectedLoad load;                   // What to size for. Overrides take precedence.
  // Supplies the keys and defaults of the selected state machine's table, if it is among these.
  std::vector<StateMachineType> state_machine_types;
  // Assigned as `hosts` are. The replicas of the first one are preferred as leaders.
  std::vector<std::string> sites;
};

// Writes the commented cluster.toml, and the CA and certificates if TLS is used, and returns the file's
// path. Throws Error, before writing anything, if the file exists or an option is invalid.
std::filesystem::path init_cluster(const ClusterInitOptions& options);

}  // namespace flatlog
