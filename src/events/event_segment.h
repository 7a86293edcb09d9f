// One file of consecutive blocks. See docs/internals/event-storage.md.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "events/event_block.h"
#include "os/file_descriptor.h"

namespace flatlog::events {

// What all blocks of one directory share.
struct StoreIdentity {
  ClusterId cluster_id = 0;
  std::uint64_t partition_count = 0;
  std::uint64_t store_id = 0;  // Random. It seeds the checksums of block headers, so no event can imitate one.
};

// A slice in an open file.
struct StoredSlice {
  FileDescriptor file;
  std::uint64_t file_position = 0;
  Slice slice;
};

// One thread appends, and any number read.
class EventSegment {
 public:
  // Returns whether `path` has a segment's name.
  static bool is_segment_path(const std::filesystem::path& path);
  // Durably creates a segment whose first block is `header`, which has no events.
  static std::shared_ptr<EventSegment> create_segment(const std::filesystem::path& directory,
                                                      const StoreIdentity& identity, const BlockHeader& header);
  // Reads only the first header. Throws CorruptEvents.
  static std::shared_ptr<EventSegment> open_segment(const std::filesystem::path& path, const StoreIdentity& identity);
  // Opens the newest segment for appending, and removes a last block that was written in part. Returns null, and
  // deletes the file, if that is its only block. Throws CorruptEvents for damage before the last block.
  static std::shared_ptr<EventSegment> recover_segment(const std::filesystem::path& path,
                                                       const StoreIdentity& identity);

  EventSegment(std::filesystem::path path, const StoreIdentity& identity)
      : path_(std::move(path)), identity_(identity) {}

  // Durably appends the consecutive `blocks` as one.
  void append_blocks(std::span<const std::shared_ptr<const EventBlock>> blocks);
  // Ends appending.
  void close_output() { output_ = {}; }

  // Returns the slice with the partition's first event at or above `offset`, or nullopt if the file was deleted.
  // Precondition: the segment had such an event. Throws CorruptEvents.
  [[nodiscard]] std::optional<StoredSlice> find_slice(PartitionIndex partition, Offset offset);
  // Returns the highest index of a block's `previous` whose time is below `timestamp_ns`, or else the first.
  [[nodiscard]] Index find_index_before(Nanoseconds timestamp_ns);
  // Fills `bytes` from `position` of the slice. Throws CorruptEvents.
  void read_slice(const StoredSlice& slice, std::uint64_t position, MutableBytes bytes) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const BlockHeader& get_first_header() const { return first_header_; }
  // These two are for the appending thread.
  [[nodiscard]] const BlockHeader& get_last_header() const { return last_header_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct BlockLocation {
    std::uint64_t file_position = 0;
    Index last_index = 0;
    Nanoseconds last_timestamp_ns = 0;
  };

  [[nodiscard]] std::size_t get_header_size_bytes() const;
  [[nodiscard]] std::uint64_t get_block_size_bytes(const BlockHeader& header) const;
  // Returns a closed descriptor if the file was deleted.
  [[nodiscard]] FileDescriptor open_file(int flags) const;
  [[nodiscard]] bool read_bytes(const FileDescriptor& file, std::uint64_t position, MutableBytes bytes) const;
  [[nodiscard]] std::optional<BlockHeader> read_header(const FileDescriptor& file, std::uint64_t position) const;
  [[nodiscard]] bool has_intact_events(const FileDescriptor& file, std::uint64_t position,
                                       const BlockHeader& header) const;
  // Lists the blocks up to the first damage, unless they are listed. Precondition: mutex_ is locked.
  void load_locations(const FileDescriptor& file);
  void write_block(const BlockHeader& header, std::span<const std::shared_ptr<const EventBlock>> blocks);
  [[noreturn]] void throw_corruption(std::uint64_t position) const;

  std::filesystem::path path_;
  StoreIdentity identity_;
  BlockHeader first_header_;
  BlockHeader last_header_;
  std::uint64_t size_bytes_ = 0;
  FileDescriptor output_;
  std::mutex mutex_;
  std::vector<BlockLocation> locations_;  // Empty until the first read.
};

}  // namespace flatlog::events
