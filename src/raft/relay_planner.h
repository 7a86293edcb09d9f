#pragma once

#include <optional>

#include "raft/raft_context.h"
#include "raft/relay_schedule.h"

namespace flatlog {

struct Progress;

// Decides whether the leader sends a member its entries, or asks a follower of the fastest quorum to. It affects only
// the route of entries: heartbeats and responses are always direct. See docs/internals/replication.md.
class RelayPlanner {
 public:
  RelayPlanner(const RaftContext& context, const PerPeer<Progress>& progress)
      : context_(context), progress_(progress) {}

  [[nodiscard]] bool is_relaying() const {
    return context_.options.replication_mode == ReplicationMode::kRelayed || schedule_.is_relaying();
  }
  // Returns null if the leader sends to `peer` itself. A relay has no relay.
  [[nodiscard]] const Peer* get_relay(const Peer& peer) const {
    const Route& route = get_route(peer);
    return route.is_in_trial ? nullptr : route.relay;
  }

  // Call before each cycle's sends.
  void update_due_routes() {
    if (context_.now_ns >= next_update_ns_) update_routes();
  }
  // Call after each send of entries.
  void record_send(const Peer& peer);
  // Call after `peer`'s Progress has taken a response.
  void record_response(const Peer& peer, const AppendResponse& response);
  void forget_peer(const Peer& peer);

 private:
  struct Route {
    const Peer* relay = nullptr;

    // The time from sending an entry until it is durable there, sampled for one entry at a time.
    std::optional<Index> sample_index;
    Nanoseconds sample_start_ns = 0;
    Nanoseconds write_delay_ns = 0;
    // The lowest such time since the route was last direct. Unlike write_delay_ns, it
    // does not rise with the relay's delay.
    Nanoseconds min_write_delay_ns = 0;
    Nanoseconds next_trial_ns = 0;
    bool is_in_trial = false;  // It keeps `relay` for its rank, but gets its entries from the leader for one sample.

    Nanoseconds congestion_start_ns = 0;  // 0 unless its latest responses show a queue that is not draining.
    std::size_t max_backlog_bytes = 0;    // Since then.
    Index received_index = 0;
    Nanoseconds stall_start_ns =
        0;  // Of its successive responses that lack relayed entries and show no progress, or 0.
    Nanoseconds failure_ns = 0;
    Nanoseconds retry_interval_ns = 0;
    PerPeer<Nanoseconds> relay_retry_ns{};  // Until when each relay is avoided.
  };

  [[nodiscard]] const Route& get_route(const Peer& peer) const { return routes_[context_.peers.get_slot_index(peer)]; }
  Route& get_route(const Peer& peer) { return routes_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] const Progress& get_progress(const Peer& peer) const;
  [[nodiscard]] bool is_responding(const Peer& peer) const;
  // Returns the size of the entries above `index`, or that of the ring if it lacks some.
  [[nodiscard]] std::size_t get_bytes_after(Index index) const;
  void track_queue(const Peer& peer);
  [[nodiscard]] bool is_link_saturated() const;
  void update_trial(Route& route);
  void end_trial(Route& route, Nanoseconds sample_ns);
  [[nodiscard]] Nanoseconds get_rank_delay_ns(const Peer& peer) const;
  void detect_relay_failure(const Peer& peer, const AppendResponse& response);
  void update_mode();
  void update_routes();
  // Returns the followers that complete the leader's majority soonest, by their slots.
  [[nodiscard]] PerPeer<bool> select_fastest_quorum() const;
  [[nodiscard]] const Peer* select_relay(const Peer& peer, const PerPeer<bool>& is_in_quorum,
                                         const PerPeer<int>& recipient_counts) const;

  const RaftContext& context_;
  const PerPeer<Progress>& progress_;
  PerPeer<Route> routes_{};
  RelaySchedule schedule_;
  Index sampled_index_ = 0;  // The last index at the schedule's last sample.
  Nanoseconds next_update_ns_ = 0;
};

}  // namespace flatlog
