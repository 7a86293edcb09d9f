#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "provision/cluster_init.h"

namespace flatlog {

// Returns --set arguments that give the nodes of `options` the data and snapshot directories of those in
// `old_config_path`, as they are written there. A node takes those of an old one on its host, or else of the first old
// one that no node has taken. Without `options.hosts` there are none, because the old nodes may run on this host.
std::vector<std::string> get_inherited_directories(const std::filesystem::path& old_config_path,
                                                   const ClusterInitOptions& options);

}  // namespace flatlog
