// The file that holds two copies of the directory identity and two alternating metadata records.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "storage/disk_format.h"

namespace flatlog {

inline constexpr const char* kMetadataFileName = "metadata";

// Shares the block of each metadata record. Version 0.3 ignores it, and writes zeros instead.
struct ClockLagRecord {
  static constexpr std::uint32_t kMagic = 0x4c434c46;  // "FLCL"
  static constexpr std::size_t kOffsetBytes = 256;

  RecordPrefix prefix;
  Nanoseconds lag_ns = 0;
};
static_assert(sizeof(MetadataRecord) <= ClockLagRecord::kOffsetBytes);

// Stores both records at their offsets in `block`.
void encode_metadata_block(MetadataRecord record, Nanoseconds clock_lag_ns, std::uint64_t salt, MutableBytes block);

class MetadataFile {
 public:
  static constexpr std::size_t kCopyCount = 2;

  // Returns nullopt if the file is missing or has no intact identity. Throws Error for an unknown
  // format version or an unusable block size. Writes nothing.
  static std::optional<MetadataFile> open_file(Disk& disk);
  // Returns the contents of a file that does not exist until create_file.
  static MetadataFile create_in_memory(const Disk& disk, const DirectoryIdentity& identity,
                                       const MetadataRecord& record);
  // Atomically creates or replaces the file. Precondition: !has_file().
  void create_file(Disk& disk);

  [[nodiscard]] bool has_file() const { return file_ != nullptr; }
  [[nodiscard]] const DirectoryIdentity& get_identity() const { return identity_; }
  // The newest intact record, or a damaged one if neither is intact.
  [[nodiscard]] const MetadataRecord& get_record() const { return record_; }
  // HardState::clock_lag_ns beside that record, or 0.
  [[nodiscard]] Nanoseconds get_clock_lag_ns() const { return clock_lag_ns_; }
  [[nodiscard]] bool has_corrupt_record() const { return has_corrupt_record_; }
  // Whether the records that open_file found prove that an observer started their newest write generation.
  [[nodiscard]] bool is_observer_generation() const { return is_observer_generation_; }

  // Durably writes `record` with the next sequence number.
  void save_record(const MetadataRecord& record);
  // Rewrites a corrupt copy of the identity.
  void repair_identity();
  // Durably writes one copy of the identity. Any thread.
  void write_identity(std::size_t copy) const;

  [[nodiscard]] File& get_file() const { return *file_; }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return 2 * kCopyCount * slot_size_bytes_; }
  [[nodiscard]] std::uint64_t get_record_offset(std::uint64_t sequence) const {
    return (kCopyCount + (sequence % kCopyCount)) * slot_size_bytes_;
  }

 private:
  MetadataFile(std::unique_ptr<File> file, std::size_t slot_size_bytes)
      : file_(std::move(file)), slot_size_bytes_(slot_size_bytes) {}
  bool load_identity(const Disk& disk);
  void load_record();
  void write_current_record();

  std::unique_ptr<File> file_;
  std::size_t slot_size_bytes_;
  DirectoryIdentity identity_;
  std::array<bool, kCopyCount> is_identity_intact_{};
  MetadataRecord record_{.is_damaged = 1};
  Nanoseconds clock_lag_ns_ = 0;
  bool has_corrupt_record_ = false;
  bool is_observer_generation_ = false;
};

}  // namespace flatlog
