// Stops a cluster from committing again once a new one is to replace it. See journal/sealing-survivors.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "operations/node_statuses.h"
#include "os/linux_clock.h"
#include "protocol/seal.h"

namespace flatlog {

// Seals and unseals the replicas that answered in `nodes`. Observers count in no majority, and are left out.
class ClusterSeal {
 public:
  // Each change may take `timeout_ns`. `certificate_name` needs the role `admin`.
  ClusterSeal(Config config, const NodeStatuses& nodes, std::string_view certificate_name, Nanoseconds timeout_ns);

  // Returns once no replica takes part in consensus, even after a restart. Throws Error, and may then have sealed some.
  void seal_replicas();
  // Makes the seal final, so that no cancellation ends it. Throws Error if a replica's seal has changed meanwhile.
  void confirm_seal();
  // Reverses seal_replicas, unless it found a seal. No confirmed seal ends, even on an absent replica. Logs a failure.
  void cancel_seal();
  // Ends every seal up to now. The other replicas learn that from these. Throws Error.
  void unseal_replicas();

  [[nodiscard]] const std::vector<ReplicaId>& get_replica_ids() const { return replica_ids_; }

 private:
  using SealStatuses = std::map<ReplicaId, SealStatus>;

  // Throws Error unless each replica accepts `request`.
  SealStatuses send_request(const SealRequest& request);
  SealGeneration read_highest_generation();
  // Waits until each replica has applied and saved the generation of `request`.
  void raise_generation(const SealRequest& request);

  std::vector<ReplicaId> replica_ids_;
  Nanoseconds timeout_ns_;
  LinuxClock clock_;
  std::unique_ptr<Network> network_;
  std::optional<AdminClient> client_;
  bool has_voter_ = false;
  SealGeneration generation_ = 0;  // Of seal_replicas.
  bool is_cancellable_ = false;
};

}  // namespace flatlog
