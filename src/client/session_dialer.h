#pragma once

#include <span>
#include <vector>

#include "client/intrusive_list.h"
#include "client/leader_tracker.h"
#include "client/standby_channel.h"

namespace flatlog {

// One session's connection to the replica in one slot of the LeaderTracker.
struct SessionLink : ListNode {
  std::uint64_t token = 0;       // For the Poller.
  ReplicaId replica_id = 0;      // Of the connection. The slot may since have been assigned to another replica.
  bool is_deferred = false;      // It was queued by defer_connection, and no dial has been allowed for it yet.
  ConnectionPointer connection;  // Null while it is awaited, and while the session uses it.
  StandbyChannel channel;        // Of `connection`.
};

// Opens the connections of all sessions of an event loop: many at a time to the leader, and one per
// standby_dial_interval_ns to each other replica that answers its watch. Standby dials yield to the leader's,
// those of the process's other event loops included, because handshakes are limited by CPU time.
class SessionDialer {
 public:
  SessionDialer(Network& network, Poller& poller, const LeaderTracker& tracker, const EventLoopOptions& options);

  // Allocates the dialers that `session_count` sessions can use.
  void reserve_dialers(std::size_t session_count);

  // Queues `link` until it gets a connection or is unlinked.
  void request_connection(std::size_t slot_index, SessionLink& link);
  // As request_connection, after the replica closed the link's connection. A replica at max_connections closes one
  // for each that it accepts, so such links are dialed one at a time, and slowly while the closes go on.
  void defer_connection(std::size_t slot_index, SessionLink& link, Nanoseconds now_ns);
  // The next connection goes to `link`, unless that is deferred or not queued.
  void prioritize_connection(std::size_t slot_index, SessionLink& link);
  // The replica did not accept or keep a connection.
  void delay_dials(std::size_t slot_index, Nanoseconds now_ns);

  // Returns the tokens of the links that got a connection, which is then in the Poller.
  std::span<const std::uint64_t> advance_time(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return next_deadline_ns_; }

  [[nodiscard]] bool is_standby_needed(std::size_t slot_index) const;
  // Whether a dial to `replica_id` would wait for those of the process's other event loops.
  [[nodiscard]] bool has_process_backlog(ReplicaId replica_id) const { return network_.has_dial_backlog(replica_id); }

 private:
  struct Slot {
    IntrusiveList<SessionLink> waiting_links;
    IntrusiveList<SessionLink> deferred_links;
    Nanoseconds release_time_ns = 0;  // When the first deferred link starts to wait for a dial.
    std::vector<DialAttempt> dials;
    std::size_t pending_count = 0;
    Nanoseconds retry_time_ns = 0;
    Nanoseconds standby_dial_time_ns = 0;
    Nanoseconds last_dial_time_ns = 0;
  };

  void release_deferred_link(Slot& slot, Nanoseconds now_ns);
  void finish_dials(std::size_t slot_index, Nanoseconds now_ns);
  [[nodiscard]] bool must_defer_standby_dials(Nanoseconds now_ns) const;
  void start_dials(std::size_t slot_index, Nanoseconds now_ns);

  Network& network_;
  Poller& poller_;
  const LeaderTracker& tracker_;
  EventLoopOptions options_;
  std::vector<Slot> slots_;
  std::vector<std::uint64_t> connected_tokens_;
  Nanoseconds next_deadline_ns_ = 0;
};

}  // namespace flatlog
