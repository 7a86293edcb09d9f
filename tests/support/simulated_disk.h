// An in-memory directory and marker page with crashes, power loss and media faults.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "io/clock.h"
#include "io/disk.h"
#include "io/external_write_detector.h"

namespace flatlog {

// Thrown by the operation that SimulatedDisk::crash_at_operation selects. It is not an Error.
struct SimulatedCrash {};

struct SimulatedDiskOptions {
  std::uint64_t seed = 1;
  std::size_t block_size_bytes = 512;
  std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max();
  // Each operation takes a uniformly drawn time. With 0, blocking calls do not call Clock::sleep_for.
  Nanoseconds min_latency_ns = 0;
  Nanoseconds max_latency_ns = 0;
  bool can_watch_names = true;
};

// The contents of one file.
struct SimulatedInode {
  std::vector<std::byte> cached;   // What reads return.
  std::vector<std::byte> durable;  // What a power loss is certain to preserve.
  std::vector<bool> is_block_dirty;
  std::set<std::size_t> unreadable_blocks;
};

// The readable contents of all files, by name.
using DiskImage = std::map<std::string, std::vector<std::byte>>;

// A write is readable as soon as it starts, and durable after sync_data or after its completion was
// polled. The disk outlives its files and queues. Destroy those before a restart.
class SimulatedDisk final : public Disk, public ExternalWriteDetector {
 public:
  explicit SimulatedDisk(Clock& clock, const SimulatedDiskOptions& options = {});

  [[nodiscard]] std::string get_path() const override { return "simulated-disk"; }
  [[nodiscard]] std::size_t get_block_size_bytes() const override { return options_.block_size_bytes; }
  [[nodiscard]] std::uint64_t get_free_bytes() const override;
  [[nodiscard]] std::vector<std::string> list_files() const override;
  [[nodiscard]] bool has_directory() const override { return true; }
  [[nodiscard]] std::optional<std::uint64_t> find_file_size(const std::string& name, const File& file) const override;
  [[nodiscard]] std::uint64_t get_directory_version() const override { return directory_version_; }
  std::unique_ptr<File> open_file(const std::string& name) override;
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void sync_directory() override;
  std::unique_ptr<WriteQueue> create_write_queue(std::size_t depth) override;
  void start_watching() override;
  [[nodiscard]] bool try_watch_names() override { return is_watching_names_ = options_.can_watch_names; }
  [[nodiscard]] std::optional<FileEvent> poll_file_event() override;

  // ---- Completions ----

  // Returns the earliest monotonic time at which a queued write can complete.
  [[nodiscard]] std::optional<Nanoseconds> get_next_completion_time_ns() const;
  [[nodiscard]] std::size_t get_queued_write_count() const { return queued_writes_.size(); }
  // Calls `hook` with the content of each range of blocks that becomes durable.
  void set_flush_hook(std::function<void(Bytes)> hook) { flush_hook_ = std::move(hook); }

  // ---- Crashes ----

  // Abandons the queued writes. Unsynced data stays readable and is still not durable.
  void crash_process() { queued_writes_.clear(); }
  // Also keeps only a random subset of the unsynced blocks, creations and renames.
  void lose_power();
  // As lose_power, where each of them survives with `survival_probability`.
  void lose_power(double survival_probability);
  // Makes the `count`th next write, sync, creation or rename throw SimulatedCrash instead; 0 cancels.
  void crash_at_operation(std::uint64_t count) { operations_until_crash_ = count; }
  // Calls `hook` before each write, sync, creation and rename. It may throw.
  void set_operation_hook(std::function<void()> hook) { operation_hook_ = std::move(hook); }

  // ---- Media faults ----

