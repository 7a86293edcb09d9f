#include "backup/log_salvage.h"

#include <ranges>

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
      const ArchiveFileName moved_name{directory / name.path.filename(), name.base_index};
      std::filesystem::rename(name.path, moved_name.path);
      if (type == ArchiveFileType::kEntries) {
        ArchiveFile(moved_name, ArchiveFile::Access::kReadWrite).save_backup_last_index(0);
      }
      sync_directory_entries(directory);
    }
  }
  sync_directory_entries(writer.get_directory());
}

// Also makes `writer` continue after the newest intact snapshot of `directories`, if that is above its last entry.
ArchiveReader open_sources(std::vector<std::filesystem::path> directories, const Config& config,
                           ArchiveWriter& writer) {
  const ArchiveOrigin origin = make_archive_origin(config.cluster_id, config.state_machine);
  ArchiveReader archive(directories, origin);
  if (writer.get_last_id().index > 0) directories.push_back(writer.get_directory());
  ArchiveReader(directories, origin).check_one_history(kMaxIndex);
  for (Index max_index = kMaxIndex - 1; archive.find_snapshot_above(writer.get_last_id().index) <= max_index;) {
    try {
      archive.read_snapshot(max_index, [&](const ArchiveHeader& header, SnapshotInput& content) {
        skip_to_snapshot(writer, {header.base_id, header.synced_size_bytes, header.content_checksum}, content);
      });
    } catch (const IncompleteArchive& error) {
      log_message(LogLevel::kWarning, "{}", error.what());
      max_index = error.get_last_index();
    }
  }
  return archive;
}

// Passes the committed entries of `archive` that continue `previous` to `on_entries`.
void read_archived_entries(const ArchiveReader& archive, EntryId previous,
                           const std::function<void(Bytes)>& on_entries) {
  ArchiveCursor cursor(archive, previous.index + 1, previous);
  cursor.ignore_uncommitted_files();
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

// Returns the entries of an .uncommitted file up to its damage, and those after the damage that continue `previous`.
std::vector<std::byte> read_uncommitted_entries(const ArchiveFileName& name, const EntryId& previous) {
  ArchiveFile file(name, ArchiveFile::Access::kReadChain);
  EntryFileReader reader(file);
  std::vector<std::byte> entries;
  const auto read_to_end = [&] {
    try {
      while (const std::optional<Entry> entry = reader.read_entry()) {
        std::ranges::copy(reader.get_entry_bytes(*entry), std::back_inserter(entries));
      }
      return true;
    } catch (const Error&) {
      return false;  // The restore reports the error.
    }
  };
  if (!read_to_end() && reader.skip_damage(previous) == 0) read_to_end();
  return entries;
}

EntryId get_last_id(Bytes entries, EntryId previous) {
  while (const std::optional<Entry> entry = take_entry(entries)) previous = entry->get_id();
  return previous;
}

bool contains_entry(Bytes entries, const EntryId& id) {
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->get_id() == id) return true;
  }
  return false;
}

// Removes the entries from `index` on.
void truncate_entries(std::vector<std::byte>& entries, Index index) {
  Bytes removed = entries;
  for (Bytes remaining = removed; const std::optional<Entry> entry = take_entry(remaining); removed = remaining) {
    if (entry->header.index >= index) break;
  }
  entries.resize(entries.size() - removed.size());
}

// Returns the best tail of `tree`, below the first index at which `archive` has another entry after its damage.
std::vector<std::byte> select_tail(const EntryTree& tree, const EntryId& root,
                                   const std::optional<ArchiveReader>& archive) {
  std::vector<std::byte> tail = tree.select_tail();
  const auto matches_archive = [&](Index max_index) {
    return !archive || std::ranges::all_of(archive->find_last_ids(max_index), [&](const EntryId& id) {
      return id.index <= root.index || contains_entry(tail, id);
    });
  };
  const Index last_index = get_last_id(tail, root).index;
  if (tail.empty() || matches_archive(last_index)) return tail;
  truncate_entries(tail,
                   *std::ranges::partition_point(std::views::iota(root.index + 1, last_index + 1), matches_archive));
  return tail;
}

