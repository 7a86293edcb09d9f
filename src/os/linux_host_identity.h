#pragma once

#include <filesystem>

#include "io/host_identity.h"

namespace flatlog {

// `data_directory` must exist. `root` replaces "/" in tests.
HostIdentity read_host_identity(const std::filesystem::path& data_directory,
                                const std::filesystem::path& marker_directory, const std::filesystem::path& root = "/");

}  // namespace flatlog
