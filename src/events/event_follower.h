#pragma once

#include <functional>

#include "audit/log_replay.h"
#include "events/background_saver.h"
#include "events/delivery_probe.h"
#include "events/event_store.h"

namespace flatlog::events {

// Applies the log to a copy of the state, and appends the events after the store's last entry. Like the replies of
// an embedded state machine, its events wait until the log has confirmed their results.
class EventFollower {
 public:
  // `first_index` is for a store that has not started; 0 selects the lowest that `source` reaches. Throws Error if
  // `source` is not of the publisher's state machine.
  EventFollower(AuditSource source, Index first_index, EventPublisher& publisher, EventStore& store);
  // Saves the state for the next start, if the store is flushed and has the events of all applied entries. That takes
  // as long as a snapshot, so the ports should be closed first.
  ~EventFollower();
  EventFollower(const EventFollower&) = delete;
  EventFollower& operator=(const EventFollower&) = delete;

  // Handles the entries that arrive within `timeout_ns`. An unavailable cluster is logged. Throws IndexNotRetained,
  // IndexBeyondLog, LogConflict and the store's errors.
  void follow_log(Nanoseconds timeout_ns);
  // Returns null while a snapshot is being loaded.
  [[nodiscard]] const ReplicatedState* find_state() const {
    return replay_->has_pending_task() ? nullptr : &replay_->get_state();
  }

 private:
  struct HeldBlock {
    EventBlock block;
    EntryBatch entries;
    Nanoseconds up_to_date_time_ns = 0;  // That the store has with it, or 0.
  };

  void start_replay();
  // Once the state has reached start_index_, starts the store there, or verifies that it has this history.
  void join_store();
  void publish_entry(const Entry& entry);
  // Ends the present block, and appends those that are confirmed.
  void append_blocks();

  AuditSource source_;
  Config config_;
  EventPublisher& publisher_;
  EventStore& store_;
  bool may_skip_entries_;
  Index start_index_;
  std::optional<LogReplay> replay_;
  std::optional<BlockBuilder> builder_;  // Set by join_store.
  EntryBatch entries_;                   // Those of builder_, if there is a saver_.
  bool needs_confirmation_;
  std::deque<HeldBlock> held_blocks_;
  std::uint64_t held_bytes_ = 0;
  Index last_command_index_ = 0;
  Index confirmed_index_ = 0;
  DeliveryProbe probe_;
  std::optional<BackgroundSaver> saver_;  // Set by join_store, unless there is an archive.
};

}  // namespace flatlog::events
