// The options that `init` and `cluster` share.
#pragma once

#include "cli/common_options.h"
#include "provision/cluster_init.h"

namespace flatlog {

void add_init_options(CLI::App& command, ClusterInitOptions& options);

// Calls init_cluster with the built-in state machines.
std::filesystem::path run_init(ClusterInitOptions options);

}  // namespace flatlog
