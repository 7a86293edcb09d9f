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

// Recognizes a recovered entry whose stored copy has a corrupt index. Log time never decreases along the log.
class RecoveredEntrySet {
 public:
  RecoveredEntrySet(ArchiveWriter& writer, Bytes tail) : next_index_(writer.get_last_id().index + 1) {
    writer.sync_entries();
    const std::vector<ArchiveFileName> names = list_archive_files(writer.get_directory(), ArchiveFileType::kEntries);
    for (const ArchiveFileName& name : std::span(names).last(std::min<std::size_t>(names.size(), 2))) {
      ArchiveFile file(name, ArchiveFile::Access::kRead);
      for (EntryFileReader reader(file); const std::optional<Entry> entry = reader.read_entry();) {
        if (std::exchange(timestamp_ns_, entry->header.timestamp_ns) != entry->header.timestamp_ns) checksums_.clear();
        checksums_.push_back(entry->header.checksum);
      }
    }
    while (const std::optional<Entry> entry = take_entry(tail)) {
      checksums_.push_back(entry->header.checksum);
      ++next_index_;
    }
  }

  // The entry after the recovered ones may itself be the corrupt one, and then have any timestamp.
  [[nodiscard]] bool contains_entry(const EntryHeader& header) const {
    return std::ranges::count(checksums_, header.checksum) > 0 ||
           (header.timestamp_ns < timestamp_ns_ && header.index != next_index_);
  }

 private:
  Index next_index_;
  Nanoseconds timestamp_ns_ = 0;          // Of the last committed entry.
  std::vector<std::uint64_t> checksums_;  // Of the entries from that time on.
};

// Writes each chain of one node's entries to an archive of its own, since no checksum connects it to the others.
class DetachedEntryWriter {
 public:
  // `recovered` outlives this object.
  DetachedEntryWriter(std::filesystem::path directory, const Config& config, ReplicaId node_id,
                      const RecoveredEntrySet& recovered)
      : directory_(std::move(directory)),
        origin_(make_archive_origin(config.cluster_id, config.state_machine)),
        node_id_(node_id),
        recovered_(recovered) {}

  // `bytes` is `entry` in wire format. Returns the first index of the chain that verifies its header, or kMaxIndex.
  Index append_entry(const Entry& entry, Bytes bytes) {
    if (first_index_ != 0 && verify_entry(entry, last_id_)) {
      if (!first_entry_.empty()) start_archive();
      CHECK(writer_.has_value());
      writer_->append_entries(bytes);
      last_id_ = entry.get_id();
      return first_index_;
    }
    if (!verify_successor(entry, {.index = entry.header.index - 1})) return kMaxIndex;
    finish_chain();
    first_entry_.assign(bytes.begin(), bytes.end());
    first_index_ = entry.header.index;
    last_id_ = entry.get_id();
    return kMaxIndex;
  }

  // Returns the names of the archives.
  std::vector<std::filesystem::path> finish_archives() {
    finish_chain();
    return names_;
  }

 private:
  void start_archive() {
    names_.emplace_back(fmt::format("detached-node-{}-{}", node_id_, names_.size() + 1));
    writer_.emplace(directory_ / names_.back(), origin_, std::numeric_limits<std::uint64_t>::max());
    writer_->start_at_index(first_index_);
    writer_->append_entries(std::exchange(first_entry_, {}));
  }

  // Only a successor proves the index of a chain's first entry.
  void finish_chain() {
    if (!first_entry_.empty() && !recovered_.contains_entry(load_struct<EntryHeader>(first_entry_))) start_archive();
    if (writer_) writer_->sync_entries();
    writer_.reset();
  }

  std::filesystem::path directory_;
  ArchiveOrigin origin_;
  ReplicaId node_id_;
  const RecoveredEntrySet& recovered_;
  std::vector<std::filesystem::path> names_;
  std::optional<ArchiveWriter> writer_;
  // Of the current chain.
  std::vector<std::byte> first_entry_;  // Until it is written.
  Index first_index_ = 0;
  EntryId last_id_;
};

// Saves the entries of node `id` that may follow the root of `tree` after a hole, and cancels the part of result.tail
// that they prove to be replaced.
void save_detached_entries(RemoteLog& log, ReplicaId id, const EntryTree& tree, ArchiveWriter& writer,
                           SalvageResult& result) {
  const EntryId& root = writer.get_last_id();
  TailRank rank{.last_entry = {root.term, root.index}};
  for (Bytes tail = result.tail; const std::optional<Entry> entry = take_entry(tail);) rank.add_entry(entry->header);
  Index cancelled_index = kMaxIndex;
  const RecoveredEntrySet recovered(writer, result.tail);
  DetachedEntryWriter detached(writer.get_directory(), log.get_config(), id, recovered);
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

bool append_source_entries(const std::vector<std::filesystem::path>& source_directories, const Config& config,
                           ArchiveWriter& writer) {
  if (source_directories.empty()) return false;
  writer.sync_entries();
  const Index initial_index = writer.get_last_id().index;
  const ArchiveReader archive = open_sources(source_directories, config, writer);
  read_archived_entries(archive, writer.get_last_id(), [&](Bytes entries) { writer.append_entries(entries); });
  return writer.get_last_id().index > initial_index;
}

bool skip_to_published_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, ArchiveWriter& writer) {
  const auto append_snapshot = [&](Term /*term*/, const SnapshotInfo& info, SnapshotInput& content) {
    skip_to_snapshot(writer, info, content);
  };
  const EntryStreamOptions options{
      .first_index = writer.get_last_id().index + 1, .unavailable_timeout_ns = 0, .retention_timeout_ns = 0};
  return std::ranges::any_of(log_ends, [&](const LogEnd& log_end) {
    try {
      return log.open_stream(options, log_end.node_id).download_snapshot(append_snapshot).has_value();
    } catch (const ClusterUnavailable&) {
      return false;
    }
  });
}

bool skip_to_unconfirmed_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, const BackupOptions& options,
                                  ArchiveWriter& writer) {
  const Index first_index = writer.get_last_id().index + 1;
  return std::ranges::any_of(log_ends, [&](const LogEnd& log_end) {
    const auto append_snapshot = [&](SnapshotReader& content) {
      const std::string cause = fmt::format(
          "no node can read entry {}, and no majority has confirmed the results in the state of node {} at index {}",
          first_index, log_end.node_id, content.get_info().last_id.index);
      if (!options.allows_unconfirmed_state) {
        throw_error(
            "{}, so it may have diverged. Keep that node running. Run `flatlog recover` with a backup or archive that "
            "has that entry in --from, or accept that state with --allow-unconfirmed-state, and reconcile it",
            cause);
      }
      skip_to_snapshot(writer, content.get_info(), content);
      log_message(LogLevel::kWarning, "{}, from which the backup continues", cause);
    };
    try {
      return !log_end.is_damaged() && log.read_stored_snapshot(log_end.node_id, first_index, append_snapshot);
    } catch (const StreamFailure& failure) {
      log_message(LogLevel::kWarning, "{}", failure.what());
      return false;
    }
  });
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
