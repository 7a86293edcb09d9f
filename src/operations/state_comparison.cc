#include "operations/state_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr std::string_view kDisputeAdvice = R"(Rebuild no node; see "Diverged results" in docs/operations/runbook.md)";

// A copy has the errors of its origin, so it is no vote.
std::optional<std::uint64_t> find_majority_checksum(const NodeStatuses& nodes, const Membership& membership) {
  std::map<std::uint64_t, std::size_t> vote_counts;
  for (const NodeStatus& node : nodes) {
    if (!membership.has_voter(node.id) || !node.details || node.details->has_independent_state == 0) continue;
    if (++vote_counts[node.status.state_checksum] == membership.get_quorum_size()) return node.status.state_checksum;
  }
  return std::nullopt;
}

std::vector<ReplicaId> list_differing_nodes(const NodeStatuses& nodes, std::uint64_t checksum) {
  std::vector<ReplicaId> ids;
  for (const NodeStatus& node : nodes) {
    if (node.status.state_checksum != checksum) ids.push_back(node.id);
  }
  return ids;
}

}  // namespace

bool has_disputed_state(const NodeStatus& node) { return node.details && node.details->is_state_disputed != 0; }

void check_state_checksums(const NodeStatuses& nodes, const Membership& membership) {
  const bool is_disputed = std::ranges::any_of(nodes, has_disputed_state);
  if (list_differing_nodes(nodes, nodes.front().status.state_checksum).empty()) {
    std::vector<ReplicaId> absent_ids;
    for (const Member& member : membership.get_members()) {
      if (member.is_voter != 0 && std::ranges::count(nodes, member.id, &NodeStatus::id) == 0)
        absent_ids.push_back(member.id);
    }
    if (!is_disputed || absent_ids.empty()) return;
    throw_error("the last state check found that the voters' states differ, and voters {} were not compared now. {}",
                fmt::join(absent_ids, ", "), kDisputeAdvice);
  }
  const std::optional<std::uint64_t> checksum = find_majority_checksum(nodes, membership);
  if (!checksum || is_disputed) {
    throw_error(
        "the state checksums differ, and no majority tells which is right, since equal states may be copies. {}",
        kDisputeAdvice);
  }
  throw_error(
      "the state checksums differ; a majority of the voters outvotes nodes {}. Stop those nodes, keep their data for "
      "analysis, and rebuild them",
      fmt::join(list_differing_nodes(nodes, *checksum), ", "));
}

}  // namespace flatlog
