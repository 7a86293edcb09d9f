#include "operations/revocation.h"

#include <fmt/format.h>

#include "base/check.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

// Returns the members, and the observers of the file.
std::vector<ReplicaId> list_active_nodes(const ClusterView& view, const Config& config) {
  std::vector<ReplicaId> ids;
  for (const Member& member : view.get_membership().get_members()) ids.push_back(member.id);
  for (const NodeConfig& node : config.nodes) {
    if (node.is_observer) ids.push_back(node.id);
  }
  return ids;
}

// An observer or learner may be cut off on purpose, because no commit depends on it, and nothing that it reports
// prevents a revocation.
void check_node(const ClusterView& view, ReplicaId id, const CertificateStamp& revocation) {
  if (!view.get_membership().has_voter(id)) return;
  const NodeStatus* node = view.find_node(id);
  if (node != nullptr && node->details && node->details->max_revocation_count == 0) {
    throw RefusalError(Status::kInvalidRequest, Reason::kUpgradeIncomplete);
  }
  if (revocation.name_hash != hash_certificate_name(get_node_certificate_name(id))) return;
  if (node != nullptr ? revocation.covers(node->certificate) : view.is_working(id)) {
    throw_error(
        "voter {0} may be using that certificate. Install a new one on it and pass --keep-current, or first run "
        "`flatlog admin remove --replica {0}`",
        id);
  }
}

bool is_enforcing(const ClusterView& view, ReplicaId id, Index index) {
  const NodeStatus* node = view.find_node(id);
  return node != nullptr && node->details && node->details->enforced_revocation_index >= index;
}

// Returns whether the node will soon apply an entry that is committed.
bool is_connected(const ClusterView& view, ReplicaId id) {
  const NodeStatus* node = view.find_node(id);
  if (node == nullptr || !node->details || node->details->max_revocation_count == 0) return false;
  if (node->status.role != Role::kObserver) return view.is_working(id);
  return node->details->is_awaiting_source == 0 && !node->details->is_source_outdated();
}

// The list only grows, and keeps its order, so its pages are consistent.
std::optional<std::vector<CertificateStamp>> fetch_revocations(ClusterOperator& cluster, const NodeStatus& node) {
  std::vector<CertificateStamp> revocations;
  while (revocations.size() <= kMaxRevocations) {
    const std::uint64_t count = revocations.size();
    const NodeReply reply = cluster.get_client().send_to_node(node, RequestType::kGetRevocations, view_bytes(count),
                                                              cluster.get_remaining_ns());
    if (!reply.is_ok() || reply.payload.size() % sizeof(CertificateStamp) != 0) break;
    if (reply.payload.empty()) return revocations;
    revocations.resize(count + (reply.payload.size() / sizeof(CertificateStamp)));
    copy_bytes(std::as_writable_bytes(std::span(revocations).subspan(count)), reply.payload);
  }
  return std::nullopt;
}

// Commits another entry with `revocation`, and waits until the connected nodes of `ids` enforce it.
RevocationResult confirm_revocation(ClusterOperator& cluster, const CertificateStamp& revocation,
                                    const std::vector<ReplicaId>& ids) {
  const LeaderReply reply = cluster.send_record(RequestType::kRevokeCertificates, revocation);
  RevocationResult result{reply.index};
  const ClusterView view = cluster.wait_for_complete_view([&](const ClusterView& current) {
    const auto id = std::ranges::find_if(
        ids, [&](ReplicaId each) { return is_connected(current, each) && !is_enforcing(current, each, result.index); });
    return id == ids.end() ? "" : fmt::format("the revocation is committed, but node {} does not enforce it yet", *id);
  });
  for (const ReplicaId id : ids)
    (is_enforcing(view, id, result.index) ? result.enforcing_ids : result.pending_ids).push_back(id);
  // Unlike the leader of a view, the sender of that reply has shown a voter's certificate.
  if (is_enforcing(view, reply.leader_id, result.index))
    result.revocations = fetch_revocations(cluster, *view.find_node(reply.leader_id));
  return result;
}

}  // namespace

RevocationResult revoke_certificates(ClusterOperator& cluster, const CertificateStamp& revocation,
                                     const CertificateStamp& own_certificate) {
  if (revocation.covers(own_certificate)) {
    throw_error(
        "that would revoke the certificate of this command. Issue a new one and pass --keep-current, or select another "
        "with --certificate");
  }
  const ClusterView first_view = cluster.wait_for_complete_view();
  std::vector<ReplicaId> ids = list_active_nodes(first_view, cluster.get_config());
  for (const ReplicaId id : ids) check_node(first_view, id, revocation);
  // A node that is cut off by its own revocation never receives it.
  std::erase_if(ids, [&](ReplicaId id) {
    const NodeStatus* node = first_view.find_node(id);
    return node != nullptr && revocation.covers(node->certificate);
  });
  // The second entry proves the commit of the first to a node that restarts and finds no leader.
  cluster.send_record(RequestType::kRevokeCertificates, revocation);
  RevocationResult result = confirm_revocation(cluster, revocation, ids);
  if (result.revocations) return result;
  // The leader may have failed before it reported its list.
  try {
    return confirm_revocation(cluster, revocation, ids);
  } catch (const Error&) {
    return result;
  }
}

}  // namespace flatlog
