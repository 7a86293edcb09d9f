#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>

#include "raft/raft_context.h"

namespace flatlog {

// What an operator asserts about one process. docs/operations/runbook.md has the conditions.
enum class Permission : std::uint8_t {
  kCurrentDisk = kCurrentDiskFlag,
  kCurrentDiskAndErasedHosts = kCurrentDiskFlag | kErasedHostsFlag,
};

// The second way to form a quorum, for when fewer than a majority of voters are verified. A round is one candidacy,
// or the commit of one no-op. It succeeds if every voter in its recovery set takes part, and a majority of voters in
// the set have not moved. Either each of those is known to have a current disk, or the set is larger than a majority
// and has waited for later logs. If at most one member has an old disk, the others are then an ordinary majority.
class RecoveryQuorum {
 public:
  explicit RecoveryQuorum(RaftContext& context) : context_(context) {}

  // This process started before its first vote, on the host that formatted or restored its directory in this boot.
  void record_first_start() { is_first_start_ = true; }
  void allow_bare_majority(Nanoseconds duration_ns, Permission permission);
  // This replica's disk is known to be old.
  void revoke_permissions();
  // Keeps RaftContext::header_flags current. Call in every cycle.
  void update_due_flags() {
    if (context_.now_ns >= next_flag_update_ns_) update_flags();
  }

  // Fixes the set, and records each member's incarnation id. Call before the round's first request.
  void start_round();
  // The member has done its part of the latest round, or has refused to.
  void record_completion(const Peer& peer) { get_member(peer).pending_since_ns = 0; }
  // This replica owns no round any more.
  void forget_rounds() { members_ = {}; }
  [[nodiscard]] std::uint64_t get_recorded_incarnation_id(const Peer& peer) const;
  // Returns whether a round that started now would have another set. The set of a round never changes.
  [[nodiscard]] bool has_set_changed() const;
  // Returns whether a voter's availability or incarnation id has changed since the round started.
  [[nodiscard]] bool has_availability_changed() const;

  // Returns whether the round's set is a quorum, and all its members satisfy `has_responded`.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(Predicate has_responded) const {
    return is_set_complete(select_voters([this](const Peer& peer) { return get_member(peer).is_in_set; }),
                           select_voters(has_responded));
  }
  // The same for the set of a round that started now.
  template <typename Predicate>
  [[nodiscard]] bool has_prospective_quorum(Predicate has_responded) const {
    return is_set_complete(select_voters([this](const Peer& peer) { return belongs_in_set(peer); }),
                           select_voters(has_responded));
  }
  // Returns whether the voters that satisfy `is_responding` can complete a round once they have waited.
  template <typename Predicate>
  [[nodiscard]] bool can_complete_round(Predicate is_responding) const {
    const VoterSet set = select_voters(
        [&](const Peer& peer) { return (is_eligible(peer) || may_finish_write(peer)) && is_responding(peer); });
    return is_sufficient(set) && !knows_later_log(set);
  }
  // Returns whether some voters have stalled disks, and no recovery set without them could complete a round now.
  [[nodiscard]] bool is_blocked_by_stalled_disk() const;

  // Returns whether `peer` runs on another host or directory than the log has recorded for it.
  [[nodiscard]] bool has_moved(const Peer& peer) const;
  // Precondition: this replica knows no leader.
  [[nodiscard]] WaitReason get_wait_reason() const;

 private:
  using VoterSet = std::bitset<kPeerSlotCount>;  // By slot index.

  enum class SetClass : std::uint8_t { kInsufficient, kSufficientAfterWait, kSufficient };

  struct RoundMember {
    bool is_in_set = false;
    std::uint64_t incarnation_id = 0;
    Nanoseconds pending_since_ns = 0;  // The start of the first round since it last completed one, or 0.
    bool is_available = false;
  };

  RoundMember& get_member(const Peer& peer) { return members_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] const RoundMember& get_member(const Peer& peer) const {
    return members_[context_.peers.get_slot_index(peer)];
  }
  template <typename Predicate>
  [[nodiscard]] VoterSet select_voters(Predicate predicate) const {
    VoterSet set;
    for (const Peer* peer : context_.peers.get_voters()) set[context_.peers.get_slot_index(*peer)] = predicate(*peer);
    return set;
  }

  void update_flags();
  [[nodiscard]] std::uint16_t get_flags(const Peer& peer, std::uint16_t assumed_flags = 0) const;
  [[nodiscard]] bool is_eligible(const Peer& peer) const { return !peer.is_damaged() && context_.is_answering(peer); }
  [[nodiscard]] bool is_available(const Peer& peer) const {
    return is_eligible(peer) && (context_.is_local(peer) || (get_flags(peer) & kIsolatedFlag) == 0);
  }
  [[nodiscard]] bool may_finish_write(const Peer& peer) const;
  [[nodiscard]] bool is_overdue(const Peer& peer) const;
  [[nodiscard]] bool belongs_in_set(const Peer& peer) const;
  [[nodiscard]] bool has_returned(const Peer& peer) const;
  [[nodiscard]] bool has_waited_for(const Peer& peer) const;
  [[nodiscard]] bool knows_later_log(VoterSet set) const;
  // Classifies `set` as if each member also had `assumed_flags`.
  [[nodiscard]] SetClass classify_recovery_set(VoterSet set, std::uint16_t assumed_flags = 0) const;
  [[nodiscard]] bool is_sufficient(VoterSet set, std::uint16_t assumed_flags = 0) const {
    return classify_recovery_set(set, assumed_flags) != SetClass::kInsufficient;
  }
  // Returns whether `set` is sufficient, and has waited for later logs if it must.
  [[nodiscard]] bool is_sufficient_now(VoterSet set) const;
  [[nodiscard]] bool is_set_complete(VoterSet set, VoterSet responders) const;

  RaftContext& context_;
  PerPeer<RoundMember> members_{};
  Permission permission_ = Permission::kCurrentDisk;
  Nanoseconds permission_deadline_ns_ = 0;  // On the monotonic clock, so that a pause does not extend it.
  Nanoseconds next_flag_update_ns_ = 0;
  bool is_first_start_ = false;
};

}  // namespace flatlog
