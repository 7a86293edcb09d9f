// Selects free ports for a cluster on loopback.
#pragma once

#include <cstdint>

#include "os/file_descriptor.h"

namespace flatlog {

inline constexpr std::size_t kClusterPortCount = 100;

// Returns the lower bound of net.ipv4.ip_local_port_range, or 0 if it is unreadable.
int read_first_ephemeral_port();

struct PortRange {
  std::uint16_t base_port = 0;
  FileDescriptor claim;  // While it is open, claim_port_range returns other ranges in every process.
};

// Returns kClusterPortCount ports that are free on loopback now. They are below
// `first_ephemeral_port` if that is at least 10100, so no outgoing connection takes a stopped node's port.
PortRange claim_port_range(int first_ephemeral_port = read_first_ephemeral_port());

}  // namespace flatlog
