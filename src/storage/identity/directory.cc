#include "storage/identity/directory.h"

#include <array>
#include <utility>

#include "base/parallel.h"
#include "base/progress_log.h"
#include "storage/identity/side_records.h"
#include "storage/log/segment_set.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {
namespace {

constexpr std::size_t kMinSegmentCount = 2;
constexpr std::size_t kMaxSegmentSizeBytes = 2 * kGibibyte;

// A directory with other files is probably the result of a mistyped path.
void refuse_foreign_files(const Disk& disk) {
  for (const std::string& name : disk.list_files()) {
    if (name.starts_with("segment-") || name.starts_with("snapshot-") || name.starts_with(kMetadataFileName)) continue;
    throw_error("{} holds {}, which is not a flatlog file; use an empty data directory", disk.get_path(), name);
  }
}

DirectoryIdentity create_identity(const StorageOptions& options, const Disk& log_disk,
                                  const Membership& founding_membership) {
  return {.cluster_id = options.cluster_id,
          .replica_id = options.replica_id,
          .block_size_bytes = static_cast<std::uint32_t>(log_disk.get_block_size_bytes()),
          .segment_size_bytes = options.segment_size_bytes,
          .salt = derive_random_id(options, 0),
          .founding_membership = founding_membership};
}

// Whether the metadata file or a written segment exists. An interrupted format leaves neither.
bool holds_replica_data(Disk& disk) {
  if (open_existing_file(disk, kMetadataFileName)) return true;
  const AlignedBuffer buffer(get_slot_size_bytes(disk));
  for (std::size_t number = 0; const auto file = open_existing_file(disk, get_segment_name(number)); ++number) {
    const Bytes block = buffer.read_file(*file, 0);
    if (block.size() < sizeof(BatchHeader)) continue;
    const auto header = load_struct<BatchHeader>(block);
    if (header.prefix.magic == kBatchMagic && header.size_bytes > 0) return true;
  }
  return false;
}

}  // namespace

void check_directory(const StorageOptions& options, const Disk& disk, const MetadataFile& metadata) {
  const DirectoryIdentity& identity = metadata.get_identity();
  if (identity.cluster_id != options.cluster_id || identity.replica_id != options.replica_id) {
    throw_error("{} belongs to replica {} of cluster {}, not to replica {} of cluster {}; use another data directory",
                disk.get_path(), identity.replica_id, identity.cluster_id, options.replica_id, options.cluster_id);
  }
  if (identity.segment_size_bytes != options.segment_size_bytes) {
    throw_error("{} has segment_size_bytes={}, which cannot change to {}; restore the setting and raise segment_count",
                disk.get_path(), identity.segment_size_bytes, options.segment_size_bytes);
  }
  if (metadata.get_record().segment_count > options.segment_count) {
    throw_error("{} has segment_count={}, which cannot decrease to {}; restore the setting", disk.get_path(),
                metadata.get_record().segment_count, options.segment_count);
  }
}

void check_directory_path(const Disk& disk) {
  if (disk.has_directory()) return;
  throw_error("directory {} was deleted, replaced or mounted over while in use; a restart opens the current one",
              disk.get_path());
}

void check_options(const StorageOptions& options, const Disk& log_disk) {
  const std::size_t block_size_bytes = log_disk.get_block_size_bytes();
  if (options.segment_size_bytes % block_size_bytes != 0) {
    throw_error("segment_size_bytes={} is not a multiple of block_size_bytes={} of {}", options.segment_size_bytes,
                block_size_bytes, log_disk.get_path());
  }
  const std::size_t min_size_bytes = get_min_batch_capacity(block_size_bytes);
  if (options.segment_size_bytes < min_size_bytes || options.segment_size_bytes > kMaxSegmentSizeBytes) {
    throw_error("segment_size_bytes={} must be from {} to {}", options.segment_size_bytes, min_size_bytes,
                kMaxSegmentSizeBytes);
  }
  if (options.segment_count < kMinSegmentCount) {
    throw_error("segment_count={} must be at least {}", options.segment_count, kMinSegmentCount);
  }
  if (options.transfer_size_bytes == 0) throw_error("transfer_size_bytes=0 must be at least 1");
}

MetadataFile open_metadata(const StorageOptions& options, Disk& log_disk) {
  if (std::optional<MetadataFile> metadata = MetadataFile::open_file(log_disk)) {
    check_directory(options, log_disk, *metadata);
    return std::move(*metadata);
  }
  refuse_foreign_files(log_disk);
  const DirectoryIdentity identity = create_identity(options, log_disk, {});
  return MetadataFile::create_in_memory(log_disk, identity,
                                        {.write_generation = identity.salt,
                                         .segment_count = options.segment_count,
                                         .is_damaged = get_damaged_flag(options, RecoveryState::kDamaged)});
}

std::uint64_t derive_random_id(const StorageOptions& options, std::uint64_t input) {
  const std::array<std::uint64_t, 4> fields = {options.random_seed, options.cluster_id, options.replica_id, input};
  return std::max<std::uint64_t>(compute_checksum(view_bytes(fields)), 1);
}

void format_storage(const StorageOptions& options, Disk& log_disk, Disk& snapshot_disk,
                    const Membership& founding_membership, const std::optional<InitialSnapshot>& snapshot) {
  check_options(options, log_disk);
  if (holds_replica_data(log_disk)) {
    throw_error("{} already holds a replica's data; format never overwrites it, so use an empty directory",
                log_disk.get_path());
  }
  refuse_foreign_files(log_disk);
  const DirectoryIdentity identity = create_identity(options, log_disk, founding_membership);
  SnapshotSlots snapshots(options, snapshot_disk);
  snapshots.load_headers();
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    if (snapshots.get_header(slot).sequence == 0) continue;
    throw_error(
        "{}/{} is a snapshot of replica {}, which has already run; mount the volume of {}, or run `flatlog serve` to "
        "rebuild it",
        snapshot_disk.get_path(), get_snapshot_name(slot), options.replica_id, log_disk.get_path());
  }
  SegmentSet segments(log_disk, identity, options.segment_count);
  segments.check_free_space();
  ProgressLog progress(fmt::format("writing the snapshot of replica {}", options.replica_id));
  std::unique_ptr<SnapshotWriter> writer;
  const auto run_task = [&](std::size_t number) {
    if (number == 0) return segments.prepare_free_segments(options);
    snapshots.create_files();
    if (!snapshot) return;
    writer = snapshots.create_writer(std::bind_front(&ProgressLog::add_bytes, &progress));
    writer->write_term_starts(snapshot->term_starts);
    snapshot->write_content(*writer);
    writer->finish_content(snapshot->last_id);
  };
  if (snapshot && snapshot->overlaps_log_creation) {
    run_in_parallel(2, run_task);
  } else {
    for (const std::size_t number : {0, 1}) run_task(number);
  }
  if (snapshot) {
    writer->publish_snapshot();
    save_side_record(log_disk, identity, RestoreRecord{.restored_id = snapshot->last_id});
  }
  // The metadata file appears last, so an interrupted format leaves a directory that counts as empty.
  const MetadataRecord record{.write_generation = identity.salt,
                              .segment_count = options.segment_count,
                              .term = snapshot ? snapshot->last_id.term : 0,
                              .log_start_index = snapshot ? snapshot->last_id.index + 1 : 1};
  MetadataFile::create_in_memory(log_disk, identity, record).create_file(log_disk);
}

}  // namespace flatlog
