#include "runtime/cpu_claim.h"

#include <fcntl.h>

#include "os/private_directory.h"

namespace flatlog {
namespace {

// A claim is a read lock on one byte of the directory, so it needs no file and ends with its process.
// Each CPU has a range of this size, in which the cluster id selects the byte.
constexpr off_t kCpuRangeBytes = off_t{1} << 52;

// Returns the type of a conflicting lock for F_OFD_GETLK, which is F_UNLCK if there is none.
int control_lock(const FileDescriptor& directory, int command, std::int16_t type, off_t begin, off_t end) {
  struct flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
  if (fcntl(directory.get(), command, &lock) != 0) throw_system_error("cannot lock CPU {}", begin / kCpuRangeBytes);
  return lock.l_type;
}

}  // namespace

FileDescriptor claim_cpus(const std::filesystem::path& directory, ClusterId cluster_id, std::span<const int> cpus) {
  create_private_directory(directory);
  FileDescriptor claim = open_directory(directory);
  for (const int cpu : cpus) {
    // Both sides of the byte are non-empty, because a length of 0 means the rest of the file.
    const off_t begin = cpu * kCpuRangeBytes;
    const off_t offset = begin + 1 + static_cast<off_t>(cluster_id % (kCpuRangeBytes - 2));
    control_lock(claim, F_OFD_SETLK, F_RDLCK, offset, offset + 1);
    if (control_lock(claim, F_OFD_GETLK, F_WRLCK, begin, offset) != F_UNLCK ||
        control_lock(claim, F_OFD_GETLK, F_WRLCK, offset + 1, begin + kCpuRangeBytes) != F_UNLCK) {
      return {};
    }
  }
  return claim;
}

}  // namespace flatlog
