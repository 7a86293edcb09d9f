// A snapshot's content on disk: chunks of equal size, each of which starts with its checksum.
#pragma once

#include <functional>
#include <optional>

#include "storage/aligned_buffer.h"
#include "storage/disk_format.h"
#include "storage/snapshot/chunk_prefetcher.h"

namespace flatlog {

// In the slot of the SnapshotHeader, whose sequence is its salt. Versions before 0.3 write zeros there.
struct TermStartsRecord {
  static constexpr std::uint32_t kMagic = 0x53544c46;  // "FLTS"
  static constexpr std::size_t kOffset = kMinBlockSizeBytes;

  RecordPrefix prefix;
  TermStarts term_starts;
};

// Follows the TermStartsRecord, with the same salt. Version 0.3 and built-in state machines write zeros there.
struct CodeHistoryRecord {
  static constexpr std::uint32_t kMagic = 0x48434c46;  // "FLCH"
  static constexpr std::size_t kOffset = 3456;

  RecordPrefix prefix;
  CodeHistory history;
};
static_assert(TermStartsRecord::kOffset + sizeof(TermStartsRecord) <= CodeHistoryRecord::kOffset &&
              CodeHistoryRecord::kOffset + sizeof(CodeHistoryRecord) <= kDiskBufferAlignment);

class ChunkReader final : public SnapshotReader {
 public:
  // The chunks start at `start_offset`, which is the size of the header's slot.
  // `on_invalid_chunk`, if set, is called before SnapshotUnreadable is thrown for a chunk.
  ChunkReader(File& file, std::size_t start_offset, const SnapshotHeader& header,
              std::function<void()> on_invalid_chunk = {});

  [[nodiscard]] const SnapshotInfo& get_info() const override { return header_.info; }
  [[nodiscard]] TermStarts read_term_starts() const override;
  [[nodiscard]] CodeHistory read_code_history() const override;
  void read_bytes(MutableBytes bytes) override;
  void enable_read_ahead() override;
  void verify_remainder() override { verify_chunks({}); }
  // Reads the remaining chunks. Throws SnapshotUnreadable for a corrupt one. `pace` may be empty.
  void verify_chunks(const PaceCallback& pace);

 private:
  // Returns zeros if the header's slot has no valid Record.
  template <typename Record>
  [[nodiscard]] Record read_slot_record() const;
  [[nodiscard]] std::uint64_t get_chunk_offset() const {
    return start_offset_ + chunk_number_ * header_.chunk_size_bytes;
  }
  void load_chunk();
  [[noreturn]] void throw_corruption(const std::string& message) const;

  XXH3_state_t content_hash_{};
  File& file_;
  std::size_t start_offset_;
  SnapshotHeader header_;
  std::function<void()> on_invalid_chunk_;
  AlignedBuffer buffer_;
  std::optional<ChunkPrefetcher> prefetcher_;
  Bytes unread_bytes_;
  std::uint64_t chunk_number_ = 0;
  std::uint64_t unloaded_bytes_;
};

class ChunkWriter {
 public:
  // Uses the sequence and chunk size of `header`.
  ChunkWriter(File& file, std::size_t start_offset, const SnapshotHeader& header,
              std::function<void(std::size_t)> before_write);

  void write_bytes(Bytes bytes);
  // Writes and syncs the last chunk.
  SnapshotInfo finish_content(const EntryId& last_id);
  // Of the last written chunk.
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }

 private:
  void write_chunk();

  XXH3_state_t content_hash_{};
  File& file_;
  std::size_t start_offset_;
  std::uint64_t sequence_;
  std::function<void(std::size_t)> before_write_;
  AlignedBuffer buffer_;
  MutableBytes free_space_;
  std::uint64_t chunk_number_ = 0;
  std::uint64_t content_bytes_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace flatlog
