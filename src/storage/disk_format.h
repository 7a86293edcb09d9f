// The records of a data directory. docs/internals/storage.md describes the files that hold them.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/membership.h"
#include "storage/storage.h"

namespace flatlog {

inline constexpr std::uint32_t kDiskFormatVersion = 1;
inline constexpr std::uint32_t kIdentityMagic = 0x44494c46;  // "FLID"
inline constexpr std::uint32_t kMetadataMagic = 0x444d4c46;  // "FLMD"
inline constexpr std::uint32_t kBatchMagic = 0x41424c46;     // "FLBA"
inline constexpr std::uint32_t kSnapshotMagic = 0x4e534c46;  // "FLSN"
inline constexpr std::size_t kMinBlockSizeBytes = 512;

// segment sequence number * segment_size_bytes + offset. Batches leave no gaps between positions.
using LogPosition = std::uint64_t;

// Starts every record, in every format version.
struct RecordPrefix {
  std::uint64_t checksum = 0;  // Of the rest of the record.
  std::uint32_t magic = 0;
  std::uint32_t version = kDiskFormatVersion;
};

// Never changes after the directory is prepared.
struct DirectoryIdentity {
  static constexpr std::uint32_t kMagic = kIdentityMagic;

  RecordPrefix prefix;
  ClusterId cluster_id = 0;
  ReplicaId replica_id = 0;
  std::uint32_t block_size_bytes = 0;
  std::uint64_t segment_size_bytes = 0;
  std::uint64_t salt = 0;  // Seeds record checksums, so that a client's payload cannot imitate a batch header.
  Membership founding_membership;
};

struct MetadataRecord {
  static constexpr std::uint32_t kMagic = kMetadataMagic;

  RecordPrefix prefix;
  std::uint64_t sequence = 0;
  std::uint64_t incarnation_id = 0;
  std::uint64_t write_generation = 0;   // Differs at each start.
  LogPosition generation_position = 0;  // The end of the durable log at that start.
  std::uint64_t segment_count = 0;
  Term term = 0;
  std::uint64_t voted_for = 0;
  Index log_start_index = 1;
  std::uint64_t is_damaged = 0;  // 0, or the result of get_damaged_flag.
};

// An observer starts empty and never rejoins, so its flag stays set. Only `inspect` distinguishes this value from 1.
inline constexpr std::uint64_t kObserverDamagedFlag = 2;

inline std::uint64_t get_damaged_flag(const StorageOptions& options, RecoveryState state) {
  if (state != RecoveryState::kDamaged) return 0;
  return options.is_observer ? kObserverDamagedFlag : 1;
}

// Followed by entries, and then by zeros up to size_bytes. A run is a sequence of batches with
// consecutive indexes; a truncation or a snapshot install starts a new one.
struct BatchHeader {
  static constexpr std::uint32_t kMagic = kBatchMagic;

  RecordPrefix prefix;
  LogPosition position = 0;
  std::uint32_t size_bytes = 0;  // 0 in the header of a free segment.
  std::uint32_t entry_bytes = 0;
  std::uint64_t body_checksum = 0;      // Of the entries and the padding.
  std::uint64_t previous_checksum = 0;  // Of the previous batch's header.
  std::uint64_t write_generation = 0;
  LogPosition durable_position = 0;  // The log was durable up to here at submission.
  Index first_index = 0;
  Index last_index = 0;
  Index log_start_index = 1;
  LogPosition run_position = 0;           // Of the first batch of this run.
  LogPosition previous_run_position = 0;  // Of the first batch of the previous run.

  [[nodiscard]] LogPosition get_end_position() const { return position + size_bytes; }
};

struct SnapshotHeader {
  static constexpr std::uint32_t kMagic = kSnapshotMagic;

  RecordPrefix prefix;
  ClusterId cluster_id = 0;
  ReplicaId replica_id = 0;
  std::uint32_t chunk_size_bytes = 0;
  std::uint64_t sequence = 0;  // Higher in the newer slot. 0 means no snapshot.
  SnapshotInfo info;
};

// A power loss cannot tear these records, so an invalid one is corrupt.
static_assert(sizeof(MetadataRecord) <= kMinBlockSizeBytes && sizeof(BatchHeader) <= kMinBlockSizeBytes &&
              sizeof(SnapshotHeader) <= kMinBlockSizeBytes);
static_assert(sizeof(DirectoryIdentity) <= kDiskBufferAlignment);

template <FixedLayout Record>
std::uint64_t compute_record_checksum(const Record& record, std::uint64_t salt) {
  return compute_checksum(view_bytes(record).subspan(sizeof(record.prefix.checksum)), salt);
}

// Completes the prefix of `record` and copies the record to `output`.
template <FixedLayout Record>
void encode_record(Record& record, std::uint64_t salt, MutableBytes output) {
  record.prefix.magic = Record::kMagic;
  record.prefix.checksum = compute_record_checksum(record, salt);
  store_struct(output, record);
}

// Returns nullopt unless `bytes` starts with an intact Record of this format version.
template <FixedLayout Record>
std::optional<Record> decode_record(Bytes bytes, std::uint64_t salt) {
  if (bytes.size() < sizeof(Record)) return std::nullopt;
  const auto record = load_struct<Record>(bytes);
  const RecordPrefix& prefix = record.prefix;
  if (prefix.magic != Record::kMagic || prefix.version != kDiskFormatVersion) return std::nullopt;
  if (prefix.checksum != compute_record_checksum(record, salt)) return std::nullopt;
  return record;
}

// The size of a slot that holds one record, and a multiple of every block size that `disk` accepts.
inline std::size_t get_slot_size_bytes(const Disk& disk) {
  return std::max(kDiskBufferAlignment, disk.get_block_size_bytes());
}

// The size of a batch that can hold any entry.
constexpr std::size_t get_min_batch_capacity(std::size_t block_size_bytes) {
  return round_up(sizeof(BatchHeader) + kMaxEntryBytes, block_size_bytes);
}

}  // namespace flatlog
