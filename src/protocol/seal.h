// A sealed replica takes no part in consensus, and only serves its log. See journal/sealing-survivors.md.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/membership.h"

namespace flatlog {

// Orders the commands that seal and unseal a cluster: the highest generation applies. Odd generations seal.
using SealGeneration = std::uint64_t;

constexpr bool is_sealed(SealGeneration generation) { return generation % 2 == 1; }

// Raises the replica's generation, unless that is above max_previous_generation. All zeros only queries it.
struct SealRequest {
  SealGeneration generation = 0;
  SealGeneration max_previous_generation = 0;
};

struct SealStatus {
  SealGeneration generation = 0;
  SealGeneration applied_generation = 0;  // Consensus obeys it.
  SealGeneration saved_generation = 0;    // It survives a restart.
};

// The replicas that have recently sent a peer frame to a node. Unused elements are 0.
using PeerContacts = std::array<ReplicaId, 16>;

// The payload of StreamFrameType::kProbeResult.
struct ProbeResult {
  PeerContacts contact_ids{};
  // The nodes that completed a handshake. Unused elements have the id 0, and nodes that do not fit are omitted.
  std::array<Member, 24> reached_nodes{};
};

}  // namespace flatlog
