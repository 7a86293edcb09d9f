// Replaces the newest snapshot before recovery loads it, without the loss of an entry.
#pragma once

#include <functional>
#include <optional>

#include "storage/log/log_scan.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {

class SlotReplacer final : public SnapshotReplacer {
 public:
  // Scans the log as recovery would with a snapshot that ends at `snapshot_id`.
  using LogScanner = std::function<LogScan(const EntryId& snapshot_id, const EntryCallback&, const TailCallback&)>;
  // Returns whether recovery would find the directory intact after `scan`.
  using DirectoryCheck = std::function<bool(const LogScan& scan)>;

  // Does no I/O. Precondition: `slots` has selected a snapshot.
  SlotReplacer(SnapshotSlots& slots, LogScanner scan_log, DirectoryCheck is_directory_intact)
      : slots_(slots), scan_log_(std::move(scan_log)), is_directory_intact_(std::move(is_directory_intact)) {}

  [[nodiscard]] bool is_directory_intact() override { return get_baseline().is_intact; }
  [[nodiscard]] bool can_replay_from(const EntryId& id) override;
  [[nodiscard]] bool can_skip_to(const EntryId& id, const TermStarts& term_starts) override;
  [[nodiscard]] bool try_revert_to_previous() override;
  [[nodiscard]] bool try_discard_snapshots() override;
  [[nodiscard]] bool try_store_snapshot(SnapshotReader& source, const PaceCallback& pace) override;

 private:
  // What recovery finds with the newest snapshot.
  struct Baseline {
    LogScan scan;
    EntryId committed_id;
    TermStarts term_starts;  // Up to committed_id.
    bool is_intact = false;
  };

  const Baseline& get_baseline();
  // Returns whether recovery from a snapshot at `id` ends with the baseline's last batch, and with `last_id`.
  bool recovers_to(const EntryId& id, const EntryId& last_id);

  SnapshotSlots& slots_;
  LogScanner scan_log_;
  DirectoryCheck is_directory_intact_;
  std::optional<Baseline> baseline_;
};

}  // namespace flatlog
