#include "storage/identity/directory_check.h"

#include <algorithm>

#include "storage/identity/side_records.h"

namespace flatlog {
namespace {

// Returns why the disk is not the one that the marker describes, or an empty string.
std::string compare_marker(const MarkerState& marker, const MetadataRecord& record, LogPosition end_position) {
  if (marker.incarnation_id != record.incarnation_id) return "it is not the directory that this host last used";
  if (marker.metadata_sequence <= record.sequence && marker.log_position <= end_position) return {};
  return fmt::format("it ends at metadata record {} and log position {}, but record {} and position {} were durable",
                     record.sequence, end_position, marker.metadata_sequence, marker.log_position);
}

// A version before 0.3 updates the marker, but no record.
bool has_marker_of_earlier_version(const DirectoryContents& contents, const StartRecord& start,
                                   const std::optional<MarkerState>& marker) {
  const MetadataRecord& metadata = contents.metadata.get_record();
  return start.write_generation != metadata.write_generation && marker &&
         compare_marker(*marker, metadata, contents.scan.last_batch.get_end_position()).empty();
}

// A copy in another directory is accepted only if it is from the recorded run, or from a later one that could not save
// its record. In the same directory, the generations also differ after a run on another host; the recovery protocol
// covers a rollback in place.
bool matches_record(const DirectoryContents& contents, const StartRecord& start, const DirectoryRecord& record,
                    std::uint64_t directory_hash) {
  return record.salt_hash == compute_salt_hash(contents.metadata.get_identity()) &&
         record.log_position <= contents.scan.last_batch.get_end_position() &&
         (record.directory_hash == directory_hash ||
          record.write_generation == contents.metadata.get_record().write_generation ||
          record.write_generation == start.recorded_generation);
}

// A directory that has never started is of a new cluster with the same id. One that has started with this record is
// newer than the rebuild.
bool matches_rebuild_record(const DirectoryContents& contents, const StartRecord& start, const RebuildRecord& record) {
  return record.salt_hash == compute_salt_hash(contents.metadata.get_identity()) ||
         contents.metadata.get_record().incarnation_id == 0 || record.id == start.rebuild_id;
}

DirectoryCheckResult make_replaced_result(const std::string& record_path) {
  return {.damage = fmt::format("it is not the directory on which this replica last ran, according to {} "
                                "(see \"Missing volume\" in the runbook, which says when to delete that file)",
                                record_path),
          .replaces_directory = true};
}

// Whether the directory is known to have run after `marker` was stored, as it can with another marker_directory.
bool is_marker_obsolete(const MarkerState& marker, const DirectoryContents& contents, const DirectoryRecord& record) {
  const MetadataRecord& metadata = contents.metadata.get_record();
  return record.write_generation == metadata.write_generation && marker.incarnation_id != metadata.incarnation_id &&
         marker.metadata_sequence < metadata.sequence &&
         marker.log_position <= contents.scan.last_batch.get_end_position();
}

// Returns the damage that needs neither a marker nor a search, or an empty string.
std::string describe_evident_damage(const StorageOptions& options, const DirectoryContents& contents) {
  if (!contents.scan.damage.empty()) return contents.scan.damage;
  // Both files are created before the metadata file.
  if (!contents.snapshots.has_any_file()) return "its snapshot directory has no snapshot file";
  if (contents.metadata.get_record().is_damaged != 0 && !options.is_observer) return "its repair has not finished";
  return {};
}

// Returns the end of the log, or `position` if the snapshot makes the missing batches up to there unnecessary.
// `last_index` is that of the batch that ended at `position`, or 0 if it is unknown.
LogPosition find_covered_end(const DirectoryContents& contents, LogPosition position, Index last_index) {
  const BatchHeader& last_batch = contents.scan.last_batch;
  const bool is_covered =
      last_batch.last_index < last_index && last_index <= contents.snapshots.get_newest_info().last_id.index;
  return std::max(last_batch.get_end_position(), is_covered ? position : 0);
}

// Without a marker, only a clean stop shows that a copy has all of the last run.
bool may_be_incomplete_copy(const DirectoryContents& contents, const DirectoryRecordStore& record_store) {
  const MetadataRecord& metadata = contents.metadata.get_record();
  const auto run = read_side_record<RunRecord>(contents.log_disk, contents.metadata.get_identity());
  if (run.write_generation != metadata.write_generation || run.inode_hash == record_store.get_inode_hash())
    return false;
  // A record that was copied with the directory says as little as a missing one.
  if (run.state_inode_hash != record_store.get_state_inode_hash()) return false;
  const MarkerState& marker = run.final_marker;
  return marker.incarnation_id == 0 || marker.metadata_sequence > metadata.sequence ||
         marker.log_position > find_covered_end(contents, marker.log_position, marker.get_last_index());
}

}  // namespace

// The marker knows exactly what was durable. Without one, the disk is searched for evidence.
DirectoryCheckResult assess_directory(const StorageOptions& options, const DirectoryContents& contents,
                                      const std::optional<MarkerState>& marker,
                                      const DirectoryRecordStore* record_store) {
  const MetadataFile& metadata = contents.metadata;
  if (!metadata.has_file()) return {.damage = "it has no readable metadata file", .replaces_directory = true};
  const std::optional<DirectoryRecord> record = record_store == nullptr ? std::nullopt : record_store->load_record();
  const auto start = read_side_record<StartRecord>(contents.log_disk, metadata.get_identity());
  if (record_store != nullptr && !has_marker_of_earlier_version(contents, start, marker)) {
    if (record && !matches_record(contents, start, *record, record_store->get_directory_hash())) {
      return make_replaced_result(record_store->get_path());
    }
    const std::optional<RebuildRecord> rebuild = record_store->load_rebuild_record();
    if (rebuild && !matches_rebuild_record(contents, start, *rebuild)) {
      return make_replaced_result(record_store->get_rebuild_path());
    }
  }
  if (std::string damage = describe_evident_damage(options, contents); !damage.empty()) return {std::move(damage)};
  const MetadataRecord& last_record = metadata.get_record();
  const bool has_marker = marker && !is_marker_obsolete(*marker, contents, record.value_or(DirectoryRecord{}));
  const LogPosition end_position =
      std::max(find_covered_end(contents, last_record.generation_position,
                                start.write_generation == last_record.write_generation ? start.last_index : 0),
               has_marker ? find_covered_end(contents, marker->log_position, marker->get_last_index()) : 0);
  if (end_position < last_record.generation_position) {
    return {describe_lost_range(end_position, last_record.generation_position)};
  }
  if (!has_marker && record && record->directory_hash != record_store->get_directory_hash() &&
      may_be_incomplete_copy(contents, *record_store)) {
    return make_replaced_result(record_store->get_path());
  }
  if (!has_marker) {
    return {find_damage_without_marker(contents.segments, metadata, contents.scan, options.transfer_size_bytes)};
  }
  const std::string damage = compare_marker(*marker, last_record, end_position);
  return {.damage = damage, .is_marker_current = damage.empty()};
}

}  // namespace flatlog