  void flip_bit(const std::string& name, std::uint64_t offset, unsigned bit_index = 0);
  // Does nothing if all files are empty.
  void flip_random_bit();
  // Reads of the block at `offset` throw UnreadableBlock until it is overwritten or the image is replaced.
  void fail_block_reads(const std::string& name, std::uint64_t offset);
  void clear_read_failures();
  [[nodiscard]] bool has_unreadable_blocks() const;
  // While set, a write to a snapshot file beyond its header throws DiskFull.
  void set_snapshot_volume_full(bool is_full) { is_snapshot_volume_full_ = is_full; }
  // While set, a write that extends a file throws DiskFull.
  void set_volume_full(bool is_full) { is_volume_full_ = is_full; }
  // Each later write of a queue takes up to `max_latency_ns` longer with `probability`, so others overtake it.
  void set_slow_writes(double probability, Nanoseconds max_latency_ns) {
    slow_write_probability_ = probability;
    max_slow_write_latency_ns_ = max_latency_ns;
  }
  // While set, write_at, sync_data and the completions of queued writes throw Error.
  void set_write_failure(bool is_failing) { is_failing_ = is_failing; }
  // Applies to operations that start later.
  void set_extra_latency(Nanoseconds latency_ns) { extra_latency_ns_ = latency_ns; }
  // No operation completes before the monotonic time `time_ns`.
  void stall_until(Nanoseconds time_ns) { stall_end_ns_ = time_ns; }

  // ---- Old and empty disks ----

  [[nodiscard]] DiskImage copy_image() const;
  // Replaces all files. The image becomes durable.
  void restore_image(const DiskImage& image);
  void wipe_files() { restore_image({}); }
  // Durably removes the name. An open File keeps the content.
  void delete_file(const std::string& name);
  // Durably replaces the content of the existing inode, as `cp` and `truncate` do.
  void overwrite_file(const std::string& name, const std::vector<std::byte>& content);
  // Only a change of a name causes an event by itself. `event.name` must stay valid.
  void add_file_event(const FileEvent& event) { file_events_.push_back(event); }

  [[nodiscard]] std::uint64_t get_read_bytes() const { return read_bytes_; }
  // The calls of find_file_size.
  [[nodiscard]] std::uint64_t get_lookup_count() const { return lookup_count_; }

 private:
  class SimulatedFile;
  class SimulatedWriteQueue;
  using Directory = std::map<std::string, std::shared_ptr<SimulatedInode>>;

  // A creation has no old_name.
  struct DirectoryChange {
    std::string old_name;
    std::string new_name;
    std::shared_ptr<SimulatedInode> inode;
  };

  struct QueuedWrite {
    const WriteQueue* queue = nullptr;
    std::shared_ptr<SimulatedInode> inode;
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    std::uint64_t token = 0;
    Nanoseconds due_time_ns = 0;
    std::vector<std::byte> uncorrupted_bytes;  // Saved by flip_bit, and passed to the flush hook at completion.
  };

  void begin_operation();
  void check_write_failure() const;
  void check_alignment(std::uint64_t offset, Bytes buffer) const;
  void check_snapshot_space(const SimulatedInode& inode, std::uint64_t offset) const;
  Nanoseconds draw_latency_ns();
  Nanoseconds draw_queued_write_latency_ns();
  void wait_for_device();
  void write_cache(SimulatedInode& inode, std::uint64_t offset, Bytes bytes);
  void flush_range(SimulatedInode& inode, std::uint64_t offset, std::size_t size_bytes) const;
  void record_name_change(const std::string& name);

  Clock& clock_;
  SimulatedDiskOptions options_;
  Random random_;
  Directory directory_;
  Directory durable_directory_;
  std::vector<DirectoryChange> directory_changes_;
  std::vector<QueuedWrite> queued_writes_;
  std::deque<FileEvent> file_events_;
  std::set<std::string> changed_names_;  // Holds the names of file_events_.
  bool is_watching_names_ = false;
  mutable std::uint64_t lookup_count_ = 0;
  std::function<void()> operation_hook_;
  std::function<void(Bytes)> flush_hook_;
  std::uint64_t operations_until_crash_ = 0;
  std::uint64_t directory_version_ = 0;
  std::uint64_t read_bytes_ = 0;
  Nanoseconds extra_latency_ns_ = 0;
  Nanoseconds stall_end_ns_ = 0;
  double slow_write_probability_ = 0;
  Nanoseconds max_slow_write_latency_ns_ = 0;
  bool is_failing_ = false;
  bool is_snapshot_volume_full_ = false;
  bool is_volume_full_ = false;
};

class SimulatedMarkerPage final : public MarkerPage {
 public:
  MutableBytes get_bytes() override { return bytes_; }
  // A reboot.
  void clear_page() { bytes_.fill(std::byte{0}); }

 private:
  alignas(std::uint64_t) std::array<std::byte, kSizeBytes> bytes_{};
};

}  // namespace flatlog
