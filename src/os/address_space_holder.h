#pragma once

#include <sys/types.h>

#include <cstddef>
#include <vector>

#include "os/file_descriptor.h"

namespace flatlog {

// An idle child process that shares this one's address space, and exits right after it. Linux frees a dying process's
// memory, at about 4 ms per GiB, before it closes the sockets. With a second owner, the sockets close first, so peers
// notice a crash at once. See journal/failure-detection.md.
class AddressSpaceHolder {
 public:
  // Logs a warning if the child cannot be started.
  AddressSpaceHolder();
  ~AddressSpaceHolder();
  AddressSpaceHolder(const AddressSpaceHolder&) = delete;
  AddressSpaceHolder& operator=(const AddressSpaceHolder&) = delete;

 private:
  std::vector<std::byte> stack_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;  // The child exits when it is closed.
  pid_t process_id_ = -1;
};

}  // namespace flatlog
