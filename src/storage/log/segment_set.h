// The segment files, and which part of the log each one holds.
#pragma once

#include <atomic>
#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk_format.h"
#include "storage/storage.h"

namespace flatlog {

inline constexpr std::uint64_t kNoSequence = std::numeric_limits<std::uint64_t>::max();
inline constexpr Index kNoIndex = std::numeric_limits<Index>::max();

struct Segment {
  std::string name;
  std::unique_ptr<File> file;  // Null if the file is missing or too short.
  bool is_header_intact = false;
  bool is_header_discarded = false;  // An earlier start found it corrupt, and did not need its batch.
  BatchHeader first_batch;  // The first intact header at startup, or that of the last allocation; see FirstHeaderLock.

  // After startup only the log writer changes these.
  std::atomic<std::uint64_t> sequence = kNoSequence;  // kNoSequence if the segment is free.
  std::atomic<Index> first_index = kNoIndex;          // Of its first batch.

  void set_contents(std::uint64_t new_sequence, Index new_first_index) {
    first_index = new_first_index;
    sequence = new_sequence;
  }
};

std::string get_segment_name(std::size_t file_number);

// Excludes the allocation of a segment from the repair of a first header. For std::unique_lock; no thread waits for it.
class FirstHeaderLock {
 public:
  bool try_lock() { return !is_locked_.exchange(true); }
  void unlock() { is_locked_ = false; }

 private:
  std::atomic<bool> is_locked_ = false;
};

// Any thread may call the const methods. Only read_sequence and try_restore_first_header block or allocate.
class SegmentSet {
 public:
  // kDuplicate: the file has the sequence of another segment, and the log does not need its own.
  enum class HeaderFault : std::uint8_t { kCorrupt, kDuplicate };

  SegmentSet(Disk& disk, const DirectoryIdentity& identity, std::size_t segment_count);

  // Opens the existing files and reads their first headers. Writes nothing.
  void load_headers();
  // Makes all segments outside [first_sequence, end_sequence) free, in memory only.
  void retain_segments(std::uint64_t first_sequence, std::uint64_t end_sequence);
  // Throws Error if the disk has too little space for the missing files.
  void check_free_space();
  // Durably marks the free segments as such. Creates and fully writes every file that has no intact header. Readers
  // may run meanwhile, since they use no free segment.
  void prepare_free_segments(const StorageOptions& options);
  // Marks each corrupt first header of a retained segment, so that no later start takes it for the erased header of the
  // log's next segment. The reuse of the segment overwrites the mark.
  void discard_corrupt_headers();
  void sync_files();

  [[nodiscard]] std::size_t get_block_size_bytes() const { return block_size_bytes_; }
  [[nodiscard]] std::size_t get_segment_size_bytes() const { return segment_size_bytes_; }
  [[nodiscard]] std::uint64_t get_salt() const { return salt_; }
  [[nodiscard]] std::deque<Segment>& get_segments() { return segments_; }
  [[nodiscard]] const std::deque<Segment>& get_segments() const { return segments_; }

  // For the log writer. Makes `segment` the one that find_segment returns for `sequence`.
  void assign_sequence(Segment& segment, std::uint64_t sequence);

  // Returns nullopt if no segment has `name`.
  [[nodiscard]] std::optional<std::size_t> find_file_number(std::string_view name) const;
  // Returns null if no segment holds `position`. It finds a retained or allocated segment in constant time.
  [[nodiscard]] const Segment* find_segment(LogPosition position) const;
  [[nodiscard]] std::uint64_t get_oldest_sequence() const;
  // Returns the lowest first_index above `index`, or kNoIndex.
  [[nodiscard]] Index find_first_index_above(Index index) const;
  // A durable batch that starts at or below snapshot_index + 1 makes all older segments unnecessary.
  [[nodiscard]] std::uint64_t find_first_needed_sequence(Index snapshot_index, LogPosition durable_position) const;
  [[nodiscard]] SegmentCounts count_segments_above(Index index) const;

  // Returns the header at the start of `bytes`, if it is an intact header of a batch at `offset` of a segment.
  [[nodiscard]] std::optional<BatchHeader> decode_batch_header(Bytes bytes, std::uint64_t offset) const;
  // Returns the sequence that load_headers would take from the file, which is kNoSequence for a free one. Returns
  // nullopt if the file has no intact header before `end_offset`.
  [[nodiscard]] std::optional<std::uint64_t> read_sequence(const Segment& segment, std::uint64_t end_offset) const;
  // Durably rewrites the first header of `segment` if it has `fault`, because a start could take that
  // file for the continuation of the log. Returns false if the caller must retry, since the log writer is allocating a
  // segment or writing that header.
  [[nodiscard]] bool try_restore_first_header(const Segment& segment, LogPosition durable_position,
                                              HeaderFault fault) const;
  [[nodiscard]] FirstHeaderLock& get_first_header_lock() const { return first_header_lock_; }

 private:
  [[nodiscard]] std::optional<BatchHeader> find_intact_header(const Segment& segment, std::uint64_t end_offset) const;
  void rebuild_sequence_index();
  void load_later_header(Segment& segment) const;
  void write_whole_file(Segment& segment, const StorageOptions& options);

  Disk& disk_;
  std::size_t block_size_bytes_;
  std::size_t segment_size_bytes_;
  std::uint64_t salt_;
  std::deque<Segment> segments_;
  // By sequence modulo the size: a segment that has or had such a sequence, or null.
  std::vector<std::atomic<const Segment*>> sequence_index_;
  mutable FirstHeaderLock first_header_lock_;
};

}  // namespace flatlog