// Makes `writer` continue after the newest snapshot of the damaged nodes that `tail` does not lead to, which is also
// true of one at the index of a cancelled entry. Returns false if there is no intact one. Raises `max_snapshot_id` to
// each such snapshot that has an intact header.
bool append_stored_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, Bytes tail, ArchiveWriter& writer,
                            EntryId& max_snapshot_id) {
  const Index initial_index = writer.get_last_id().index;
  const auto append_snapshot = [&](SnapshotReader& content) {
    const SnapshotInfo& info = content.get_info();
    if (contains_entry(tail, info.last_id)) return;
    if (info.last_id.index > max_snapshot_id.index) max_snapshot_id = info.last_id;
    skip_to_snapshot(writer, info, content);
  };
  for (const LogEnd& log_end : log_ends) {
    if (log_end.is_damaged())
      log.read_stored_snapshot(log_end.node_id, writer.get_last_id().index + 1, append_snapshot);
  }
  return writer.get_last_id().index > initial_index;
}

// Writes each chain of one node's entries to an archive of its own, since no checksum connects it to the others.
class DetachedEntryWriter {
 public:
  DetachedEntryWriter(std::filesystem::path directory, const Config& config, ReplicaId node_id)
      : directory_(std::move(directory)),
        origin_(make_archive_origin(config.cluster_id, config.state_machine)),
        node_id_(node_id) {}

  // `bytes` is `entry` in wire format. Returns the first index of the chain that verifies its header, or kMaxIndex.
  Index append_entry(const Entry& entry, Bytes bytes) {
    const bool continues_chain = writer_ && verify_entry(entry, writer_->get_last_id());
    if (!continues_chain) {
      if (!verify_successor(entry, {.index = entry.header.index - 1})) return kMaxIndex;
      first_index_ = entry.header.index;
      if (writer_) writer_->sync_entries();
      names_.emplace_back(fmt::format("detached-node-{}-{}", node_id_, names_.size() + 1));
      writer_.emplace(directory_ / names_.back(), origin_, std::numeric_limits<std::uint64_t>::max())
          .start_at_index(entry.header.index);
    }
    writer_->append_entries(bytes);
    return continues_chain ? first_index_ : kMaxIndex;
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
  Index first_index_ = 0;  // Of writer_.
};

// Saves the entries of node `id` that may follow the root of `tree` after a hole, and cancels the part of result.tail
// that they prove to be replaced.
void save_detached_entries(RemoteLog& log, ReplicaId id, const EntryTree& tree, const ArchiveWriter& writer,
                           SalvageResult& result) {
  const EntryId& root = writer.get_last_id();
  TailRank rank{.last_entry = {root.term, root.index}};
  for (Bytes tail = result.tail; const std::optional<Entry> entry = take_entry(tail);) rank.add_entry(entry->header);
  Index cancelled_index = kMaxIndex;
  DetachedEntryWriter detached(writer.get_directory(), log.get_config(), id);
  log.read_stored_entries(id, root.index + 1, [&](Bytes entries) {
    for (Bytes remaining = entries; const std::optional<Entry> entry = take_entry(remaining); entries = remaining) {
      const EntryHeader& header = entry->header;
      if (header.term < root.term || tree.contains_entry(entry->get_id())) continue;
      if (header.index <= rank.last_entry.second && std::pair(header.term, header.index) <= rank.last_command) continue;
      const Index first_index = detached.append_entry(*entry, entries.first(entries.size() - remaining.size()));
      // As for TailRank, the history with the later command is the one that was committed.
      if (header.type == EntryType::kCommand && header.term > rank.last_command.first) {
        cancelled_index = std::min(cancelled_index, first_index);
      }
    }
  });
  truncate_entries(result.tail, cancelled_index);
  std::ranges::copy(detached.finish_archives(), std::back_inserter(result.detached_directories));
}

}  // namespace

