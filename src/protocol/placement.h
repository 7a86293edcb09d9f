// Where the members run, and which of them should lead. It is not in the log: each replica reads its own from its
// cluster.toml and reports it, and only availability depends on it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/admin_messages.h"

namespace flatlog {

inline constexpr std::uint32_t kDefaultLeaderPriority = 1;

struct Placement {
  ReplicaId id = 0;  // 0 if the placement is unknown.
  std::uint32_t leader_priority = kDefaultLeaderPriority;
  std::array<char, 32> site{};  // Padded with zeros. Empty if the replica has none.

  [[nodiscard]] std::string_view get_site() const { return {site.begin(), std::ranges::find(site, '\0')}; }
  bool operator==(const Placement&) const = default;
};

using Placements = std::array<Placement, kMaxMembers>;

// Returns the default one if `placements` lacks `id`.
Placement find_placement(const Placements& placements, ReplicaId id);

struct SiteStatus {
  std::string name;
  std::vector<ReplicaId> voter_ids;
  std::size_t working_voter_count = 0;
  bool is_critical = false;  // It has a working voter, and the working voters elsewhere are no majority.
};

// These two take the status and the placements of a leader.

// Returns the sites that have a voter, ordered by name.
std::vector<SiteStatus> list_sites(const ReplicaStatus& status, const Placements& placements);
// Returns the working voter with the highest priority if that exceeds the leader's, and otherwise the leader.
ReplicaId find_preferred_leader(const ReplicaStatus& status, const Placements& placements);

}  // namespace flatlog
