#pragma once

#include "operations/cluster_operator.h"

namespace flatlog {

struct RevocationResult {
  Index index = 0;
  std::vector<ReplicaId> enforcing_ids;
  std::vector<ReplicaId> pending_ids;  // Members and observers that are unreachable, cut off or behind.
  // All of the cluster, this one included, or nullopt if the leader has not reported them.
  std::optional<std::vector<CertificateStamp>> revocations;
};

// Commits `revocation`, and waits until each node that is connected enforces it. Throws Error, having changed nothing,
// if it covers `own_certificate`, or one that a member or observer is using. It can be called again.
RevocationResult revoke_certificates(ClusterOperator& cluster, const CertificateStamp& revocation,
                                     const CertificateStamp& own_certificate);

}  // namespace flatlog
