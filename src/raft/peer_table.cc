#include "raft/peer_table.h"

#include <tuple>

namespace flatlog {

const Peer* PeerTable::find_peer(ReplicaId id) const {
  const auto peer = std::ranges::find(slots_, id, &Peer::id);
  return id == 0 || peer == slots_.end() ? nullptr : &*peer;
}

Peer& PeerTable::get_or_add_peer(ReplicaId id) {
  if (const Peer* peer = find_peer(id)) return slots_[get_slot_index(*peer)];
  Peer& slot = *std::ranges::min_element(std::span(slots_).first(kPeerSlotCount - 1), {}, [](const Peer& peer) {
    return std::tuple(peer.is_member, peer.id != 0, peer.last_message_ns);
  });
  ++version_;
  return slot = Peer{.id = id};
}

void PeerTable::set_membership(const Membership& membership) {
  for (Peer& peer : slots_) peer.is_member = membership.find_member(peer.id) != nullptr;
  voter_count_ = 0;
  other_count_ = 0;
  for (const Member& member : membership.get_members()) {
    Peer& peer = get_or_add_peer(member.id);
    peer.is_member = true;
    if (member.is_voter != 0) voters_[voter_count_++] = &peer;
    if (&peer != &get_local()) others_[other_count_++] = &peer;
  }
  ++version_;
}

Placements PeerTable::get_placements() const {
  Placements placements{};
  std::size_t count = 0;
  for (const Peer& peer : slots_) {
    if (peer.is_member) placements.at(count++) = peer.placement;
  }
  return placements;
}

}  // namespace flatlog
