#include "protocol/placement.h"

#include <map>

namespace flatlog {

Placement find_placement(const Placements& placements, ReplicaId id) {
  const auto* const placement = std::ranges::find(placements, id, &Placement::id);
  return placement == placements.end() ? Placement() : *placement;
}

std::vector<SiteStatus> list_sites(const ReplicaStatus& status, const Placements& placements) {
  std::map<std::string, SiteStatus> sites;
  std::size_t working_count = 0;
  for (const PeerStatus& peer : status.peers) {
    if (!status.membership.has_voter(peer.id)) continue;
    SiteStatus& site = sites[std::string(find_placement(placements, peer.id).get_site())];
    site.voter_ids.push_back(peer.id);
    if (!is_working_voter(status, peer)) continue;
    ++site.working_voter_count;
    ++working_count;
  }
  sites.erase("");
  std::vector<SiteStatus> result;
  for (auto& [name, site] : sites) {
    site.name = name;
    site.is_critical =
        site.working_voter_count > 0 && working_count - site.working_voter_count < status.membership.get_quorum_size();
    result.push_back(std::move(site));
  }
  return result;
}

ReplicaId find_preferred_leader(const ReplicaStatus& status, const Placements& placements) {
  const auto get_priority = [&](ReplicaId id) { return find_placement(placements, id).leader_priority; };
  ReplicaId preferred_id = status.id;
  for (const PeerStatus& peer : status.peers) {
    if (is_working_voter(status, peer) && get_priority(peer.id) > get_priority(preferred_id)) preferred_id = peer.id;
  }
  return preferred_id;
}

}  // namespace flatlog
