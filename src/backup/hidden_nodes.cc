#include "backup/hidden_nodes.h"

#include <fmt/format.h>

namespace flatlog {
namespace {

// Election timeouts after which no node counts the last message of a lost replica as a contact.
constexpr int kContactExpiryTimeoutCount = 10;

[[noreturn]] void throw_hidden_node(const std::string& evidence) {
  throw_error(
      "{}, which does not answer this command, so the cluster may not have lost its majority; check the network and "
      "the addresses in --config. Retry if that node has just started, and stop it if it is not needed",
      evidence);
}

}  // namespace

std::vector<ReplicaId> check_no_node_is_hidden(RemoteLog& log, std::span<const NodeConfig> answering_nodes) {
  const auto is_hidden = [&](ReplicaId id) {
    return id != 0 && std::ranges::count(answering_nodes, id, &NodeConfig::id) == 0;
  };
  const Nanoseconds deadline_ns =
      log.get_clock().get_monotonic_ns() + (kContactExpiryTimeoutCount * log.get_config().election_timeout_ns);
  for (;;) {
    const bool has_timed_out = log.get_clock().get_monotonic_ns() >= deadline_ns;
    std::vector<ReplicaId> old_ids;
    std::string contact;
    for (const auto& [id, probe] : log.probe_nodes(answering_nodes)) {
      if (!probe.is_complete) old_ids.push_back(id);
      for (const Member& node : probe.result.reached_nodes) {
        if (!is_hidden(node.id)) continue;
        throw_hidden_node(
            fmt::format("node {} reaches node {} at {}:{}", id, node.id, node.address.get_host(), node.address.port));
      }
      if (const auto reached_id = std::ranges::find_if(probe.reached_ids, is_hidden);
          reached_id != probe.reached_ids.end()) {
        throw_hidden_node(fmt::format("node {} reaches node {}", id, *reached_id));
      }
      // The hidden node may be the only one that can dial.
      const auto* const sender_id = std::ranges::find_if(probe.result.contact_ids, is_hidden);
      if (sender_id != probe.result.contact_ids.end()) {
        contact = fmt::format("node {} receives messages from node {}", id, *sender_id);
      }
    }
    if (contact.empty()) return old_ids;
    if (has_timed_out) throw_hidden_node(contact);
  }
}

}  // namespace flatlog
