#pragma once

#include <cstdint>

namespace flatlog {

// Tells a reboot of a host from a move of a data directory to another one. Both hashes cover marker_directory.
struct HostIdentity {
  std::uint64_t machine_hash = 0;    // Of the machine id; 0 if the host has none.
  std::uint64_t directory_hash = 0;  // Of the data directory's inode, which a copy of the files does not preserve.

  [[nodiscard]] bool is_same_host(const HostIdentity& other) const {
    return (machine_hash != 0 && machine_hash == other.machine_hash) || directory_hash == other.directory_hash;
  }
  bool operator==(const HostIdentity&) const = default;
};

}  // namespace flatlog
