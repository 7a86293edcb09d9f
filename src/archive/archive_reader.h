// Verified reading of backups and archives. Damage, a gap or a mix of histories throws Error.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "archive/archive_file.h"
#include "flatlog/subscriber.h"

namespace flatlog {

// The files may lack entries above get_last_index(), and can be read up to it.
class IncompleteArchive : public Error {
 public:
  IncompleteArchive(Index last_index, const std::string& message) : Error(message), last_index_(last_index) {}

  [[nodiscard]] Index get_last_index() const { return last_index_; }

 private:
  Index last_index_;
};

// The files lack the next entry, although they have or record later ones.
class ArchiveGap : public IncompleteArchive {
 public:
  using IncompleteArchive::IncompleteArchive;
};

// No copy of the snapshot at get_last_index() + 1 is intact.
class CorruptSnapshot : public IncompleteArchive {
 public:
  using IncompleteArchive::IncompleteArchive;
};

// Reads the entries of one file, and verifies their chain.
class EntryFileReader {
 public:
  explicit EntryFileReader(ArchiveFile& file) : file_(file), last_id_(file.get_header().base_id) {}

  // Returns the next entry, valid until the next call, or nullopt at the end or at an interrupted write. Throws if
  // the next entry is damaged, and was synced or precedes an intact one.
  std::optional<Entry> read_entry();

  // Returns whether the last entry read, or the one before the file, may be `id`, which has the same index. After a
  // gap that entry is unknown, so read_entry then verifies that the first one follows `id`.
  bool match_last_id(const EntryId& id);

  // After read_entry has failed at or below the entry after `previous`, continues with the entry that follows it, and
  // returns 0. If there is none, continues at the end of the file, and returns the highest index that the file may have
  // held.
  Index skip_damage(const EntryId& previous);

  // After read_entry has failed, returns the last entry at or below `max_index` that its predecessor's header verifies.
  std::optional<EntryId> find_last_id_after_damage(Index max_index);

  // After read_entry has ended or failed, returns by content position each later header that has a possible index, and
  // whose payload is intact or that the previous header verifies. Other fields may be corrupt.
  std::map<std::uint64_t, EntryHeader> find_unverified_headers();

  // Appends the entries from `first_index` to `last_index` to `entries`. Those after damage may have a corrupt header.
  void scan_entries(Index first_index, Index last_index, std::vector<std::byte>& entries);

  [[nodiscard]] const EntryId& get_last_id() const { return last_id_; }
  // Returns `entry`, the last one read, in wire format.
  [[nodiscard]] Bytes get_entry_bytes(const Entry& entry) const {
    return Bytes(buffer_).first(get_entry_size(entry.payload.size()));
  }
  [[nodiscard]] std::uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  [[noreturn]] void throw_corruption() const;
  [[nodiscard]] bool starts_with_next_header(Bytes bytes) const;
  // Returns the entry at the start of `bytes` if it is intact and follows last_id_.
  [[nodiscard]] std::optional<Entry> decode_next_entry(Bytes bytes) const;
  // Extends size_bytes_ to the last intact entry after the damaged one.
  void include_unsynced_entries();
  // Returns the part of size_bytes_ after the last verified entry, which a truncated file lacks in part.
  [[nodiscard]] std::uint64_t count_unverified_bytes() const;
  std::vector<std::byte> read_unverified_bytes();

  ArchiveFile& file_;
  EntryId last_id_;
  std::uint64_t verified_bytes_ = 0;
  std::uint64_t size_bytes_ = file_.get_header().synced_size_bytes;  // Of the content in which damage is corruption.
  bool is_size_final_ = false;
  std::array<std::byte, kMaxEntryBytes> buffer_{};
};

struct ArchiveEnd {
  Index index = 0;
  std::optional<Nanoseconds> timestamp_ns = std::nullopt;  // Log time. Unknown if only a snapshot has the entry.
};

// The union of some backups and archives of one cluster.
class ArchiveReader {
 public:
  // Throws Error if a directory has no archive files. Without `origin`, some file must have an intact header.
  explicit ArchiveReader(std::span<const std::filesystem::path> directories,
                         const std::optional<ArchiveOrigin>& origin = std::nullopt);

