// Continuously copies a running cluster's committed entries into an archive.
#include "backup/archive_writer.h"
#include "backup/snapshot_request.h"
#include "base/logging.h"
#include "config/config_file.h"
#include "flatlog/backup.h"
#include "protocol/entry_chain.h"
#include "stream/remote_log.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kSyncIntervalNs = 100 * kMillisecond;
// Shorter than a subscriber's, because the gap grows while the archiver waits for a silent node.
constexpr Nanoseconds kRetentionTimeoutNs = 3 * kSecond;

// The archiver's connections to the nodes of one version of cluster.toml, and to the members that they report.
struct ArchiveSource {
  ArchiveSource(const Config& config, const ArchiveOptions& options)
      : configured_nodes(config.nodes),
        log(config),
        stream(
            log.open_stream({.last_index = options.last_index,
                             .retention_timeout_ns = kRetentionTimeoutNs,
                             .role = options.allows_gap ? ReaderRole::kSkippingSubscriber : ReaderRole::kSubscriber})),
        reporter(log.create_archive_reporter()) {}

  std::vector<NodeConfig> configured_nodes;
  RemoteLog log;
  EntryStream stream;
  ArchiveReporter reporter;
};

// Nodes may have moved or been replaced. The file changes before a replica moves, so unless `failed_ids` is empty, only
// those replicas get their new addresses. Returns null if the file has no such change.
std::unique_ptr<ArchiveSource> reload_source(const ArchiveSource& source, const std::filesystem::path& config_path,
                                             const ArchiveOptions& options, std::span<const ReplicaId> failed_ids) {
  try {
    Config config = load_config(config_path);
    for (NodeConfig& node : config.nodes) {
      if (failed_ids.empty() || node.is_observer || std::ranges::count(failed_ids, node.id) > 0) continue;
      const auto old_node = std::ranges::find(source.configured_nodes, node.id, &NodeConfig::id);
      if (old_node != source.configured_nodes.end()) node.address = old_node->address;
    }
    const auto is_same_node = [](const NodeConfig& left, const NodeConfig& right) {
      return left.id == right.id && left.address == right.address;
    };
    if (config.cluster_id == source.log.get_config().cluster_id &&
        !std::ranges::equal(config.nodes, source.configured_nodes, is_same_node)) {
      return std::make_unique<ArchiveSource>(config, options);
    }
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "the archiver keeps its configuration: {}", error.what());
  }
  return nullptr;
}

// A rejected certificate or cluster id fails at once. An archiver that follows the log may start before the cluster.
void check_cluster_access(RemoteLog& log, const ArchiveOptions& options) {
  try {
    log.check_access();
  } catch (const ClusterUnreachable& error) {
    if (options.last_index != kMaxIndex) throw;
    log_message(LogLevel::kWarning, "{}", error.what());
  }
}

bool is_start_of_restored_log(RemoteLog& log, Index index) {
  return index > kMinRestoreDistance && std::ranges::any_of(log.read_log_ends().log_ends, [&](const LogEnd& log_end) {
           return log_end.state && log_end.state->restored_index + 1 == index;
         });
}

void skip_gap(RemoteLog& log, EntryStream& stream, ArchiveWriter& writer, const ArchiveOptions& options,
              const IndexNotRetained& error) {
  const Index next_index = stream.get_next_index();
  const Index available_index = error.get_first_available_index();
  if (next_index == 1 && available_index <= options.last_index && is_start_of_restored_log(log, available_index)) {
    writer.start_at_index(available_index);
    stream.seek_to_index(available_index);
    return;
  }
  if (writer.has_conflict()) {
    throw_error(
        "an earlier run found that the cluster's log does not continue entry {}, and the log has wrapped since; use a "
        "new directory",
        next_index - 1);
  }
  if (!options.allows_gap && !error.get_unanswered_node_ids().empty()) {
    throw_error("{}\nTo continue there, without the entries before it, pass --allow-gap", error.what());
  }
  if (!options.allows_gap) {
    throw_error(
        "the archive needs index {}, but the first index that the cluster retains is {}; to continue there, "
        "without the entries before it, pass --allow-gap",
        next_index, available_index);
  }
  if (available_index > options.last_index) throw error;
  if (available_index <= next_index) return;
  stream.seek_to_index(available_index);
  // No entry has arrived since the last gap, whose file records only its first index.
  if (is_index_only(writer.get_last_id()) && writer.find_gap_index() != 0) {
    writer.start_at_index(available_index);
    log_message(LogLevel::kWarning, "the gap of the archive extends to entry {}", available_index - 1);
    return;
  }
  writer.skip_to_index(available_index);
  log_message(LogLevel::kWarning, "the archive lacks entries {} to {}, which no reachable node retains", next_index,
              available_index - 1);
}

