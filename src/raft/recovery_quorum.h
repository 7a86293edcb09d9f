#pragma once

#include <cstddef>

#include "raft/raft_context.h"

namespace flatlog {

// The second way to form a quorum, for when fewer than a majority of voters are verified. A round is one candidacy,
// or the commit of one no-op. It succeeds if every voter in its recovery set takes part, and the set is larger than a
// majority. If at most one of them has an old disk, the others are then an ordinary majority.
class RecoveryQuorum {
 public:
  explicit RecoveryQuorum(RaftContext& context) : context_(context) {}

  // Call once, before any entry is appended by this process.
  void record_start() { is_first_start_ = context_.log.get_last_index() == 0; }
  // An operator asserts that no reachable voter has an old disk.
  void allow_bare_majority(Nanoseconds duration_ns);

  // Fixes the set, and records each member's incarnation id. Call before the round's first request.
  void start_round();
  // The member has done its part of the latest round, or has refused to.
  void record_completion(const Peer& peer) { get_member(peer).pending_since_ns = 0; }
  // This replica owns no round any more.
  void forget_rounds() { members_ = {}; }
  [[nodiscard]] std::uint64_t get_recorded_incarnation_id(const Peer& peer) const;
  // Returns whether a round that started now would have another set. The set of a round never changes.
  [[nodiscard]] bool has_set_changed() const;

  // Returns whether the round's set is large enough, and all its members satisfy `has_responded`.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(Predicate has_responded) const {
    return is_set_complete([this](const Peer& peer) { return get_member(peer).is_in_set; }, has_responded);
  }
  // The same for the set of a round that started now.
  template <typename Predicate>
  [[nodiscard]] bool has_prospective_quorum(Predicate has_responded) const {
    return is_set_complete([this](const Peer& peer) { return belongs_in_set(peer); }, has_responded);
  }

  [[nodiscard]] std::size_t get_min_set_size() const;
  // Precondition: this replica knows no leader.
  [[nodiscard]] WaitReason get_wait_reason() const;

 private:
  struct RoundMember {
    bool is_in_set = false;
    std::uint64_t incarnation_id = 0;
    Nanoseconds pending_since_ns = 0;  // The start of the first round since it last completed one, or 0.
  };

  RoundMember& get_member(const Peer& peer) { return members_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] const RoundMember& get_member(const Peer& peer) const {
    return members_[context_.peers.get_slot_index(peer)];
  }
  [[nodiscard]] bool is_eligible(const Peer& peer) const { return !peer.is_damaged() && context_.is_answering(peer); }
  [[nodiscard]] bool is_overdue(const Peer& peer) const;
  [[nodiscard]] bool belongs_in_set(const Peer& peer) const;
  [[nodiscard]] bool has_returned_voter() const;
  [[nodiscard]] bool is_bare_majority_allowed() const;

  template <typename SetPredicate, typename ResponsePredicate>
  [[nodiscard]] bool is_set_complete(SetPredicate is_in_set, ResponsePredicate has_responded) const {
    const PeerTable& peers = context_.peers;
    const std::size_t set_size = peers.count_voters(is_in_set);
    return set_size >= get_min_set_size() &&
           set_size == peers.count_voters([&](const Peer& peer) { return is_in_set(peer) && has_responded(peer); });
  }

  RaftContext& context_;
  PerPeer<RoundMember> members_{};
  Nanoseconds bare_majority_deadline_ns_ = 0;
  bool is_first_start_ = false;  // The log was empty when this process started.
};

}  // namespace flatlog
