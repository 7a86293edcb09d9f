#pragma once

#include <functional>

#include "audit/log_replay.h"
#include "events/event_store.h"

namespace flatlog::events {

// Applies the log to a copy of the state, and appends the events after the store's last entry.
class EventFollower {
 public:
  // `first_index` is for a store that has not started; 0 selects the lowest that `source` reaches. Throws Error if
  // `source` is not of the publisher's state machine.
  EventFollower(AuditSource source, Index first_index, EventPublisher& publisher, EventStore& store);

  // Handles the entries that arrive within `timeout_ns`. An unavailable cluster is logged. Throws IndexNotRetained,
  // IndexBeyondLog, LogConflict and the store's errors.
  void follow_log(Nanoseconds timeout_ns);
  // Returns null while a snapshot is being loaded.
  [[nodiscard]] const ReplicatedState* find_state() const {
    return replay_->has_pending_task() ? nullptr : &replay_->get_state();
  }

 private:
  void start_replay();
  // Once the state has reached start_index_, starts the store there, or verifies that it has this history.
  void join_store();
  void publish_entry(const Entry& entry);
  void append_block();

  AuditSource source_;
  EventPublisher& publisher_;
  EventStore& store_;
  bool may_skip_entries_;
  Index start_index_;
  std::optional<LogReplay> replay_;
  std::optional<BlockBuilder> builder_;  // Set by join_store.
};

}  // namespace flatlog::events
