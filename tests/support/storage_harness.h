// One replica's storage on a simulated disk, with the ring's owner played by the test.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/disk_format.h"
#include "storage/storage.h"
#include "support/simulated_disk.h"

namespace flatlog {

class ManualClock final : public Clock {
 public:
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return now_ns_; }
  [[nodiscard]] Nanoseconds get_wall_ns() const override { return now_ns_; }
  void sleep_for(Nanoseconds duration_ns) override { now_ns_ += duration_ns; }

 private:
  Nanoseconds now_ns_ = kSecond;
};

inline const StorageOptions kSmallStorageOptions{.cluster_id = 7,
                                                 .replica_id = 2,
                                                 .segment_size_bytes = 32 * kKibibyte,
                                                 .segment_count = 4,
                                                 .max_write_bytes = 8 * kKibibyte,
                                                 .transfer_size_bytes = 8 * kKibibyte};

// Returns a header that follows `previous` and says that `commit_index` is committed.
EntryHeader make_command_header(const EntryId& previous, Term term, Index commit_index, Bytes payload);

// Returns `size_bytes` bytes that depend on `seed`.
std::vector<std::byte> make_random_bytes(std::size_t size_bytes, std::uint64_t seed);

class StorageHarness : public RecoveryTarget {
 public:
  struct BatchLocation {
    std::string file_name;
    std::uint64_t offset = 0;
    BatchHeader header;
  };

  explicit StorageHarness(const StorageOptions& storage_options = kSmallStorageOptions,
                          const SimulatedDiskOptions& disk_options = {});

  // ---- Processes ----

  void format_directory();
  // Kills the running process, if any, and recovers.
  RecoveryState start_without_leader();
  // Also begins the repair of a damaged directory.
  RecoveryState start_process();
  void kill_process();
  void reboot_host(double survival_probability);
  // Formats, starts, and saves the verified state.
  void start_verified();

  // ---- The ring's owner ----

  // Appends and publishes entries of `term` with commit_index as their committed index.
  void append_entries(std::size_t count, std::size_t payload_size_bytes = 100);
  void append_entry(Bytes payload);
  std::size_t poll_writer() { return get_writer().poll(clock.get_monotonic_ns()); }
  // Polls until the writer is idle or waits for a free segment.
  void drain_writer();
  // Appends `batch_count` batches of one entry, and commits each once it is durable.
  void commit_batches(std::size_t batch_count, std::size_t payload_size_bytes = 100);
  void save_hard_state();
  // Also starts a new term, so that the replacing entries differ.
  void truncate_log(Index last_index);
  // Publishes a snapshot whose content is make_random_bytes(size_bytes, last_id.index).
  void save_snapshot(const EntryId& last_id, std::size_t size_bytes = 20'000);
  void install_snapshot(const EntryId& last_id);

  // ---- Observation ----

  [[nodiscard]] LogWriter& get_writer() const { return storage->get_log_writer(); }
  [[nodiscard]] const StorageStatistics& get_statistics() const { return storage->get_statistics(); }
  [[nodiscard]] Index get_last_index() const { return ring->get_last_index(); }
  // Reads [first_index, last_index] with a new LogReader, up to the first failure.
  [[nodiscard]] std::vector<EntryId> read_ids(Index first_index, Index last_index) const;
  // Returns the ids of the entries in [first_index, last_index] as last appended.
  [[nodiscard]] std::vector<EntryId> get_appended_ids(Index first_index, Index last_index) const;
  // Returns the batch with the highest position that holds `index`.
  [[nodiscard]] BatchLocation find_batch(Index index) const;

  void load_snapshot(SnapshotReader& reader) override;
  void replay_entry(const Entry& entry) override;

  StorageOptions options;
  ManualClock clock;
  SimulatedDisk disk;
  SimulatedMarkerPage marker;
  DirectoryRecordStore* directory_record_store = nullptr;
  std::unique_ptr<Arena> arena;
  std::unique_ptr<EntryRing> ring;
  std::unique_ptr<Storage> storage;

  RecoveredState recovered;
  HardState hard_state;
  Term term = 1;
  Index commit_index = 0;
  std::map<Index, EntryId> appended_ids;
  EntryId loaded_snapshot_id;
  std::vector<std::byte> loaded_snapshot;
  std::vector<EntryId> replayed_ids;
};

}  // namespace flatlog
