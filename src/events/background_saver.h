// Renews the snapshot in an instance's directory while the instance runs, for its next start after a kill.
#pragma once

#include <memory>

#include "config/config.h"
#include "events/event_store.h"
#include "session/replicated_state.h"

namespace flatlog::events {

// For the thread that applies the entries. A failed save is logged, and leaves the previous snapshot.
class BackgroundSaver {
 public:
  // `store` outlives it. With `has_current_snapshot`, the first save is not due at once.
  BackgroundSaver(const Config& config, const EventStore& store, bool has_current_snapshot);
  ~BackgroundSaver();  // Cancels a running save.
  BackgroundSaver(const BackgroundSaver&) = delete;
  BackgroundSaver& operator=(const BackgroundSaver&) = delete;

  // Call before each entry is applied.
  void prepare_entry(const Entry& entry);
  // Call after each batch of entries, also an empty one. Starts a save of `state` if one is due. `state` outlives
  // this object, and changes only through entries that prepare_entry has seen.
  void finish_batch(ReplicatedState& state);

 private:
  class Save;

  const EventStore& store_;
  std::uint64_t min_interval_bytes_;
  std::uint64_t interval_bytes_;
  std::uint64_t log_bytes_;  // An estimate of the nodes' log space since the start of the last save.
  std::uint64_t batch_bytes_ = 0;
  std::unique_ptr<Save> save_;
};

}  // namespace flatlog::events
