// A replica's durable state: the metadata record, the log segments, the snapshots and the marker.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/agent.h"
#include "base/arena.h"
#include "base/counter.h"
#include "base/units.h"
#include "flatlog/state_machine.h"
#include "io/clock.h"
#include "io/disk.h"
#include "io/host_identity.h"
#include "protocol/admin_messages.h"
#include "protocol/code_history.h"
#include "protocol/entry_ring.h"
#include "protocol/term_starts.h"

namespace flatlog {

class SnapshotReplacer;

struct StorageOptions {
  ClusterId cluster_id = 0;
  ReplicaId replica_id = 0;
  std::size_t segment_size_bytes = 128 * kMebibyte;
  std::size_t segment_count = 6;                      // May grow between starts.
  std::size_t max_write_bytes = 16 * kMebibyte;       // One batch.
  std::size_t write_depth = 1;                        // Log writes in flight; 0 adapts to the disk.
  Nanoseconds min_write_interval_ns = 0;              // Between submissions while another log write is in flight.
  std::size_t transfer_size_bytes = 128 * kKibibyte;  // One background read or snapshot write.
  std::uint64_t random_seed = 0;                      // For salts and incarnation ids.
  bool is_observer = false;
  bool may_share_disk =
      false;  // With other replicas. New segments are then written in transfers, else in larger parts.
  // If set, this is called after each write of a new segment with its size. It may sleep.
  std::function<void(std::size_t)> pace_preparation;
  // If set, this is called on the disk thread with the middle index of each batch that is larger than a transfer. It
  // returns the yield_timeout_ns of WriteQueue::submit_write, and neither blocks nor allocates.
  std::function<Nanoseconds(Index)> get_yield_timeout_ns;
  // If set, Storage::recover calls this before it loads a snapshot. The SnapshotStore can be read meanwhile.
  std::function<void(SnapshotReplacer&)> review_snapshot;
};

// The part of the metadata record that consensus changes.
struct HardState {
  Term term = 0;
  std::uint64_t voted_for = 0;  // The candidate's incarnation id, or 0.
  Index log_start_index = 1;    // Entries on disk below it are obsolete. Set when a snapshot is installed.
  RecoveryState recovery_state = RecoveryState::kUnverified;  // On disk only as "damaged or not"; in the marker whole.
  std::array<std::uint8_t, 7> reserved{};
  std::uint64_t new_incarnation_id = 0;  // Unless it is 0, replaces the id on disk and in the marker.
  Nanoseconds clock_lag_ns = 0;          // How far this host's wall clock is ahead of log time.

  bool operator==(const HardState&) const = default;
};

// Writes the ring's published entries and the hard state. poll runs on the disk thread; all other
// methods are for the ring's owner and neither block nor allocate. The marker is updated before
// anything is reported as durable.
class LogWriter : public Agent {
 public:
  // All entries up to this index are durable. The writer still needs the ring's entries above it.
  [[nodiscard]] virtual Index get_durable_index() const = 0;
  // Whether the next start may not find what is durable, because a segment or the metadata file was deleted, replaced
  // or truncated. A false result holds for the durable index that was loaded before this call.
  [[nodiscard]] virtual bool has_deleted_file() const = 0;
  // Any thread. Whether the durable index waits for Storage::find_deleted_file.
  [[nodiscard]] virtual bool is_file_check_due() const { return false; }

  // Returns true if the writer waits for a free segment and has submitted no entry above `durable_index`, its current
  // durable index. It then submits nothing until restart_after.
  [[nodiscard]] virtual bool try_pause(Index /*durable_index*/) { return false; }
  // Sets the durable index and continues from index + 1, after a truncation or a snapshot install.
  // Precondition: no write is in flight, because the durable index had reached the ring's published index, or try_pause
  // succeeded.
  // The owner calls this after it truncates or resets the ring, and before it publishes more entries.
  // It must tolerate a poll that runs between those two steps: compare EntryRing::get_generation.
  virtual void restart_after(Index index) = 0;

  // Starts a metadata write, which does not wait behind log writes. Precondition: none is pending.
  virtual void save_hard_state(const HardState& state) = 0;
  [[nodiscard]] virtual bool is_hard_state_pending() const = 0;

