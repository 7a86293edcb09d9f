#pragma once

#include <memory>

#include "disk/linux_disk.h"

namespace flatlog {

// The queue accepts only files of a Linux disk. A file must outlive its writes.
std::unique_ptr<WriteQueue> create_linux_write_queue(const LinuxDiskOptions& options, std::size_t depth);

}  // namespace flatlog
