// Replacing voters through single membership changes. Each step follows from the membership alone, so an interrupted
// call continues when it is repeated. The functions throw Error.
#pragma once

#include "operations/cluster_operator.h"

namespace flatlog {

// Returns the replica at `address` that is a member or can still become one, or else a new one with an unused id.
Member select_replacement(const ClusterView& view, const Config& config, const Address& address);

// Throws Error unless `replacement` can take, or has taken, the position of the voter `old_id`. For
// `has_started_with_two_voters`, see ExchangeRecord.
void check_replacement(const ClusterView& view, ReplicaId old_id, const Member& replacement,
                       bool has_started_with_two_voters);

// Commits `learner`. Returns false if its id has been taken since `view`.
bool add_learner(ClusterOperator& cluster, const ClusterView& view, const Member& learner);

// Adds `replacement`, waits until it has been started and works, promotes it and removes `old_id`.
void replace_voter(ClusterOperator& cluster, ReplicaId old_id, const Member& replacement,
                   bool has_started_with_two_voters = false);

struct SiteSwitch {
  std::string target_site;
  std::string source_site;  // If it is empty, every other site.
  bool allows_lower_fault_tolerance = false;
  bool has_started_with_two_voters = false;
};

// Makes each replica of the target site that was never removed a voter, and removes the voters of the source site.
// Leadership moves once the target site has half of the voters. Returns the final view.
ClusterView switch_site(ClusterOperator& cluster, const SiteSwitch& options);

}  // namespace flatlog