  // Returns the monotonic time at which the oldest unfinished write was submitted, or at which the
  // writer started to wait for a free segment; 0 if neither applies.
  [[nodiscard]] virtual Nanoseconds get_oldest_write_time_ns() const = 0;
};

// Any thread.
struct StorageStatistics {
  std::atomic<std::uint64_t> free_bytes = 0;  // Writable without a newer snapshot.
  std::atomic<Index> covered_index = 0;       // Of the newest snapshot that free_bytes accounts for.
  std::atomic<std::uint64_t> capacity_bytes = 0;
  std::atomic<std::uint64_t> block_size_bytes = 0;  // Each batch is padded to a multiple of this.
  std::atomic<Index> first_retained_index = 1;      // LogReader can read from here to the durable index.
  std::atomic<Nanoseconds> last_rollover_time_ns = 0;
  // Reads that found the newest snapshot, or an entry above it, corrupt. A newer snapshot repairs both.
  std::atomic<std::uint64_t> corrupt_read_count = 0;
  Counter rollover_count;
  // These change with every write, and admission reads the fields above for every group of requests.
  alignas(kCacheLineBytes) Counter written_bytes;  // Padding included.
  LatencyCounters write_latency;
};

// Is called with the size of each transfer. It paces by sleeping, and may throw.
using PaceCallback = std::function<void(std::size_t)>;

enum class ReadStatus : std::uint8_t { kOk, kNotRetained, kCorrupt };

enum class ReadMode : std::uint8_t {
  kSynchronous,  // One read of transfer_size_bytes at a time.
  kReadAhead,    // Larger reads, which overlap with the caller's work and can saturate the disk.
};

// Blocking reads of committed entries, for one Task. It holds no segment: it validates what it read.
class LogReader {
 public:
  struct Result {
    ReadStatus status = ReadStatus::kOk;
    Bytes entries;  // One or more whole entries from first_index. Valid until the next call.
    Index last_index = 0;
  };

