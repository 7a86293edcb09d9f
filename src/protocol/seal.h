// A sealed replica takes no part in consensus, and only serves its log. See journal/sealing-survivors.md.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/membership.h"

namespace flatlog {

// Each seal is a random odd number, and the next number ends it. No clock or counter can order two commands that
// reached disjoint replicas, so only a command that has seen a seal ends it. A later seal usually has a higher number,
// which decides only which end a replica remembers.
using SealGeneration = std::uint64_t;

constexpr bool is_sealed(SealGeneration generation) { return generation % 2 == 1; }

// What a replica without a seal sends in a request, which cannot carry 0. It ends no seal.
inline constexpr SealGeneration kQueryGeneration = UINT64_MAX - 1;

// Returns whether a replica with the generation `local` adopts `remote` from a voter.
constexpr bool supersedes_generation(SealGeneration remote, SealGeneration local) {
  // The end of a seal must outlive the replicas that had it, since one that missed the end may return.
  if (is_sealed(local)) return remote == local + 1;
  return is_sealed(remote) ? local != remote + 1 : remote > local && remote != kQueryGeneration;
}

// A process that stops for less cannot be taken for lost, because `recover` waits for a handshake with each node.
inline constexpr Nanoseconds kMinLostDurationNs = 5'000'000'000;

// Replaces the replica's generation if that is previous_generation. All zeros only queries it.
struct SealRequest {
  SealGeneration generation = 0;
  SealGeneration previous_generation = 0;
};

struct SealStatus {
  SealGeneration generation = 0;
  SealGeneration applied_generation = 0;  // Consensus obeys it.
  SealGeneration saved_generation = 0;    // It survives a restart.
};

// The replicas that have recently sent a peer frame to a node. Unused elements are 0.
using PeerContacts = std::array<ReplicaId, 16>;

// The payload of StreamFrameType::kProbeResult. From version 0.5 on, a 32-bit count of all reached nodes follows it,
// and then the ids of as many as fit into the frame.
struct ProbeResult {
  PeerContacts contact_ids{};
  // The nodes that completed a handshake. Unused elements have the id 0, and nodes that do not fit are omitted.
  std::array<Member, 24> reached_nodes{};
};

}  // namespace flatlog
