// Copies a running cluster's log into a backup or an archive.
#include <unistd.h>

#include "backup/archive_writer.h"
#include "base/logging.h"
#include "config/config_file.h"
#include "flatlog/backup.h"
#include "os/private_directory.h"
#include "os/scoped_directory.h"
#include "stream/remote_log.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr Nanoseconds kSyncIntervalNs = 100 * kMillisecond;
constexpr std::size_t kMaxBackupAttemptCount = 3;

ArchiveOrigin get_origin(const RemoteLog& log) {
  return make_archive_origin(log.get_config().cluster_id, log.get_config().state_machine);
}

bool store_snapshot(EntryStream& stream, ArchiveWriter& writer) {
  const auto append_snapshot = [&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
    writer.append_snapshot(info, content);
  };
  return stream.download_snapshot(append_snapshot).has_value();
}

BackupResult write_backup(RemoteLog& log, const fs::path& directory, Index min_last_index) {
  ArchiveWriter writer(directory, get_origin(log), ArchiveOptions().file_size_bytes);
  EntryStream stream = log.open_stream({});
  store_snapshot(stream, writer);
  const Index snapshot_index = writer.get_last_id().index;
  const Nanoseconds timeout_ns = EntryStreamOptions().unavailable_timeout_ns;
  while (writer.get_last_id().index < min_last_index) {
    const Bytes entries = stream.read_entries(2 * timeout_ns).entries;
    if (entries.empty()) {
      throw_error("no node sends entry {}, although it is committed; check `flatlog status`", stream.get_next_index());
    }
    writer.append_entries(entries);
  }
  writer.sync_entries();
  return {snapshot_index, writer.get_last_id().index};
}

void continue_after_gap(EntryStream& stream, ArchiveWriter& writer, const ArchiveOptions& options,
                        const IndexNotRetained& error) {
  const Index next_index = stream.get_next_index();
  if (!options.allows_gap) {
    throw_error(
        "the archive needs index {}, but the first index that the cluster retains is {}; to continue from a "
        "snapshot, without the entries before it, pass --allow-gap",
        next_index, error.get_first_available_index());
  }
  if (!store_snapshot(stream, writer)) throw error;
  log_message(LogLevel::kWarning, "the archive has a snapshot in place of entries {} to {}", next_index,
              writer.get_last_id().index);
}

// Appends entries for one sync interval.
void append_interval(EntryStream& stream, ArchiveWriter& writer) {
  const Nanoseconds deadline_ns = read_monotonic_ns() + kSyncIntervalNs;
  for (Nanoseconds remaining_ns = kSyncIntervalNs; remaining_ns > 0 && !stream.is_finished();
       remaining_ns = deadline_ns - read_monotonic_ns()) {
    writer.append_entries(stream.read_entries(remaining_ns).entries);
  }
}

}  // namespace

BackupResult create_backup(const fs::path& config_path, const fs::path& directory) {
  fs::path path = fs::absolute(directory).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  if (fs::exists(path)) throw_error("{} exists; a backup needs a new directory", path.string());
  RemoteLog log(load_config(config_path));
  const Index commit_index = log.query_commit_index();
  if (commit_index == 0) throw_error("no replica knows a committed entry yet; check `flatlog status`");
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    try {
      const fs::path temporary_path = fmt::format("{}.incomplete-{}", path.string(), getpid());
      if (fs::exists(temporary_path)) {
        throw_error("{} is left from an interrupted backup; delete it", temporary_path.string());
      }
      const ScopedDirectory temporary(temporary_path);
      const BackupResult result = write_backup(log, temporary.get_path(), commit_index);
      fs::rename(temporary.get_path(), path);
      sync_directory_entries(path.parent_path());
      return result;
    } catch (const IndexNotRetained&) {
      if (attempt_count < kMaxBackupAttemptCount) continue;
      throw_error("the log wrapped during each of {} snapshot downloads; raise segment_count, or use a faster link",
                  attempt_count);
    }
  }
}

Index run_archive(const fs::path& config_path, const fs::path& directory, const ArchiveOptions& options) {
  RemoteLog log(load_config(config_path));
  log.query_commit_index();  // A wrong configuration fails here; later outages are waited out.
  ArchiveWriter writer(directory, get_origin(log), options.file_size_bytes);
  EntryStream stream = log.open_stream({.last_index = options.last_index});
  stream.seek_after_entry(writer.get_last_id());
  do {
    try {
      try {
        append_interval(stream, writer);
      } catch (const IndexNotRetained& error) {
        writer.sync_entries();
        continue_after_gap(stream, writer, options, error);
      }
    } catch (const ClusterUnavailable& error) {
      log_message(LogLevel::kWarning, "{}", error.what());
    }
    writer.sync_entries();
  } while ((!options.on_progress || options.on_progress(writer.get_last_id().index)) && !stream.is_finished());
  return writer.get_last_id().index;
}

}  // namespace flatlog
