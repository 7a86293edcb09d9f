#include "backup/log_salvage.h"

#include "archive/archive_reader.h"
#include "backup/entry_tree.h"
#include "base/logging.h"
#include "os/private_directory.h"
#include "protocol/entry_chain.h"

namespace flatlog {
namespace {

constexpr std::size_t kArchiveBatchBytes = kMebibyte;

// Moves the earlier files into an archive of their own, so that the backup has no gap.
void skip_to_snapshot(ArchiveWriter& writer, const SnapshotInfo& info, SnapshotInput& content) {
  writer.append_snapshot(info, content);
  const std::filesystem::path directory = writer.get_directory() / fmt::format("before-{}", info.last_id.index);
  for (const auto type : {ArchiveFileType::kEntries, ArchiveFileType::kSnapshot}) {
    for (const ArchiveFileName& name : list_archive_files(writer.get_directory(), type)) {
      if (name.base_index == info.last_id.index) continue;
      create_private_directory(directory);
      std::filesystem::rename(name.path, directory / name.path.filename());
      sync_directory_entries(directory);
    }
  }
  sync_directory_entries(writer.get_directory());
}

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
    skip_to_snapshot(writer, {header.base_id, header.synced_size_bytes, header.content_checksum}, content);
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

// Makes `writer` continue after the newest snapshot of the damaged nodes. Returns false if no intact one is above
// `index`. Raises `max_snapshot_index` to the index of each that has an intact header.
bool append_stored_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, Index index, ArchiveWriter& writer,
                            Index& max_snapshot_index) {
  const auto append_snapshot = [&](SnapshotReader& content) {
    max_snapshot_index = std::max(max_snapshot_index, content.get_info().last_id.index);
    skip_to_snapshot(writer, content.get_info(), content);
  };
  bool has_appended = false;
  for (const LogEnd& log_end : log_ends) {
    if (!log_end.is_damaged()) continue;
    has_appended |=
        log.read_stored_snapshot(log_end.node_id, std::max(index, writer.get_last_id().index) + 1, append_snapshot);
  }
  return has_appended;
}

// Writes each chain of one node's entries to an archive of its own, since no checksum connects it to the others.
class DetachedEntryWriter {
 public:
  DetachedEntryWriter(std::filesystem::path directory, const Config& config, ReplicaId node_id)
      : directory_(std::move(directory)),
        origin_(make_archive_origin(config.cluster_id, config.state_machine)),
        node_id_(node_id) {}

  // `bytes` is `entry` in wire format.
  void append_entry(const Entry& entry, Bytes bytes) {
    if (!writer_ || !verify_entry(entry, writer_->get_last_id())) {
      if (!verify_successor(entry, {.index = entry.header.index - 1})) return;
      if (writer_) writer_->sync_entries();
      names_.emplace_back(fmt::format("detached-node-{}-{}", node_id_, names_.size() + 1));
      writer_.emplace(directory_ / names_.back(), origin_, std::numeric_limits<std::uint64_t>::max())
          .start_at_index(entry.header.index);
    }
    writer_->append_entries(bytes);
  }

  // Returns the names of the archives.
  std::vector<std::filesystem::path> finish_archives() {
    if (writer_) writer_->sync_entries();
    return names_;
  }

 private:
  std::filesystem::path directory_;
  ArchiveOrigin origin_;
  ReplicaId node_id_;
  std::vector<std::filesystem::path> names_;
  std::optional<ArchiveWriter> writer_;
};

// Saves the entries of node `id` above `last_index` that may follow the root of `tree` after a hole.
std::vector<std::filesystem::path> save_detached_entries(RemoteLog& log, ReplicaId id, Index last_index,
                                                         const EntryTree& tree, const ArchiveWriter& writer) {
  DetachedEntryWriter detached(writer.get_directory(), log.get_config(), id);
  log.read_stored_entries(id, last_index + 1, [&](Bytes entries) {
    for (Bytes remaining = entries; const std::optional<Entry> entry = take_entry(remaining); entries = remaining) {
      if (entry->header.term < writer.get_last_id().term || tree.contains_entry(entry->get_id())) continue;
      detached.append_entry(*entry, entries.first(entries.size() - remaining.size()));
    }
  });
  return detached.finish_archives();
}

}  // namespace

SalvageResult salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends,
                              const std::vector<std::filesystem::path>& source_directories, ArchiveWriter& writer) {
  std::optional<ArchiveReader> archive;
  if (!source_directories.empty()) archive = open_sources(source_directories, log.get_config().cluster_id, writer);
  EntryTree tree(writer.get_last_id());
  Index max_snapshot_index = 0;
  bool has_progress = true;
  const auto add_entries = [&](Bytes entries) {
    has_progress |= tree.add_entries(entries);
    writer.append_entries(tree.take_committed_entries());
  };
  const auto get_last_index = [&] {
    const std::vector<std::byte> tail = tree.select_tail();
    Index index = writer.get_last_id().index;
    for (Bytes entries = tail; take_entry(entries);) ++index;
    return index;
  };
  // One node's entries may fill a hole in those that another has already sent.
  while (std::exchange(has_progress, false)) {
    if (archive) read_archived_entries(*archive, writer.get_last_id(), add_entries);
    for (const LogEnd& log_end : log_ends) add_entries(log_end.entries);
    for (const LogEnd& log_end : log_ends) {
      if (!log_end.is_damaged()) continue;
      log.read_stored_entries(log_end.node_id, writer.get_last_id().index + 1, add_entries);
    }
    // A snapshot skips entries, so it is used only where none continues the log.
    if (has_progress || !append_stored_snapshot(log, log_ends, get_last_index(), writer, max_snapshot_index)) continue;
    tree = EntryTree(writer.get_last_id());
    has_progress = true;
  }
  SalvageResult result{.tail = tree.select_tail()};
  const Index last_index = get_last_index();
  if (max_snapshot_index > last_index) result.corrupt_snapshot_index = max_snapshot_index;
  // The end of a log can be lost without a trace, as with a deleted or truncated segment.
  for (const LogEnd& log_end : log_ends) {
    if (!log_end.is_damaged()) continue;
    log_message(LogLevel::kWarning, "node {} is damaged, and may have held entries above the last recovered index, {}",
                log_end.node_id, last_index);
    std::ranges::copy(save_detached_entries(log, log_end.node_id, last_index, tree, writer),
                      std::back_inserter(result.detached_directories));
  }
  return result;
}

}  // namespace flatlog
