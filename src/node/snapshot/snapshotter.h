#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/agent.h"
#include "base/counter.h"
#include "node/apply/result_counter.h"
#include "node/replica_view.h"
#include "node/snapshot/code_tracker.h"
#include "node/snapshot/snapshot_schedule.h"
#include "node/stream_server/committed_entry_reader.h"
#include "session/replicated_state.h"

namespace flatlog {

// Applies the committed, durable log to a second instance of the state, and stops only that instance
// to save a snapshot. It waits while the storage is read-only.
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

  // If the state machine `is_embedded`, a snapshot is published only after a result record has confirmed it.
  Snapshotter(const ReplicaView& replica, ReplicatedState& state, CodeTracker& code_tracker, bool is_embedded);

  void run_step() override;

  // Any thread.
  void fill_status(ReplicaStatus& status, Nanoseconds now_ns) const;
  // Of all saves, aborted ones included.
  [[nodiscard]] std::uint64_t get_written_bytes() const { return written_bytes_.get(); }
  // Whether it is loading or writing a snapshot, as opposed to waiting for the record that confirms one.
  [[nodiscard]] bool is_using_files() const { return writer_owner_ == Owner::kSnapshotter; }
  // Runs `action` while no Task writes a snapshot file. Returns false, without calling it, if one does.
  bool try_run_between_writes(const std::function<void()>& action);
  // Whether a file stayed deleted after the snapshot files were restored. No result record can be stored then.
  [[nodiscard]] bool has_unrestorable_file() const { return has_unrestorable_file_; }
  void set_unrestorable_file(bool is_present) { has_unrestorable_file_ = is_present; }
  // Whether code that came after this process's has computed the snapshot from which the state continues.
  [[nodiscard]] bool has_state_of_later_code() const { return has_state_of_later_code_; }
  [[nodiscard]] const CodeTracker& get_code_tracker() const { return code_tracker_; }
  [[nodiscard]] const ResultCounter& get_result_counter() const { return result_counter_; }

 private:
  enum class Owner : std::uint8_t { kNone, kSnapshotter, kWaitingSnapshotter, kOther };

  struct StateChecksum {
    Index index = 0;
    std::uint64_t checksum = 0;
  };

  // Waits until `expected_owner` has the writer, and replaces it.
  void take_writer(Owner expected_owner, Owner new_owner);
  // Runs `action` as the writer's owner, unless another Task owns or requests it.
  void run_as_owner(void (Snapshotter::*action)());
  void load_snapshot();
  // Returns false if no entry up to `last_index` can be read now.
  bool apply_entries(Index last_index);
  [[nodiscard]] bool is_snapshot_due(bool is_caught_up) const;
  void save_snapshot();
  void postpone_retry(Nanoseconds start_time_ns);
  // Throws DiskFull, and SnapshotUnreadable if the written content cannot be read back.
  void write_snapshot();
  // Applies further entries until a result record confirms or contradicts the present results, or until the storage
  // needs the snapshot at once.
  void wait_for_result_record();
  [[nodiscard]] Index get_last_applicable_index() const;

  ReplicaView replica_;
  bool is_observer_;
  bool is_embedded_;
  ReplicatedState& state_;
  CodeTracker& code_tracker_;
  CodeHistory loaded_history_;  // Of the last snapshot that was loaded.
  CommittedEntryReader reader_;
  SnapshotSchedule schedule_;
  std::uint64_t applied_bytes_ = 0;             // Since the last snapshot.
  std::uint64_t snapshot_result_checksum_ = 0;  // Of the last snapshot.
  bool is_snapshot_requested_ = false;
  bool has_unreadable_save_ = false;       // The last snapshot that was written could not be read back.
  std::uint64_t repaired_read_count_ = 0;  // StorageStatistics::corrupt_read_count before the last snapshot.
  Nanoseconds retry_time_ns_ = 0;          // When a failed save is repeated, or 0.
  std::optional<Index> recovered_index_;   // Entries up to here are from before the start, and are not counted.

  std::atomic<Owner> writer_owner_ = Owner::kNone;
  std::atomic<bool> is_writer_requested_ = false;
  std::atomic<bool> has_unrestorable_file_ = false;
  std::atomic<bool> has_state_of_later_code_ = false;
  std::atomic<bool> is_saving_ = false;
  std::atomic<Nanoseconds> snapshot_time_ns_;
  Counter snapshot_count_;
  Counter written_bytes_;
  ResultCounter result_counter_;
  Seqlock<StateChecksum> state_checksum_;
};

}  // namespace flatlog
