// Copies a running cluster's snapshot and log into a new directory.
#include "backup/backup.h"

#include <fmt/format.h>

#include "backup/archive_writer.h"
#include "backup/hidden_nodes.h"
#include "backup/incomplete_backup.h"
#include "backup/log_salvage.h"
#include "base/logging.h"
#include "config/config_file.h"
#include "os/private_directory.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxAttemptCount = 3;
// For a leader to commit the entries that were uncommitted at the start.
constexpr Nanoseconds kCommitTimeoutNs = kSecond;

// Returns false if no entry arrives for `timeout_ns`.
bool copy_entries(EntryStream& stream, ArchiveWriter& writer, Index min_last_index, Nanoseconds timeout_ns) {
  while (writer.get_last_id().index < min_last_index) {
    const Bytes entries = stream.read_entries(timeout_ns).entries;
    if (entries.empty()) return false;
    writer.append_entries(entries);
  }
  return true;
}

void check_logs_are_complete(const Config& config, const LogEndSet& logs, const BackupOptions& options) {
  if (logs.log_ends.empty()) logs.throw_no_answer();
  for (const ReplicaId id : options.lost_replica_ids) std::ignore = config.get_node(id);
  const std::string missing_logs = logs.describe_missing_logs(config, options.lost_replica_ids);
  if (missing_logs.empty()) return;
  const bool needs_restart =
      logs.has_refusal || std::ranges::any_of(logs.log_ends, [](const LogEnd& log_end) { return !log_end.state; });
  throw_error(
      "no majority with a leader answers, and {}{}", missing_logs,
      needs_restart ? "" : "\nTo accept the loss of what cannot be read from them, list them in --lost-replicas");
}

// A replica that is only unreachable from this host is not lost, and may still acknowledge commands.
void check_replicas_are_lost(RemoteLog& log, const LogEndSet& logs, const BackupOptions& options) {
  if (options.lost_replica_ids.empty() || logs.has_majority(log.get_config())) return;
  std::vector<NodeConfig> nodes;
  nodes.reserve(logs.log_ends.size());
  for (const LogEnd& log_end : logs.log_ends) nodes.push_back(log.get_config().get_node(log_end.node_id));
  // A restart with this version would lose the entries that a node has not written.
  for (const ReplicaId id : check_no_node_is_hidden(log, nodes)) {
    log_message(LogLevel::kWarning,
                "node {} runs an earlier version, and cannot report whether it reaches the lost replicas", id);
  }
}

// Copies a snapshot, and the entries up to the commit index of `logs`. Returns
// BackupResult::unconfirmed_snapshot_index.
Index copy_committed_log(RemoteLog& log, const LogEndSet& logs, const BackupOptions& options, EntryStream& stream,
                         ArchiveWriter& writer) {
  const auto append_snapshot = [&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
    writer.append_snapshot(info, content);
  };
  Index unconfirmed_snapshot_index = 0;
  const auto copy_committed_entries = [&] {
    if (copy_entries(stream, writer, logs.get_commit_index(), log.get_entry_timeout_ns())) return;
    throw_error("no node sends entry {}, although it is committed; check `flatlog status`", stream.get_next_index());
  };
  // Without a majority, a corrupt log or a disk that blocks reads may hide entries that only one node has.
  bool has_tried_entries = false;
  const auto try_bridge_hole = [&] {
    if (logs.has_majority(log.get_config())) return false;
    if (append_source_entries(options.source_directories, log.get_config(), writer)) return true;
    if (!has_tried_entries && !options.allows_unconfirmed_state) return true;
    if (skip_to_published_snapshot(log, logs.log_ends, writer)) return true;
    if (!skip_to_unconfirmed_snapshot(log, logs.log_ends, options, writer)) return !has_tried_entries;
    unconfirmed_snapshot_index = writer.get_last_id().index;
    return true;
  };
  for (bool needs_snapshot = true;; needs_snapshot = false) {
    try {
      if (!needs_snapshot || !stream.download_snapshot(append_snapshot)) stream.seek_after_entry(writer.get_last_id());
      has_tried_entries = true;
      copy_committed_entries();
      return unconfirmed_snapshot_index;
    } catch (const ClusterUnavailable& error) {
      if (try_bridge_hole()) continue;
      if (logs.has_majority(log.get_config())) throw;
      throw_error(
          "no node sends entry {} or a later snapshot: {}\nKeep the nodes running, because their memory may hold the "
          "only copy of later commands. Run `flatlog recover` with a backup or archive that has that entry in --from",
          writer.get_last_id().index + 1, error.what());
    }
  }
}

