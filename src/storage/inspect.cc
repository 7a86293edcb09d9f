#include "storage/inspect.h"

#include <algorithm>

#include "storage/identity/directory.h"
#include "storage/identity/directory_check.h"
#include "storage/log/segment_log_reader.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {
namespace {

void report_snapshots(const SnapshotSlots& snapshots, DirectoryReport& report) {
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    const SnapshotHeader& header = snapshots.get_header(slot);
    if (header.sequence == 0) continue;
    const bool is_newest = header.sequence == snapshots.get_newest_sequence();
    const std::string failure = is_newest ? "" : snapshots.verify_slot(slot);
    report.snapshots.push_back({get_snapshot_name(slot), header.info, failure.empty(), is_newest});
    if (!failure.empty()) report.warnings.push_back(fmt::format("{}: {}", get_snapshot_name(slot), failure));
  }
}

// Also hides the stale segments from readers.
void report_segments(SegmentSet& segments, const LogScan& scan, DirectoryReport& report) {
  for (Segment& segment : segments.get_segments()) {
    SegmentReport& row = report.segments.emplace_back(SegmentReport{.name = segment.name, .state = "free"});
    if (!segment.is_header_intact) row.state = segment.file ? "invalid" : "missing";
    if (segment.sequence == kNoSequence) continue;
    row.sequence = segment.sequence;
    row.first_index = segment.first_index;
    const bool is_live = segment.sequence >= scan.first_sequence && segment.sequence < scan.end_sequence;
    row.state = is_live ? "live" : "stale";
    if (!is_live) segment.set_contents(kNoSequence, kNoIndex);
  }
}

void report_entries(const SegmentSet& segments, const SnapshotSlots& snapshots, const LogScan& scan,
                    const EntryCallback& on_entry, DirectoryReport& report) {
  LogState log_state;
  log_state.publish_tail(scan.last_batch);
  SegmentLogReader reader(segments, log_state, snapshots, StorageOptions{}.transfer_size_bytes);
  report.first_index = scan.last_id.index + 1;
  for (Index index = std::max(scan.log_start_index, segments.find_first_index_above(0)); index <= scan.last_id.index;) {
    LogReader::Result result = reader.read_entries(index, scan.last_id.index);
    if (result.status != ReadStatus::kOk) {
      report.warnings.push_back(fmt::format("entry {} is unreadable", index));
      if (result.status == ReadStatus::kCorrupt) return;
      index = log_state.statistics.first_retained_index;
      continue;
    }
    report.first_index = std::min(report.first_index, index);
    while (const std::optional<Entry> entry = take_entry(result.entries)) {
      ++report.entry_count;
      report.commit_index = std::max(report.commit_index, entry->header.index - entry->header.commit_distance);
      if (on_entry) on_entry(*entry);
    }
    index = result.last_index + 1;
  }
}

}  // namespace

DirectoryReport inspect_directory(Disk& log_disk, Disk& snapshot_disk, const EntryCallback& on_entry,
                                  const std::optional<NodeContext>& node) {
  const std::optional<MetadataFile> metadata = MetadataFile::open_file(log_disk);
  if (!metadata) {
    throw_error("{} has no readable file \"{}\"; name the data directory of a replica", log_disk.get_path(),
                kMetadataFileName);
  }
  const DirectoryIdentity& identity = metadata->get_identity();
  const MetadataRecord& record = metadata->get_record();
  if (node) check_directory(node->options, log_disk, *metadata);
  const NodeContext context = node.value_or(NodeContext{{.cluster_id = identity.cluster_id,
                                                         .replica_id = identity.replica_id,
                                                         .is_observer = record.is_damaged == kObserverDamagedFlag}});
  const StorageOptions& options = context.options;
  SnapshotSlots snapshots(options, snapshot_disk);
  snapshots.load_headers();
  snapshots.select_intact_snapshot();
  const EntryId snapshot_id = snapshots.get_newest_info().last_id;
  SegmentSet segments(log_disk, identity, record.segment_count);
  segments.load_headers();
  const LogScan scan = scan_log(segments, record, snapshot_id, options.transfer_size_bytes, [](const Entry&) {});

  DirectoryReport report{.format_version = identity.prefix.version,
                         .cluster_id = identity.cluster_id,
                         .replica_id = identity.replica_id,
                         .block_size_bytes = identity.block_size_bytes,
                         .segment_size_bytes = identity.segment_size_bytes,
                         .incarnation_id = record.incarnation_id,
                         .hard_state = {record.term, record.voted_for, scan.log_start_index},
                         .founding_membership = identity.founding_membership,
                         .last_id = scan.last_id,
                         .commit_index = snapshot_id.index};
  const DirectoryCheckResult result = assess_directory(options, {log_disk, *metadata, segments, snapshots, scan},
                                                       context.marker, context.directory_record_store);
  if (!result.damage.empty()) report.problems.push_back(result.damage);
  if (!report.problems.empty()) report.hard_state.recovery_state = RecoveryState::kDamaged;
  report_snapshots(snapshots, report);
  report_segments(segments, scan, report);
  report_entries(segments, snapshots, scan, on_entry, report);
  return report;
}

}  // namespace flatlog