bool skip_to_unconfirmed_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, ArchiveWriter& writer) {
  const Index first_index = writer.get_last_id().index + 1;
  const auto append_snapshot = [&](SnapshotReader& content) { skip_to_snapshot(writer, content.get_info(), content); };
  for (const LogEnd& log_end : log_ends) {
    if (log_end.is_damaged() || !log.read_stored_snapshot(log_end.node_id, first_index, append_snapshot)) continue;
    log_message(LogLevel::kWarning,
                "no node can read entry {}, so the backup continues from the state of node {} at index {}, whose last "
                "results may not have been confirmed by a majority",
                first_index, log_end.node_id, writer.get_last_id().index);
    return true;
  }
  return false;
}

SalvageResult salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends,
                              const std::vector<std::filesystem::path>& source_directories, ArchiveWriter& writer) {
  std::optional<ArchiveReader> archive;
  if (!source_directories.empty()) archive = open_sources(source_directories, log.get_config(), writer);
  EntryTree tree(writer.get_last_id());
  EntryId max_snapshot_id;
  bool has_progress = true;
  const auto add_entries = [&](Bytes entries, bool are_committed = false) {
    has_progress |= tree.add_entries(entries, are_committed);
    const std::vector<std::byte> committed_entries = tree.take_committed_entries();
    writer.append_entries(committed_entries);
    has_progress |= !committed_entries.empty();  // The sources may continue the new root.
  };
  const auto add_source_entries = [&](const ArchiveReader& sources) {
    const auto add_committed_entries = [&](Bytes entries) { add_entries(entries, /*are_committed=*/true); };
    read_archived_entries(sources, writer.get_last_id(), add_committed_entries);
    // The tail may fill a hole in the sources, which may then continue any of its entries.
    const EntryId root = writer.get_last_id();
    const Index tail_index = get_last_id(tree.select_tail(), root).index;
    if (tail_index > root.index) add_committed_entries(sources.scan_entries(root.index + 1, tail_index + 1));
    const EntryId last_id = get_last_id(select_tail(tree, writer.get_last_id(), archive), writer.get_last_id());
    for (const ArchiveFileName& name : sources.get_uncommitted_files())
      add_entries(read_uncommitted_entries(name, last_id));
  };
  // One node's entries may fill a hole in those that another has already sent.
  while (std::exchange(has_progress, false)) {
    if (archive) add_source_entries(*archive);
    for (const LogEnd& log_end : log_ends) add_entries(log_end.entries);
    for (const LogEnd& log_end : log_ends) {
      if (!log_end.is_damaged()) continue;
      log.read_stored_entries(log_end.node_id, writer.get_last_id().index + 1, add_entries);
    }
    // A snapshot skips entries, so it is used only where none continues the log.
    if (has_progress || !append_stored_snapshot(log, log_ends, tree.select_tail(), writer, max_snapshot_id)) continue;
    tree = EntryTree(writer.get_last_id());
    has_progress = true;
  }
  SalvageResult result{.tail = select_tail(tree, writer.get_last_id(), archive)};
  if (max_snapshot_id.index > writer.get_last_id().index && !contains_entry(result.tail, max_snapshot_id)) {
    result.corrupt_snapshot_index = max_snapshot_id.index;
    truncate_entries(result.tail, max_snapshot_id.index);
  }
  for (const LogEnd& log_end : log_ends) {
    if (log_end.is_damaged()) save_detached_entries(log, log_end.node_id, tree, writer, result);
  }
  Index last_index = writer.get_last_id().index;
  for (Bytes entries = result.tail; take_entry(entries);) ++last_index;
  // The end of a log can be lost without a trace, as with a deleted or truncated segment.
  for (const LogEnd& log_end : log_ends) {
    if (!log_end.is_damaged()) continue;
    log_message(LogLevel::kWarning, "node {} is damaged, and may have held entries above the last recovered index, {}",
                log_end.node_id, last_index);
  }
  return result;
}

}  // namespace flatlog
