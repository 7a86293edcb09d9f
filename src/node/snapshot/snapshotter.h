#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/agent.h"
#include "base/counter.h"
#include "node/replica_view.h"
#include "node/snapshot/code_tracker.h"
#include "node/snapshot/snapshot_schedule.h"
#include "node/snapshot/snapshot_source.h"
#include "protocol/admin_messages.h"

namespace flatlog {

// Decides when to save a snapshot, writes it, and publishes it once a majority has confirmed its results.
// It waits while the storage is read-only.
class Snapshotter final : public Task {
 public:
  // Exclusive use of the snapshot store's writer by another Task. It aborts a save in progress.
  class WriterLock {
   public:
    explicit WriterLock(Snapshotter& snapshotter);
    ~WriterLock() { snapshotter_.writer_owner_ = Owner::kNone; }
    WriterLock(const WriterLock&) = delete;
    WriterLock& operator=(const WriterLock&) = delete;

   private:
    Snapshotter& snapshotter_;
  };

  Snapshotter(const ReplicaView& replica, SnapshotSource& source, CodeTracker& code_tracker);

  void run_step() override;

  // Any thread.
  void fill_status(ReplicaStatus& status, Nanoseconds now_ns) const;
  // Of all saves, aborted ones included.
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_.get(); }
  // Whether it is loading or writing a snapshot, as opposed to waiting for the record that confirms one.
  [[nodiscard]] bool is_using_files() const { return writer_owner_ == Owner::kSnapshotter; }
  // Runs `action` while no Task writes a snapshot file, and pauses a save for that. Returns false, without calling it,
  // during a download or a load, or if the save does not pause soon. For one Task.
  bool try_run_between_writes(const std::function<void()>& action);
  // Whether a file stayed deleted after the snapshot files were restored.
  [[nodiscard]] bool has_unrestorable_file() const { return has_unrestorable_file_; }
  void set_unrestorable_file(bool is_present) { has_unrestorable_file_ = is_present; }
  // Whether code that came after this process's has computed the snapshot from which the state continues.
  [[nodiscard]] bool has_state_of_later_code() const { return has_state_of_later_code_; }
  [[nodiscard]] const CodeTracker& get_code_tracker() const { return code_tracker_; }
  // Of the saves whose before-images exceeded their limits.
  [[nodiscard]] std::uint64_t get_aborted_count() const { return aborted_count_.get(); }
  // As SnapshotSource::wait_for_readers.
  [[nodiscard]] const SnapshotSource& get_source() const { return source_; }
  void wait_for_readers() { source_.wait_for_readers(); }

 private:
  enum class Owner : std::uint8_t { kNone, kSnapshotter, kWaitingSnapshotter, kOther };

  struct WrittenSnapshot {
    std::unique_ptr<SnapshotWriter> writer;
    SnapshotInfo info;
    std::uint64_t result_checksum = 0;
    std::uint64_t applied_bytes = 0;
    Nanoseconds paused_ns = 0;
  };

  // Waits until `expected_owner` has the writer, and replaces it.
  void take_writer(Owner expected_owner, Owner new_owner);
  // Lets try_run_between_writes proceed, if it waits.
  void pause_if_requested();
  // Runs `action` as the writer's owner, unless another Task owns or requests it.
  void run_as_owner(void (Snapshotter::*action)());
  void load_snapshot();
  [[nodiscard]] bool is_snapshot_requested() const {
    return needs_retry_ || source_.get_progress().requested_index > attempted_index_;
  }
  // A replica without peers can replace a corrupt snapshot only by the older one and the log after that.
  [[nodiscard]] bool is_only_member() const;
  // After a failed read, the store's next writer keeps the older snapshot.
  void verify_newest_snapshot();
  [[nodiscard]] bool is_snapshot_due() const;
  void save_snapshot();
  void postpone_retry(Nanoseconds start_time_ns);
  // Returns whether it published one. Throws DiskFull, ViewAborted, and SnapshotUnreadable if the written content
  // cannot be read back.
  bool write_snapshot();
  WrittenSnapshot write_content();
  // Waits until a majority confirms or contradicts `results`, and until the log is durable up to them if it can be.
  void wait_for_confirmation(const ResultProbe& results);

  ReplicaView replica_;
  bool is_observer_;
  SnapshotSource& source_;
  CodeTracker& code_tracker_;
  CodeHistory loaded_history_;  // Of the last snapshot that was loaded.
  SnapshotSchedule schedule_;
  // These three are of the last snapshot that was loaded or published.
  Index snapshot_index_ = 0;
  std::uint64_t snapshot_result_checksum_ = 0;
  std::uint64_t covered_bytes_ = 0;  // SourceProgress::applied_bytes at its index.
  Index attempted_index_ = 0;        // Requests up to this index need no further save.
  bool needs_retry_ = false;
  bool has_aborted_view_ = false;          // Since the last snapshot.
  bool has_unreadable_save_ = false;       // The last snapshot that was written could not be read back.
  std::uint64_t repaired_read_count_ = 0;  // StorageStatistics::corrupt_read_count before the last snapshot.
  Nanoseconds retry_time_ns_ = 0;          // When a failed save is repeated, or 0.

  std::atomic<Owner> writer_owner_ = Owner::kNone;
  std::atomic<bool> is_writer_requested_ = false;
  std::atomic<bool> is_pause_requested_ = false;
  std::atomic<bool> has_unrestorable_file_ = false;
  std::atomic<bool> has_state_of_later_code_ = false;
  std::atomic<bool> is_saving_ = false;
  std::atomic<Nanoseconds> snapshot_time_ns_;
  Counter snapshot_count_;
  Counter written_bytes_;
  Counter aborted_count_;
};

}  // namespace flatlog
