#include "node/snapshot/code_tracker.h"

#include <utility>

#include "base/logging.h"

namespace flatlog {

void CodeTracker::load_start_history(const SnapshotStore& store) {
  if (!is_enabled()) return;
  const CodeHistory saved_history = store.load_start_history();
  start_history_ = saved_history;
  start_history_.insert_id(id_);
  needs_save_ = start_history_ != saved_history;
}

void CodeTracker::save_start_history(SnapshotStore& store) {
  if (!std::exchange(needs_save_, false)) return;
  try {
    store.save_start_history(start_history_);
  } catch (const DiskFull& error) {
    log_message(LogLevel::kWarning, "{}; a rollback to this executable is recognized only after its first snapshot",
                error.what());
  }
}

CodeHistory CodeTracker::read_history(const SnapshotReader& reader) const {
  if (!is_enabled()) return {};
  CodeHistory history = reader.read_code_history();
  if (history.get_ids().empty()) history.append_id(kUnknownCodeId);
  history.insert_predecessors(start_history_);
  return history;
}

CodeHistory CodeTracker::extend_history(CodeHistory history) const {
  history.append_id(id_);
  history.insert_predecessors(start_history_);
  return history;
}

bool CodeTracker::has_later_code(CodeHistory history) const {
  history.insert_predecessors(start_history_);
  return history.has_later_id(id_);
}

}  // namespace flatlog
