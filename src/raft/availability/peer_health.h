// What a leader believes about each member, itself included. It affects availability only: the rules for votes,
// commits, reads and recovery sets never use it.
#pragma once

#include "raft/replicator.h"

namespace flatlog {

// By the age of the member's last response, in ascending order.
enum class LinkHealth : std::uint8_t {
  kCurrent,   // Below Timing::max_response_age_ns.
  kDelayed,   // Up to Timing::min_idle_timeout_ns, which a pause may cause.
  kIdle,      // Up to the election timeout.
  kTimedOut,  // Also before its first response.
};

enum class LogHealth : std::uint8_t {
  kCaughtUp,   // So close to the commit index that it could lead at once.
  kKeepingUp,  // It stores entries as fast as they commit, though perhaps with a delay.
  kBehind,
};

// By the time from the commit of an entry until the member has applied it.
enum class ApplyHealth : std::uint8_t {
  kCurrent,     // Below Timing::max_current_apply_delay_ns.
  kDelayed,     // Below the disk stall timeout.
  kBacklogged,  // For a follower, also before the first sample.
};

struct PeerHealth {
  LinkHealth link = LinkHealth::kTimedOut;
  bool has_exited = false;   // Since its last response.
  bool is_verified = false;  // Both now and in its last response.
  bool is_disk_stalled = false;
  bool has_stalled_recently = false;
  bool is_slow = false;  // Its disk or link is so much slower than a majority's that a transfer to it delays commits.
  LogSpace log_space = LogSpace::kAvailable;
  LogHealth log = LogHealth::kBehind;
  bool is_fetching = false;
  ApplyHealth apply = ApplyHealth::kBacklogged;
  bool applies_with_leader = false;  // Within Timing::max_relative_apply_delay_ns.
  bool has_diverged = false;

  [[nodiscard]] bool is_reachable() const { return link <= LinkHealth::kDelayed && !has_exited; }
  // Returns whether its responses count toward a normal quorum.
  [[nodiscard]] bool can_acknowledge() const { return link != LinkHealth::kTimedOut && !has_exited && is_verified; }
  // Returns whether it counts toward the commit of a new command once its disk has written it.
  [[nodiscard]] bool can_store_entries() const {
    return can_acknowledge() && !is_fetching && log_space == LogSpace::kAvailable;
  }
  [[nodiscard]] bool is_keeping_up() const {
    return can_acknowledge() && link == LinkHealth::kCurrent && !is_disk_stalled && log != LogHealth::kBehind;
  }
  // Returns whether commits and replies can depend on it without a delay.
  [[nodiscard]] bool is_working() const { return is_keeping_up() && applies_with_leader; }
  [[nodiscard]] bool can_confirm_results() const { return is_working() && !has_diverged; }
  // Returns whether it would campaign if asked, and could then serve.
  [[nodiscard]] bool can_lead() const { return can_acknowledge() && !is_fetching && !is_disk_stalled && !has_diverged; }
};

// Derives PeerHealth from the latest headers and responses on each call, so it is never outdated.
class HealthModel {
 public:
  HealthModel(const RaftContext& context, const Replicator& replicator) : context_(context), replicator_(replicator) {}

  [[nodiscard]] PeerHealth get_health(const Peer& peer) const;
  [[nodiscard]] PeerHealth get_local_health() const { return get_health(context_.peers.get_local()); }

  // `predicate` takes a Peer and its PeerHealth.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_voters(Predicate predicate) const {
    return context_.peers.count_voters([&](const Peer& peer) { return predicate(peer, get_health(peer)); });
  }
  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate predicate) const {
    return count_voters(predicate) >= context_.peers.get_quorum_size();
  }

  void record_response(const Peer& peer) { history_[context_.peers.get_slot_index(peer)].has_exited = false; }
  void record_exit(const Peer& peer) { history_[context_.peers.get_slot_index(peer)].has_exited = true; }
  // Call both once per heartbeat interval.
  void record_stalls();
  void update_slow_voters();

 private:
  struct History {
    bool has_exited = false;
    bool is_slow = false;
    Nanoseconds last_stall_ns = 0;
  };

  [[nodiscard]] PeerHealth compute_local_health() const;
  [[nodiscard]] PeerHealth compute_remote_health(const Peer& peer) const;
  [[nodiscard]] LinkHealth classify_link(const Progress& progress) const;
  [[nodiscard]] LogHealth classify_log(const Progress& progress) const;
  [[nodiscard]] ApplyHealth classify_apply_delay(Nanoseconds sample_start_ns) const;

  const RaftContext& context_;
  const Replicator& replicator_;
  PerPeer<History> history_{};
};

}  // namespace flatlog