  virtual ~LogReader() = default;
  // Precondition: first_index <= last_index, and last_index is both committed and durable. Sequential
  // calls read each block once.
  virtual Result read_entries(Index first_index, Index last_index) = 0;
  // Frees the cached blocks of a synchronous reader, whose next call reads one batch again. The last result stays
  // valid.
  virtual void release_cache() {}
};

struct SnapshotInfo {
  EntryId last_id;  // The last entry applied.
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;  // XXH3-64 of the content, which is identical on all replicas.
};

// Thrown by a SnapshotReader whose file is corrupt, too short or was overwritten meanwhile.
class SnapshotUnreadable : public Error {
 public:
  using Error::Error;
};

// Verifies each chunk before returning any of it, and the whole content before returning its last chunk.
class SnapshotReader : public SnapshotInput {
 public:
  [[nodiscard]] virtual const SnapshotInfo& get_info() const = 0;
  // Returns those that were written with the snapshot, or none.
  [[nodiscard]] virtual TermStarts read_term_starts() const { return {}; }
  [[nodiscard]] virtual CodeHistory read_code_history() const { return {}; }
  // Reads at the device's full speed from now on, which can delay other users of the device.
  virtual void enable_read_ahead() {}
  // Reads and discards the rest of the content. Throws SnapshotUnreadable if any part of the content is corrupt.
  virtual void verify_remainder() {}
};

struct VerifyOptions {
  PaceCallback pace;         // Optional.
  bool reads_ahead = false;  // As after SnapshotReader::enable_read_ahead.
  // Optional. It reads the content, which is verified meanwhile.
  std::function<void(SnapshotReader&)> handle_content = nullptr;
};

// Writes to the slot that does not hold the newest intact snapshot. Destroying it unpublished abandons it, which is
// also how to continue after DiskFull.
class SnapshotWriter : public SnapshotOutput {
 public:
  // These two are optional, before finish_content.
  virtual void write_term_starts(const TermStarts& term_starts) = 0;
  virtual void write_code_history(const CodeHistory& history) = 0;
  // Writes and syncs the remaining content. The snapshot is not valid yet.
  virtual SnapshotInfo finish_content(const EntryId& last_id) = 0;
  // After finish_content. Reads all content, because another process's write may cause no event. Returns why it is
  // unreadable, or an empty string.
  [[nodiscard]] virtual std::string find_external_damage(const VerifyOptions& /*options*/ = {}) const { return {}; }
  // Durably makes it the newest snapshot, and allows recycling of the segments that it covers.
  virtual void publish_snapshot() = 0;
};

// Blocking, for Tasks. Any number of readers, and one writer at a time.
class SnapshotStore {
 public:
  virtual ~SnapshotStore() = default;
  // Does not block or allocate; for any thread. last_id.index is 0 if there is no snapshot.
  [[nodiscard]] virtual SnapshotInfo get_newest_info() const = 0;
  // The same for the snapshot before the newest.
  [[nodiscard]] virtual SnapshotInfo get_previous_info() const = 0;
  // Returns null if there is no snapshot.
  virtual std::unique_ptr<SnapshotReader> open_newest() = 0;
  // Returns the snapshot before the newest, or null. Its content is unverified, and the next writer overwrites it.
  virtual std::unique_ptr<SnapshotReader> open_previous() = 0;
  // Returns the last snapshot that this process has written completely, or null. It may be unpublished, and the next
  // writer may overwrite it.
  virtual std::unique_ptr<SnapshotReader> open_last_written() { return nullptr; }
  // Returns the newest snapshot at or below `max_index` whose file has an intact header, or null. It needs no metadata
  // file, without which recovery loads no snapshot.
  virtual std::unique_ptr<SnapshotReader> open_for_salvage(Index /*max_index*/) { return nullptr; }
  // `before_write` is called with the size of each disk write. It paces by sleeping, and may throw.
  virtual std::unique_ptr<SnapshotWriter> create_writer(std::function<void(std::size_t)> before_write) = 0;
  // Durably copies each file that was deleted while open back to its name. Returns whether there was one. No
  // SnapshotWriter may write meanwhile.
  virtual bool restore_deleted_files() = 0;
  // The code that has run on this node, whether or not it saved a snapshot. Empty if the file is missing or corrupt.
  [[nodiscard]] virtual CodeHistory load_start_history() const { return {}; }
  virtual void save_start_history(const CodeHistory& /*history*/) {}
  // Durably discards the snapshots that a SnapshotReplacer has replaced. Call before any other write.
  virtual void discard_replaced_snapshots() {}
};

// Exchanges the snapshot from which recovery starts. All methods block, and none may follow one that has replaced it.
// The replaced snapshot stays on disk until SnapshotStore::discard_replaced_snapshots.
class SnapshotReplacer {
 public:
  virtual ~SnapshotReplacer() = default;
  // A damaged directory stays unchanged until its repair, so the other methods then return false.
  [[nodiscard]] virtual bool is_directory_intact() = 0;
  // Whether the log has the entry `id` or starts after it, and has all later entries.
  [[nodiscard]] virtual bool can_replay_from(const EntryId& id) = 0;
  // Whether the committed entry `id` is beyond the log, and its history, which has `term_starts`, continues this one.
  [[nodiscard]] virtual bool can_skip_to(const EntryId& id, const TermStarts& term_starts) = 0;
  // These two replace the newest snapshot by the previous one, or by none, if the remaining files have all entries.
  [[nodiscard]] virtual bool try_revert_to_previous() = 0;
  [[nodiscard]] virtual bool try_discard_snapshots() = 0;
  // Stores `source` over the previous snapshot. After a false result or an exception, the newest one is unchanged.
  // Precondition: can_replay_from or can_skip_to holds for its last entry.
  [[nodiscard]] virtual bool try_store_snapshot(SnapshotReader& source, const PaceCallback& pace) = 0;
};

// Receives the durable state in order during Storage::recover.
class RecoveryTarget {
 public:
  virtual ~RecoveryTarget() = default;
  // Until the next call, a replayed entry up to `index` is proven to be committed if it does not fit in the ring
  // together with the later ones.
  virtual void set_overflow_commit_limit(Index /*index*/) {}
  // Whether load_snapshot leaves the target unchanged if the reader throws, so that recovery can read each snapshot
  // once.
  [[nodiscard]] virtual bool can_undo_load() const { return false; }
  // Unless can_undo_load, it is called at most once, with a snapshot whose content was already verified.
  virtual void load_snapshot(SnapshotReader& reader) = 0;
  // Applies committed entries until `entry` fits in the ring. Returns false if it cannot, so replay_entry would throw.
  virtual bool try_free_ring_space(const Entry& /*entry*/) { return true; }
  // Called with the verified entries above the snapshot, in order. Truncated entries are left out.
  virtual void replay_entry(const Entry& entry) = 0;
};

struct RecoveredState {
  HardState hard_state;
  std::uint64_t incarnation_id = 0;
  Membership founding_membership;  // Empty unless this directory was created by format_storage.
  EntryId restored_id;             // InitialSnapshot::last_id if format_storage had one, else zeros.
  bool has_format_marker = false;
  std::size_t min_ring_size_bytes = 0;  // From Storage::save_min_ring_size, or 0.
  Index observer_commit_index = 0;  // The last index if this node is proven to have stored it as an observer, else 0.
};

struct SegmentCounts {
  std::size_t above_count = 0;
  std::size_t total_count = 0;
};

struct ArchiveReport {
  Index next_index = 0;  // 0 if no archiver has reported.
  Index gap_index = 0;
};

// The last report of an archiver that has stopped reporting.
struct ArchiveSilence {
  Index next_index = 0;  // 0 unless the archiver is silent.
  Nanoseconds wall_time_ns = 0;
};

class Storage {
 public:
  virtual ~Storage() = default;

