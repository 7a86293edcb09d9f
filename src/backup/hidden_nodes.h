#pragma once

#include <span>
#include <vector>

#include "stream/remote_log.h"

namespace flatlog {

// A node is hidden if it runs, but does not answer this process. Hidden nodes may be a majority that still commits.
// Throws Error if one of `answering_nodes` reaches a hidden node, or keeps receiving messages from one. Returns those
// whose report may omit one: all of version 0.3, and those of version 0.4 that reach 24 nodes or more.
std::vector<ReplicaId> check_no_node_is_hidden(RemoteLog& log, std::span<const NodeConfig> answering_nodes);

}  // namespace flatlog
