#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <optional>

#include "os/file_descriptor.h"

namespace flatlog {

// Unique among the files that are open.
struct InodeId {
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint64_t number = 0;

  bool operator==(const InodeId&) const = default;
};

struct InodeStatus {
  InodeId id;
  std::uint64_t size_bytes = 0;
};

// Takes the arguments of openat; an empty `path` selects `descriptor` itself. Returns nullopt after any error.
// It requests no timestamp, because from Linux 6.13 that would make the file's next write update its inode.
inline std::optional<InodeStatus> read_inode_status(int descriptor, const char* path) {
  struct statx status{};
  if (statx(descriptor, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status) != 0) {
    return std::nullopt;
  }
  return InodeStatus{{status.stx_dev_major, status.stx_dev_minor, status.stx_ino}, status.stx_size};
}

// After an error, the result matches no file.
inline InodeId read_inode_id(const FileDescriptor& file) {
  return read_inode_status(file.get(), "").value_or(InodeStatus{}).id;
}

}  // namespace flatlog