  [[nodiscard]] ClusterId get_cluster_id() const { return origin_.cluster_id; }
  [[nodiscard]] std::string_view get_state_machine_name() const {
    return {origin_.state_machine.begin(), std::ranges::find(origin_.state_machine, '\0')};
  }
  [[nodiscard]] Index get_first_index() const { return entry_files_.front().name.base_index + 1; }

  // Of the .entries files, in ascending order.
  [[nodiscard]] std::vector<Index> get_base_indexes() const;
  // Returns the first index of the oldest .entries file that starts above `index`, or kMaxIndex.
  [[nodiscard]] Index find_entry_above(Index index) const;

  // Returns the index of the oldest snapshot above `index`, or kMaxIndex.
  [[nodiscard]] Index find_snapshot_above(Index index) const {
    const auto snapshot = std::ranges::upper_bound(snapshot_files_, index, {}, &ArchiveFileName::base_index);
    return snapshot == snapshot_files_.end() ? kMaxIndex : snapshot->base_index;
  }

  // Verifies the newest snapshot at or below `max_index`, and passes it to `load_content`. Returns its
  // last entry, or zeros if there is none. Throws CorruptSnapshot before that call.
  EntryId load_snapshot(Index max_index, const std::function<void(SnapshotInput&)>& load_content) const;
  // The same, with the file's header.
  EntryId read_snapshot(Index max_index,
                        const std::function<void(const ArchiveHeader&, SnapshotInput&)>& read_content) const;

  // Verifies the snapshots from `first_index` - 1 to `last_index`. If the files start with a backup, it must have one.
  void verify_snapshots(Index first_index, Index last_index) const;

  // Returns a directory that does not record where its files end, so that it may be an outdated or partial copy.
  [[nodiscard]] std::optional<std::filesystem::path> find_directory_without_end() const;
  // Returns the last entry that read_entries would visit, and reads only the newest files. Throws as read_entries does
  // if they show that later ones are missing.
  [[nodiscard]] ArchiveEnd read_end() const;

  // Throws if two directories have different entries at or below `last_index`, also where no read would compare them.
  void check_one_history(Index last_index) const;

  // Returns the last intact committed entry at or below `max_index` of each directory, or zeros.
  [[nodiscard]] std::vector<EntryId> find_last_ids(Index max_index) const;
  // Returns the entries from `first_index` to `last_index` of each .entries file, also from beyond damage, in wire
  // format. The caller must verify each against its predecessor.
  [[nodiscard]] std::vector<std::byte> scan_entries(Index first_index, Index last_index) const;
  [[nodiscard]] const std::vector<ArchiveFileName>& get_uncommitted_files() const { return uncommitted_files_; }

  // Calls `visit_entry` for the entries from `first_index` to `last_index`, or to the end if that is
  // kMaxIndex. They must follow `previous`, if given. Returns the last index visited, or first_index - 1.
  // The entries end with those of the .uncommitted file with the highest TailRank that continues the committed ones.
  Index read_entries(Index first_index, Index last_index, std::optional<EntryId> previous,
                     const std::function<void(const Entry&)>& visit_entry) const;

 private:
  friend class ArchiveCursor;

  struct EntryFile {
    ArchiveFileName name;
    Index max_last_index = kMaxIndex;  // The base index of the next file in its directory.
  };

  [[nodiscard]] ArchiveFile open_file(const ArchiveFileName& name,
                                      ArchiveFile::Access access = ArchiveFile::Access::kRead) const;
  // Returns the last intact entry at or below `max_index` in the file of `names` that would hold that index, or zeros.
  [[nodiscard]] EntryId find_last_id(std::span<const ArchiveFileName> names, Index max_index) const;
  // Whether the directory of `names` has an .uncommitted file, or its first file records a backup's end or follows its
  // snapshot.
  [[nodiscard]] bool is_backup(std::span<const ArchiveFileName> names) const;
  // Whether the directory of `names` starts with what an archiver wrote next after a file that ends at `end_index`: the
  // file of a rollover, or a gap.
  [[nodiscard]] bool continues_archive(std::span<const ArchiveFileName> names, Index end_index) const;
  // Returns a line for each archive that has entries above `end_index`, at which the incomplete `directory` ends.
  [[nodiscard]] std::string describe_longer_archives(const std::filesystem::path& directory, Index end_index) const;
  // Returns null if no file continues `committed_id`.
  [[nodiscard]] const ArchiveFileName* select_uncommitted_file(const EntryId& committed_id) const;