BackupResult write_backup(RemoteLog& log, const fs::path& directory, const LogEndSet& logs,
                          const BackupOptions& options, Index min_snapshot_index) {
  const std::vector<LogEnd>& log_ends = logs.log_ends;
  ArchiveWriter writer(directory, make_archive_origin(log.get_config().cluster_id, log.get_config().state_machine),
                       ArchiveOptions().file_size_bytes);
  writer.start_backup();
  EntryStreamOptions stream_options{.first_index = min_snapshot_index, .role = ReaderRole::kCommittedRangeReader};
  // While the backup may start at index 1, no full or silent node is awaited.
  if (min_snapshot_index == 1) stream_options.retention_timeout_ns = 0;
  EntryStream stream = log.open_stream(stream_options);
  BackupResult result{.unconfirmed_snapshot_index = copy_committed_log(log, logs, options, stream, writer)};
  for (const LogEnd& log_end : log_ends) result.node_ids.push_back(log_end.node_id);
  while (!select_uncommitted_entries(log_ends, writer.get_last_id()).empty() &&
         copy_entries(stream, writer, stream.get_next_index(), kCommitTimeoutNs)) {
  }
  writer.sync_entries();

  // A follower learns of a commit after the client does, so without a leader these may be acknowledged commands.
  Bytes entries = select_uncommitted_entries(log_ends, writer.get_last_id());
  SalvageResult salvaged;
  if (!logs.has_majority(log.get_config()) &&
      (!options.source_directories.empty() || std::ranges::any_of(log_ends, &LogEnd::is_damaged))) {
    salvaged = salvage_entries(log, log_ends, options.source_directories, writer);
    entries = salvaged.tail;
    result.detached_directories = salvaged.detached_directories;
    result.corrupt_snapshot_index = salvaged.corrupt_snapshot_index;
  }
  const std::vector<ArchiveFileName> snapshots = list_archive_files(directory, ArchiveFileType::kSnapshot);
  if (!snapshots.empty()) result.snapshot_index = snapshots.back().base_index;
  writer.store_uncommitted_entries(entries);
  result.last_index = result.commit_index = writer.get_last_id().index;
  while (take_entry(entries)) ++result.last_index;
  if (result.last_index == 0 && result.detached_directories.empty() && result.corrupt_snapshot_index == 0)
    throw_error("no replica has an entry yet; check `flatlog status`");
  writer.record_backup_end(result.last_index);
  return result;
}

BackupResult retry_backup(RemoteLog& log, const fs::path& directory, const LogEndSet& logs,
                          const BackupOptions& options) {
  Index min_snapshot_index = 1;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    try {
      return write_backup(log, directory, logs, options, min_snapshot_index);
    } catch (const IndexNotRetained& error) {
      if (attempt_count == kMaxAttemptCount) {
        throw_error("the log wrapped during each of {} snapshot downloads; raise segment_count, or use a faster link{}",
                    attempt_count,
                    logs.has_majority(log.get_config())
                        ? ""
                        : ". If `flatlog status` shows that the survivors have diverged, see \"Diverged results\" in "
                          "docs/operations/runbook.md");
      }
      // The snapshot may have come from a node that is far behind.
      min_snapshot_index = std::max<Index>(error.get_first_available_index(), 2) - 1;
      fs::remove_all(directory);
    }
  }
}

}  // namespace

BackupResult create_backup(RemoteLog& log, const fs::path& directory, const BackupOptions& options) {
  const fs::path path = normalize_backup_path(directory);
  if (fs::exists(path)) throw_error("{} exists; a backup needs a new directory", path.string());
  log.enable_backup_slots();
  const LogEndSet logs = log.read_log_ends();
  check_logs_are_complete(log.get_config(), logs, options);
  check_replicas_are_lost(log, logs, options);
  // A learner may have the only copy of what the lost replicas committed.
  if (!options.lost_replica_ids.empty() && !logs.has_majority(log.get_config())) log.enable_learner_sources();
  const fs::path temporary_path = get_incomplete_backup_path(path);
  if (fs::exists(temporary_path)) {
    throw_error("{} is left from an interrupted backup; move it away", temporary_path.string());
  }
  try {
    BackupResult result = retry_backup(log, temporary_path, logs, options);
    fs::rename(temporary_path, path);
    sync_directory_entries(path.parent_path());
    for (fs::path& detached_directory : result.detached_directories) detached_directory = path / detached_directory;
    return result;
  } catch (const std::exception& error) {
    std::error_code ignored_error;
    if (logs.has_majority(log.get_config()) || fs::is_empty(temporary_path, ignored_error) || ignored_error) {
      fs::remove_all(temporary_path, ignored_error);
      throw;
    }
    throw_error("{}\nThe incomplete backup {} is kept, because it may be the only copy of its entries", error.what(),
                temporary_path.string());
  }
}

BackupResult create_backup(const fs::path& config_path, const fs::path& directory, const BackupOptions& options) {
  RemoteLog log(load_config(config_path));
  return create_backup(log, directory, options);
}

}  // namespace flatlog