// Appends entries for one sync interval. Returns whether the archive reached the commit index.
bool append_interval(EntryStream& stream, ArchiveWriter& writer) {
  const Nanoseconds deadline_ns = read_monotonic_ns() + kSyncIntervalNs;
  bool has_caught_up = false;
  for (Nanoseconds remaining_ns = kSyncIntervalNs; remaining_ns > 0 && !stream.is_finished();
       remaining_ns = deadline_ns - read_monotonic_ns()) {
    writer.append_entries(stream.read_entries(remaining_ns).entries);
    has_caught_up |= stream.get_commit_index() > 0 && stream.get_next_index() > stream.get_commit_index();
  }
  writer.sync_entries();
  writer.start_file_if_full();
  return has_caught_up;
}

// Makes the entries after a gap restorable. Returns false if no node has a snapshot from the gap's end to the
// archive's last index.
bool store_missing_snapshot(ArchiveSource& source, ArchiveWriter& writer, const ArchiveOptions& options) {
  if (writer.get_missing_snapshot_index() == 0) return true;
  source.reporter.finish_reports();
  const auto store_snapshot = [&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
    writer.store_snapshot(info, content);
  };
  // The log can wrap during successive attempts.
  const auto append_new_entries = [&](const Disconnect& disconnect) {
    if (disconnect.reason == DisconnectReason::kNoSnapshot) return;
    const Nanoseconds deadline_ns = read_monotonic_ns() + kRetentionTimeoutNs;
    while (!source.stream.is_finished() && read_monotonic_ns() < deadline_ns) {
      if (append_interval(source.stream, writer)) break;
    }
    if (!source.stream.has_healthy_source()) return;
    source.reporter.send_overdue_report(writer.get_synced_index(), writer.find_gap_index());
  };
  const auto download_snapshot = [&](Index max_index) {
    EntryStreamOptions stream_options =
        make_archive_snapshot_options(writer.get_missing_snapshot_index(), max_index, kRetentionTimeoutNs);
    stream_options.on_disconnect = append_new_entries;
    return source.log.open_stream(std::move(stream_options)).download_snapshot(store_snapshot).has_value();
  };
  // With the restored state, an archive without a gap can be replayed from its first entry.
  return (writer.find_gap_index() == 0 && download_snapshot(writer.get_missing_snapshot_index())) ||
         download_snapshot(std::max(options.last_index, writer.get_last_id().index));
}

}  // namespace

Index run_archive(const std::filesystem::path& config_path, const std::filesystem::path& directory,
                  const ArchiveOptions& options) {
  const Config config = load_config(config_path);
  auto source = std::make_unique<ArchiveSource>(config, options);
  check_cluster_access(source->log, options);
  ArchiveWriter writer(directory, make_archive_origin(config.cluster_id, config.state_machine),
                       options.file_size_bytes);
  source->stream.seek_after_entry(writer.get_last_id(), writer.read_last_term_start());
  const auto reload_config = [&](std::span<const ReplicaId> failed_ids) {
    if (std::unique_ptr<ArchiveSource> new_source = reload_source(*source, config_path, options, failed_ids)) {
      source = std::move(new_source);
      source->stream.seek_after_entry(writer.get_last_id(), writer.read_last_term_start());
    }
  };
  bool has_matched_log = false;
  do {
    try {
      RemoteLog& log = source->log;
      EntryStream& stream = source->stream;
      try {
        // The entries go first, because the nodes recycle the oldest ones during a download.
        if (append_interval(stream, writer)) store_missing_snapshot(*source, writer, options);
      } catch (const IndexNotRetained& error) {
        writer.sync_entries();
        skip_gap(log, stream, writer, options, error);
      }
    } catch (const LogConflict&) {
      writer.record_conflict();
      throw;
    } catch (const IndexBeyondLog&) {
      writer.record_conflict();
      throw;
    } catch (const ClusterUnavailable& error) {
      writer.sync_entries();
      log_message(LogLevel::kWarning, "{}", error.what());
      reload_config({});
    }
    // An archive that no node's log continues must count as stopped, but one that waits for a leader must not.
    has_matched_log |= source->stream.has_healthy_source();
    if (has_matched_log) {
      const std::vector<ReplicaId> failed_ids =
          source->reporter.report_index(writer.get_synced_index(), writer.find_gap_index());
      if (!failed_ids.empty()) reload_config(failed_ids);
    }
  } while ((!options.on_progress || options.on_progress(writer.get_synced_index())) && !source->stream.is_finished());
  if (source->stream.is_finished() && !store_missing_snapshot(*source, writer, options)) {
    throw_error(
        "no node has a snapshot from index {} to {}, which a restore after the gap needs; run it again, with a higher "
        "--to if the nodes' snapshots are newer",
        writer.get_missing_snapshot_index(), writer.get_synced_index());
  }
  return writer.get_synced_index();
}

}  // namespace flatlog