  // Throws if a backup has entries above `last_index`, at which the files end.
  void check_backups_are_complete(Index last_index) const;
  // Throws ArchiveGap if the last file of a directory had a successor or has an unknown size, and no archive continues
  // it. The entries of all files end at `last_index`, which may be below the end of the missing file.
  void check_newest_files_are_present(Index last_index) const;

  ArchiveOrigin origin_;
  // The highest index that a backup's .entries files must reach, and that backup.
  std::pair<Index, std::filesystem::path> required_end_;
  std::vector<EntryFile> entry_files_;                         // By base index.
  std::vector<std::vector<ArchiveFileName>> directory_files_;  // The same, for each directory.
  std::vector<ArchiveFileName> snapshot_files_;
  std::vector<ArchiveFileName> uncommitted_files_;
};

// Reads the entries of an ArchiveReader, which outlives it, one at a time.
class ArchiveCursor {
 public:
  // The entry at `first_index` must follow `previous`, if given. The checksum chain then replaces corrupt file headers.
  // If `previous` has no term, the caller compares the first entry with it.
  ArchiveCursor(const ArchiveReader& archive, Index first_index, std::optional<EntryId> previous)
      : archive_(archive),
        access_(previous ? ArchiveFile::Access::kReadChain : ArchiveFile::Access::kRead),
        next_index_(first_index),
        previous_(previous),
        highest_id_(previous.value_or(EntryId{})) {}
  ArchiveCursor(const ArchiveCursor&) = delete;
  ArchiveCursor& operator=(const ArchiveCursor&) = delete;

  // Returns the next entry, valid until the next call, or nullopt at the end of the files.
  std::optional<Entry> read_entry();
  // Returns `entry`, the last one read, in wire format.
  [[nodiscard]] Bytes get_entry_bytes(const Entry& entry) const;

  // Makes the cursor end after the last entry that is known to be committed.
  void ignore_uncommitted_files() { has_read_committed_files_ = true; }

 private:
  // Returns false if no further file can have the next entry.
  bool open_next_file();
  // Returns false if none continues the committed entries. Throws IncompleteArchive if a directory has lost entries
  // that may have replaced those of the file.
  bool open_uncommitted_file();
  // Starts another pass over the files if one has supplied an entry that was skipped as damage, after which the damaged
  // file may continue.
  bool rewind_after_damage();
  // Reads from the open file, and skips damage that the checksum chain proves to be below next_index_. With
  // kReadChain, it also leaves a file at a damaged next entry, which another one may have.
  std::optional<Entry> read_file_entry();
  // At a gap or at the end of the files, throws if skipped damage may have held the next entry.
  void check_skipped_damage() const;
  // Throws IncompleteArchive if a damaged or missing file may have held entries above highest_id_.
  void check_files_are_complete() const;

  const ArchiveReader& archive_;
  ArchiveFile::Access access_;
  Index next_index_;
  std::optional<EntryId> previous_;
  EntryId highest_id_;  // Of all entries read, those before first_index included.
  // The highest index that the skipped end of a damaged file may have held, and a description of the damage.
  std::pair<Index, std::string> damaged_end_;
  Index file_max_last_index_ = kMaxIndex;  // EntryFile::max_last_index of file_.
  std::size_t next_file_position_ = 0;
  Index rewind_index_ = 0;  // next_index_ at the last rewind.
  bool has_read_committed_files_ = false;
  std::optional<ArchiveFile> file_;
  std::optional<EntryFileReader> reader_;  // Of file_.
};

// Returns whether `directory` is what a backup leaves if it is killed before it has published a file.
bool is_empty_incomplete_backup(const std::filesystem::path& directory);

// Verifies one snapshot file, and passes it to `load_content`. Throws Error before that call if it is corrupt.
void load_snapshot_file(const ArchiveFileName& name, const std::function<void(SnapshotInput&)>& load_content);

}  // namespace flatlog
