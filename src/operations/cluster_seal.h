// Stops a cluster from committing again once a new one is to replace it. See journal/sealing-survivors.md.
#pragma once

#include <map>
#include <optional>

#include "operations/node_statuses.h"
#include "protocol/seal.h"

namespace flatlog {

// Seals and unseals the replicas that answered in `nodes`. Observers count in no majority, and get no seal.
class ClusterSeal {
 public:
  // Each change may take `timeout_ns`. `network` has the role `admin`. It and `clock` outlive this object.
  ClusterSeal(Config config, const NodeStatuses& nodes, Network& network, Clock& clock, Nanoseconds timeout_ns);

  // Returns once no replica takes part in consensus, even after a restart. Throws Error, and may then have sealed some.
  void seal_replicas();
  // Makes the seal final, so that no other command's cancellation ends it. Throws Error if a replica's seal has changed
  // meanwhile, or if the first replica does not answer.
  void confirm_seal();
  // Reverses seal_replicas, where it found no seal and no other command has confirmed one. Logs a failure.
  void cancel_seal();
  // Ends the seals of these replicas, and returns how many had one. Absent replicas with the same seals learn that from
  // them. Throws Error.
  std::size_t unseal_replicas();

  [[nodiscard]] const std::vector<ReplicaId>& get_replica_ids() const { return replica_ids_; }

 private:
  // Throws Error unless the replica accepts `request`.
  SealStatus send_request(ReplicaId id, const SealRequest& request);
  // Waits until the replica has applied and saved the generation of `request`. Throws Error if it has another one.
  void replace_generation(ReplicaId id, const SealRequest& request);

  std::vector<ReplicaId> replica_ids_;
  std::vector<ReplicaId> observer_ids_;  // Empty without TLS.
  Nanoseconds timeout_ns_;
  Clock& clock_;
  std::optional<AdminClient> client_;
  SealGeneration own_generation_ = 0;                // What seal_replicas gives to a replica without a seal.
  SealGeneration confirmed_generation_ = 0;          // What confirm_seal gives to each replica.
  std::map<ReplicaId, SealGeneration> generations_;  // After seal_replicas.
};

}  // namespace flatlog
