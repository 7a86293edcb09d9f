// The part of StatusDetails that comes from the files of a node.
#pragma once

#include <array>
#include <cstdint>

namespace flatlog {

struct DiskSpace {
  std::uint64_t free_bytes = 0;
  std::uint64_t size_bytes = 0;
};

// Expiries are seconds since the Unix epoch.
struct CertificateStatus {
  std::int64_t node_expiry_s = 0;
  std::int64_t authority_expiry_s = 0;  // The earliest in the chain above the node's certificate.
  std::int64_t client_expiry_s = 0;     // The earliest among the clients, subscribers and admins that have connected.
  std::array<char, 64> client_name{};   // That certificate's common name, in printable ASCII.
};

struct HostStatus {
  DiskSpace data_disk;
  DiskSpace snapshot_disk;
  CertificateStatus certificates;
};

}  // namespace flatlog
