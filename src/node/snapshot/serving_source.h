#pragma once

#include <atomic>

#include "base/agent.h"
#include "node/replica_view.h"
#include "node/snapshot/snapshot_oracle.h"
#include "node/snapshot/snapshot_source.h"
#include "session/before_image_log.h"

namespace flatlog {

// For a TableStateMachine. It reads the serving instance through before-images. As a Task, it collects those, and
// computes the state checksums of checkpoints, so that neither waits for the disk.
class ServingSource final : public SnapshotSource, public Task {
 public:
  // `oracle` may be null.
  ServingSource(const ReplicaView& replica, ReplicatedState& state, Arena& arena, const BeforeImageLimits& limits,
                SnapshotOracle* oracle);

  // ---- The owner of the serving state, between two entries ----

  // Call after each entry is applied.
  void record_entry(const Entry& entry) {
    applied_bytes_ += get_entry_size(entry.payload.size());
    if (oracle_ != nullptr || entry.header.type == EntryType::kCheckpoint || decode_state_record(entry.header))
        [[unlikely]] {
      record_rare_entry(entry);
    }
  }
  // The same for the last `count` applied entries, which are commands.
  void record_commands(const EntryRing& ring, std::size_t count) {
    const Index last_index = state_.get_applied_id().index;
    applied_bytes_ += ring.get_bytes_after(last_index - count) - ring.get_bytes_after(last_index);
    for (; oracle_ != nullptr && count > 0; --count) oracle_->record_entry(ring.get_entry(last_index + 1 - count));
  }
  void finish_recovery() {
    has_recovered_ = true;
    publish_progress();
  }
  // Call in each poll that may apply entries, after them.
  void serve_snapshotter() {
    if (state_.get_applied_id().index != progress_.applied_index) publish_progress();
    if (is_view_requested_.load(std::memory_order_relaxed) && is_view_requested_.exchange(false)) {
      open_view(ViewPurpose::kSnapshot);
    }
  }
  // At a high rate, the before-images of a pause cost more than the save itself.
  void set_rate_high(bool is_high) { is_rate_high_.store(is_high, std::memory_order_relaxed); }
  // Call before an install, and record_load after each load.
  void abort_views() { images_.abort_views(); }
  void record_load();
  [[nodiscard]] std::optional<ReplayCheck::Mismatch> get_replay_mismatch() const override {
    return replay_check_.get_mismatch();
  }

  // ---- Other threads ----

  void run_step() override;
  [[nodiscard]] SourceProgress get_progress() const override { return published_progress_.load(); }
  void load_snapshot(SnapshotReader& reader) override;
  SavedState open_state(Index requested_index, bool needs_size) override;
  void discard_pending_state() override { images_.take_view(ViewPurpose::kSnapshot); }
  [[nodiscard]] bool is_urgent() const override { return is_rate_high_ || images_.is_filling(); }
  void record_content(const SnapshotInfo& info) override;
  void wait_for_readers() override;
  [[nodiscard]] bool is_computing_checksum() const override { return images_.is_being_read(ViewPurpose::kChecksum); }
  // Of the last checkpoint that gets no state checksum, because it was replayed at the start or its view was aborted.
  [[nodiscard]] Index get_skipped_checkpoint_index() const { return skipped_checkpoint_index_; }
  [[nodiscard]] std::size_t get_max_heap_bytes() const { return images_.compute_max_heap_bytes(); }

 private:
  void record_rare_entry(const Entry& entry);
  void open_view(ViewPurpose purpose);
  void publish_progress();
  void compute_checksum(BeforeImageLog::View& view);
  std::unique_ptr<BeforeImageLog::View> take_view(ViewPurpose purpose);

  ReplicaView replica_;
  ReplicatedState& state_;
  SnapshotOracle* oracle_;
  std::uint64_t applied_bytes_ = 0;
  SourceProgress progress_;
  bool has_recovered_ = false;
  ReplayCheck replay_check_;
  TableSet values_;
  BeforeImageLog images_;
  alignas(kCacheLineBytes) Seqlock<SourceProgress> published_progress_;
  alignas(kCacheLineBytes) std::atomic<bool> is_view_requested_ = false;
  std::atomic<bool> is_rate_high_ = false;
  std::atomic<Index> skipped_checkpoint_index_ = 0;
  StateChecksum computed_checksum_;  // Until it is published.
};

}  // namespace flatlog
