#pragma once

#include <algorithm>
#include <vector>

#include "node/replica_view.h"

namespace flatlog {

inline bool is_configured_observer(const Config& config, ReplicaId id) {
  const auto node = std::ranges::find(config.nodes, id, &NodeConfig::id);
  return node != config.nodes.end() && node->is_observer;
}

// Returns the other nodes of cluster.toml and of the log, and the last source of the fetcher. A node occurs once for
// each address at which it may run.
inline std::vector<Member> list_known_nodes(const ReplicaView& replica) {
  std::vector<Member> nodes;
  const auto add_node = [&](ReplicaId id, const Address& address) {
    const auto is_same_node = [&](const Member& node) { return node.id == id && node.address == address; };
    if (id == replica.id || address.port == 0 || std::ranges::any_of(nodes, is_same_node)) return;
    nodes.push_back({.id = id, .address = address});
  };
  for (const Membership& membership :
       {replica.published.leader_notice.load().membership, replica.published.memberships.load().committed}) {
    for (const Member& member : membership.get_members()) add_node(member.id, member.address);
  }
  const Member source = replica.tasks.fetcher.source.load();
  add_node(source.id, source.address);
  for (const NodeConfig& node : replica.config.nodes) add_node(node.id, node.address);
  return nodes;
}

}  // namespace flatlog
