#pragma once

#include <optional>

#include "protocol/state_record.h"
#include "session/replicated_state.h"

namespace flatlog {

// Checks a loaded snapshot against the first state record of a majority in the log after it. An error in a snapshot is
// also in the states that follow, so one comparison is enough.
class ReplayCheck {
 public:
  struct Mismatch {
    Index index = 0;
    std::uint64_t own_checksum = 0;
    std::uint64_t expected_checksum = 0;
  };

  // Call right after `state` has applied the checkpoint `entry`. May block for a pass over the state.
  void record_checkpoint(const Entry& entry, const ReplicatedState& state) {
    if (remaining_count_ == 0 || load_struct<CheckpointRequest>(entry.payload).saves_snapshot != 0) return;
    --remaining_count_;
    index_ = entry.header.index;
    checksum_ = state.compute_state_checksum();
  }

  void compare_record(const EntryHeader& header) {
    const std::optional<StateRecord> record = decode_state_record(header);
    if (!record || !record->checksum || record->is_provisional || record->checkpoint_index != index_) return;
    remaining_count_ = 0;
    if (*record->checksum != checksum_) mismatch_ = {index_, checksum_, *record->checksum};
  }

  [[nodiscard]] const std::optional<Mismatch>& get_mismatch() const { return mismatch_; }

 private:
  // A replay cannot tell whether a checkpoint will get a record, and an operator's gets none. This bounds their cost.
  int remaining_count_ = 4;
  Index index_ = 0;
  std::uint64_t checksum_ = 0;
  std::optional<Mismatch> mismatch_;
};

}  // namespace flatlog
