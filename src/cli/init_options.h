// The options that `init` and `cluster` share.
#pragma once

#include "cli/common_options.h"
#include "config/cluster_init.h"

namespace flatlog {

void add_init_options(CLI::App& command, ClusterInitOptions& options);

// Completes the parsed `options` of `command`, and calls init_cluster.
std::filesystem::path run_init(const CLI::App& command, ClusterInitOptions options);

}  // namespace flatlog
