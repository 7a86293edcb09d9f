// Keeps the spinning threads of two clusters on one host off the same CPUs.
#pragma once

#include <filesystem>
#include <span>

#include "flatlog/types.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Returns a descriptor that claims `cpus` for the cluster until it is closed. It is not open if another
// cluster has claimed one of them in the same `directory`, which is created if missing.
FileDescriptor claim_cpus(const std::filesystem::path& directory, ClusterId cluster_id, std::span<const int> cpus);

}  // namespace flatlog
