// TCP and UDP on Linux, in plaintext or with mutual TLS 1.3.
#pragma once

#include <cstddef>
#include <functional>
#include <limits>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "io/network.h"
#include "tls/certificate_expiries.h"
#include "tls/certificates.h"

namespace flatlog {

// Returns the numeric addresses of a host name, or throws Error. It may block.
using HostLookup = std::function<std::vector<std::string>(const std::string& name)>;
std::vector<std::string> lookup_system_host(const std::string& name);

struct LinuxNetworkOptions {
  ClusterId cluster_id = 0;
  ReplicaId node_id = 0;  // 0 in a client.
  // A loopback address is bound as given. For any other, the port is bound on all interfaces.
  std::optional<Address> listen_address;
  bool insecure = false;  // Allows plaintext outside loopback.
  std::optional<TlsFiles> tls;
  // Without `tls` and `insecure`, the remote side must run as this user, as root, or as the owner of one of these.
  std::vector<std::filesystem::path> node_directories;
  CertificateExpiries* certificate_expiries = nullptr;  // Optional, for a node. It outlives the Network.
  Nanoseconds handshake_timeout_ns = 5 * kSecond;
  // Incoming connections that have not finished the handshake. At the limit, a new one replaces the
  // oldest, once that has used a twentieth of handshake_timeout_ns.
  std::size_t max_pending_handshakes = 512;
  // No connection is accepted while this many are open, so that descriptors remain for the node's own use. Clients get
  // fewer, which leaves room for the other channels.
  std::size_t max_connection_count = std::numeric_limits<std::size_t>::max();
  std::size_t max_tls_session_count = 4096;  // That a node keeps for resumption.
  // Has all that hot threads use of a connection. It is thread-safe, and outlives the Network.
  std::pmr::memory_resource* connection_memory = std::pmr::new_delete_resource();
  HostLookup lookup_host = lookup_system_host;
  // A TLS connection replaces its sending key after this much data, within the AES-GCM limit of RFC 8446.
  std::size_t key_update_interval_bytes = 128 * kGibibyte;
};

// Binds the port and starts the background threads, which inherit the caller's affinity. Throws Error if
// the port is in use, a TLS file is invalid, or listen_address is not loopback and neither `tls` nor
// `insecure` is set. The Network must outlive everything that it creates.
std::unique_ptr<Network> create_linux_network(const LinuxNetworkOptions& options);

// Returns the most memory that TLS takes in a node with `client_count` client connections and `bulk_count` connections
// of peers and subscribers.
std::size_t compute_max_tls_bytes(const LinuxNetworkOptions& options, std::size_t client_count, std::size_t bulk_count);

// Raises the soft limit of open descriptors to the hard limit, and grows the descriptor table now,
// because growing it later stalls threads. Throws Error if `descriptor_count` exceeds the limit.
// It is fastest before the process starts threads. Returns the limit.
std::size_t reserve_descriptors(std::size_t descriptor_count);

}  // namespace flatlog
