// Builds the Linux Network of a process from the cluster's configuration.
#pragma once

#include <memory>
#include <string_view>

#include "config/config.h"
#include "net/linux_network.h"

namespace flatlog {

// Returns the options of a process that only dials. With TLS it presents `certificate_name`, such as
// "client", "subscriber" or "admin".
LinuxNetworkOptions make_client_network_options(const Config& config, std::string_view certificate_name);

// Returns the options of the replica or observer `id`, which listens on its address and presents node-ID.
LinuxNetworkOptions make_node_network_options(const Config& config, ReplicaId id);

inline std::unique_ptr<Network> create_client_network(const Config& config, std::string_view certificate_name) {
  return create_linux_network(make_client_network_options(config, certificate_name));
}

}  // namespace flatlog
