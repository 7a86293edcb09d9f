#include "config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "config/config_file.h"

namespace flatlog {

const NodeConfig& Config::get_node(ReplicaId id) const {
  const auto node = std::ranges::find(nodes, id, &NodeConfig::id);
  if (node != nodes.end()) return *node;
  const auto ids = nodes | std::views::transform(&NodeConfig::id);
  throw_error("replica {} is not in the configuration; use one of {}", id, fmt::join(ids, ", "));
}

Address Config::get_address(const Member& member) const {
  const auto node = std::ranges::find(nodes, member.id, &NodeConfig::id);
  return node == nodes.end() ? member.address : node->address;
}

Placement Config::get_placement(ReplicaId id) const {
  Placement placement{.id = id};
  if (const auto node = std::ranges::find(nodes, id, &NodeConfig::id); node != nodes.end()) {
    placement.leader_priority = node->leader_priority;
    node->site.copy(placement.site.data(), placement.site.size());
  }
  return placement;
}

ReplicationMode Config::get_replication_mode() const {
  const bool has_one_host = std::ranges::all_of(
      nodes, [&](const NodeConfig& node) { return get_canonical_host(node) == get_canonical_host(nodes.front()); });
  return replication_mode == ReplicationMode::kAuto && has_one_host ? ReplicationMode::kDirect : replication_mode;
}

Membership Config::get_founding_membership() const {
  Membership membership;
  for (const NodeConfig& node : nodes) {
    if (!node.is_observer && node.is_founding_member) membership.add_member({node.id, 1, node.address});
  }
  return membership;
}

std::size_t Config::count_replicas() const { return std::ranges::count(nodes, false, &NodeConfig::is_observer); }

}  // namespace flatlog
