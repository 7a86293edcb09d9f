#include "backup/log_salvage.h"

#include "archive/archive_reader.h"
#include "backup/entry_tree.h"
#include "base/logging.h"

namespace flatlog {
namespace {

constexpr std::size_t kArchiveBatchBytes = kMebibyte;

// Also makes `writer` continue after the newest snapshot of `directories`, if that is above its last entry.
ArchiveReader open_sources(std::vector<std::filesystem::path> directories, ClusterId cluster_id,
                           ArchiveWriter& writer) {
  ArchiveReader archive(directories);
  if (archive.get_cluster_id() != cluster_id) {
    throw_error("{} belongs to cluster {:016x}, and the nodes to {:016x}; use the files of one cluster",
                directories.front().string(), archive.get_cluster_id(), cluster_id);
  }
  if (archive.find_snapshot_above(writer.get_last_id().index) == kMaxIndex) return archive;
  // No checksum ties that snapshot to the entries that the nodes have sent.
  if (writer.get_last_id().index > 0) directories.push_back(writer.get_directory());
  ArchiveReader(directories).check_one_history(kMaxIndex);
  archive.read_snapshot(kMaxIndex, [&](const ArchiveHeader& header, SnapshotInput& content) {
    writer.append_snapshot({header.base_id, header.synced_size_bytes, header.content_checksum}, content);
  });
  return archive;
}

// Passes the entries of `archive` that continue `previous` to `on_entries`.
void read_archived_entries(const ArchiveReader& archive, EntryId previous,
                           const std::function<void(Bytes)>& on_entries) {
  ArchiveCursor cursor(archive, previous.index + 1, previous);
  const auto read_entry = [&]() -> std::optional<Entry> {
    try {
      return cursor.read_entry();
    } catch (const Error&) {
      return std::nullopt;  // A node may have the entry. Otherwise the restore reports the error.
    }
  };
  std::vector<std::byte> entries;
  while (const std::optional<Entry> entry = read_entry()) {
    const Bytes bytes = cursor.get_entry_bytes(*entry);
    entries.insert(entries.end(), bytes.begin(), bytes.end());
    if (entries.size() >= kArchiveBatchBytes) on_entries(std::exchange(entries, {}));
  }
  on_entries(entries);
}

}  // namespace

std::vector<std::byte> salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends,
                                       const std::vector<std::filesystem::path>& source_directories,
                                       ArchiveWriter& writer) {
  std::optional<ArchiveReader> archive;
  if (!source_directories.empty()) archive = open_sources(source_directories, log.get_config().cluster_id, writer);
  EntryTree tree(writer.get_last_id());
  bool has_progress = true;
  Index max_stored_index = 0;
  const auto add_entries = [&](Bytes entries) {
    has_progress |= tree.add_entries(entries);
    writer.append_entries(tree.take_committed_entries());
  };
  // One node's entries may fill a hole in those that another has already sent.
  while (std::exchange(has_progress, false)) {
    if (archive) read_archived_entries(*archive, writer.get_last_id(), add_entries);
    for (const LogEnd& log_end : log_ends) add_entries(log_end.entries);
    for (const LogEnd& log_end : log_ends) {
      if (!log_end.is_damaged()) continue;
      log.read_stored_entries(log_end.node_id, writer.get_last_id().index + 1, [&](Bytes entries) {
        add_entries(entries);
        while (const std::optional<Entry> entry = take_entry(entries)) {
          max_stored_index = std::max(max_stored_index, entry->header.index);
        }
      });
    }
  }
  std::vector<std::byte> tail = tree.select_tail();
  Index last_index = writer.get_last_id().index;
  for (Bytes entries = tail; take_entry(entries);) ++last_index;
  if (max_stored_index > last_index) {
    log_message(LogLevel::kWarning,
                "the damaged nodes store entries up to index {}, but no intact one follows entry {}", max_stored_index,
                last_index);
  }
  // The end of a log can be lost without a trace, as with a deleted or truncated segment.
  for (const LogEnd& log_end : log_ends) {
    if (!log_end.is_damaged()) continue;
    log_message(LogLevel::kWarning, "node {} is damaged, and may have held entries above the last recovered index, {}",
                log_end.node_id, last_index);
  }
  return tail;
}

}  // namespace flatlog