  // Replays the directory into `target`, and decides the recovery state from the marker. Afterwards everything replayed
  // is durable, and the writer continues after the last replayed entry or the snapshot. Throws Error for a directory
  // of another cluster, replica or format version, and for too little disk space.
  virtual RecoveredState recover(RecoveryTarget& target) = 0;

  // True from a recovery that found the directory empty or damaged until begin_repair returns. The cause may be a
  // volume that is not mounted, so the files and the marker are unchanged meanwhile: nothing may be published in the
  // ring, and no hard state or snapshot may be saved. Reads work. Any thread.
  [[nodiscard]] virtual bool is_read_only() const = 0;
  // Persists the damaged state, discards what recovery could not use, and starts the writer. Blocks.
  // Precondition: is_read_only, and the cluster is known to hold every committed entry without this directory.
  // `is_new_member` means that the replica has never stored an entry that counted, so no volume of it can be missing.
  virtual void begin_repair(bool is_new_member) = 0;
  // True while begin_repair creates the segments of an empty directory. A snapshot may then be written, but not
  // published. Any thread.
  [[nodiscard]] virtual bool is_creating_log() const = 0;
  // Returns the path of an open file that was deleted, replaced or truncated, or an empty string. Its content ends with
  // the process. Blocks; for one Task. Precondition: !is_read_only.
  [[nodiscard]] virtual std::string find_deleted_file() = 0;
  // Reads once what the next start needs, because a device fault or a write through mmap causes no event. The next
  // find_deleted_file reports what is corrupt. Blocks; for any Task. Precondition: !is_read_only.
  virtual void scrub_files(const PaceCallback& pace) = 0;
  // Restores deleted snapshot files, and durably records where the run has ended. Blocks, and throws Error.
  // Precondition: !is_read_only, and no agent or Task runs again.
  virtual void finish_run() {}

  virtual LogWriter& get_log_writer() = 0;
  virtual SnapshotStore& get_snapshot_store() = 0;
  virtual std::unique_ptr<LogReader> create_log_reader(ReadMode mode) = 0;
  // Returns null unless is_read_only. The reader makes one pass over all segments, also beyond their damage. Each call
  // returns some of the stored entries in its range, or none, until kNotRetained. They may have gaps, may have been
  // replaced, and have unverified headers.
  virtual std::unique_ptr<LogReader> create_salvage_reader() = 0;
  // Returns the report that recovery found. For any thread, after recover.
  [[nodiscard]] virtual ArchiveReport get_recovered_archive_report() const = 0;
  // Blocks. Precondition: !is_read_only.
  virtual void save_archive_report(const ArchiveReport& report) = 0;
  // Like the two above.
  [[nodiscard]] virtual ArchiveSilence get_recovered_archive_silence() const = 0;
  virtual void save_archive_silence(const ArchiveSilence& silence) = 0;
  // Saves the smallest ring size of all members, unless it is unchanged. Blocks; for the Task of find_deleted_file.
  // Precondition: !is_read_only.
  virtual void save_min_ring_size(std::size_t /*size_bytes*/) {}
  [[nodiscard]] virtual const StorageStatistics& get_statistics() const = 0;
  // Counts the segments whose first entry is above `index`. For any thread, after recover.
  [[nodiscard]] virtual SegmentCounts count_segments_above(Index index) const = 0;
};

class DirectoryRecordStore;

struct StorageDevices {
  Disk& log_disk;
  Disk& snapshot_disk;  // May be the same object as log_disk.
  MarkerPage& marker;
  Clock& clock;
  HostIdentity host;
  DirectoryRecordStore* directory_record_store = nullptr;
};

// Reserves memory only; does no I/O.
std::unique_ptr<Storage> create_storage(const StorageOptions& options, const StorageDevices& devices,
                                        const EntryRing& ring, Arena& arena);

// A founding member's initial snapshot, for a cluster restored from a backup.
struct InitialSnapshot {
  EntryId last_id;
  std::function<void(SnapshotOutput&)> write_content;
  bool overlaps_log_creation = false;  // On another thread, since the encoding leaves the disk idle.
  TermStarts term_starts{};
};

// Creates a founding member's directory. Throws Error if either disk already holds a replica's data.
void format_storage(const StorageOptions& options, Disk& log_disk, Disk& snapshot_disk,
                    const Membership& founding_membership, const std::optional<InitialSnapshot>& snapshot = {});

}  // namespace flatlog
