#pragma once

#include "storage/storage.h"

namespace flatlog {

// Knows this process's code and the code that ran on the node before it, and derives the CodeHistory of snapshots.
// After load_start_history, any thread may call the const methods.
class CodeTracker {
 public:
  explicit CodeTracker(const CodeId& id) : id_(id) {}

  // Call during the recovery, if the node has a snapshot.
  void record_snapshot(const SnapshotReader& reader) {
    has_saved_snapshot_ = reader.read_code_history().contains_id(id_);
  }
  // Call once, before any Task runs.
  void load_start_history(const SnapshotStore& store);
  // For one Task. Writes at most once. Precondition: the storage is not read-only.
  void save_start_history(SnapshotStore& store);

  // False for a built-in state machine.
  [[nodiscard]] bool is_enabled() const { return id_.is_set(); }
  [[nodiscard]] const CodeId& get_id() const { return id_; }
  // Whether other code may have applied the entries after the snapshot that the node started with.
  [[nodiscard]] bool has_log_of_other_code() const {
    return is_enabled() && (!has_saved_snapshot_ || start_history_.has_later_id(id_));
  }
  // Returns the history of the state that `reader` has.
  [[nodiscard]] CodeHistory read_history(const SnapshotReader& reader) const;
  // Returns the history of a state that this process has computed from one with `history`.
  [[nodiscard]] CodeHistory extend_history(CodeHistory history) const;
  // Whether code that came after this process's has computed a state with `history`.
  [[nodiscard]] bool has_later_code(CodeHistory history) const;

 private:
  CodeId id_;
  // Also has the code that saved no snapshot and, after id_, the code that was rolled back. The node may return to
  // both.
  CodeHistory start_history_;
  bool needs_save_ = false;
  bool has_saved_snapshot_ = false;  // This code saved the snapshot that the node started with.
};

}  // namespace flatlog
