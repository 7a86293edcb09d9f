#pragma once

#include "node/replica_view.h"
#include "node/snapshot/snapshot_source.h"
#include "node/stream_server/committed_entry_reader.h"

namespace flatlog {

// For a state machine without tables. It applies the committed, durable log to a second instance, and stops only that
// instance during a save.
class BackgroundSource final : public SnapshotSource {
 public:
  BackgroundSource(const ReplicaView& replica, const StateMachineType& type, Arena& arena);

  bool follow_log() override;
  [[nodiscard]] SourceProgress get_progress() const override { return progress_; }
  void load_snapshot(SnapshotReader& reader) override;
  SavedState open_state(Index requested_index, bool needs_size) override;
  [[nodiscard]] bool is_computing_checksum() const override { return is_computing_checksum_; }
  [[nodiscard]] Index get_delayed_index() const override { return delayed_index_; }

 private:
  // Stops after a checkpoint that asks for a snapshot.
  void apply_entries(Bytes entries);

  ReplicaView replica_;
  ReplicatedState state_;
  CommittedEntryReader reader_;
  SourceProgress progress_;
  std::atomic<bool> is_computing_checksum_ = false;
  std::atomic<Index> delayed_index_ = kNotDelayed;
};

}  // namespace flatlog
