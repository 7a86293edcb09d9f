#include "archive/archive_reader.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "base/units.h"
#include "protocol/entry_chain.h"
#include "protocol/tail_rank.h"
#include "session/checksum_output.h"

namespace flatlog {
namespace {

constexpr std::size_t kReadSizeBytes = 128 * kKibibyte;
// Every release starts a backup's next file with the first batch that it appends at or above this size. It is also the
// default of an archive.
constexpr std::uint64_t kFullFileSizeBytes = 256 * kMebibyte;
constexpr std::uint64_t kMaxBatchSizeBytes = 128 * kKibibyte;

class FileInput final : public SnapshotInput {
 public:
  explicit FileInput(ArchiveFile& file) : file_(file) {}

  void read_bytes(MutableBytes bytes) override {
    if (file_.read_bytes(bytes) != bytes.size()) throw_error("the snapshot {} ends early", file_.get_path().string());
  }

 private:
  ArchiveFile& file_;
};

void verify_snapshot(ArchiveFile file) {
  ChecksumOutput output;
  std::vector<std::byte> buffer(kMebibyte);
  while (const std::size_t size_bytes = file.read_bytes(buffer)) output.write_bytes(Bytes(buffer).first(size_bytes));
  if (output.get_checksum() != file.get_header().content_checksum) {
    throw_error("{} is corrupt; replace it with an intact copy, or move it away to use an older snapshot",
                file.get_path().string());
  }
}

// A repaired header counts as intact.
std::optional<ArchiveFileName> find_intact_header(const std::filesystem::path& directory) {
  for (const auto type : {ArchiveFileType::kEntries, ArchiveFileType::kSnapshot, ArchiveFileType::kUncommitted}) {
    for (const ArchiveFileName& name : list_archive_files(directory, type)) {
      try {
        if (!ArchiveFile(name, ArchiveFile::Access::kReadChain).is_header_reconstructed()) return name;
      } catch (const Error&) {
        continue;  // A read that needs this header reports it.
      }
    }
  }
  return std::nullopt;
}

// Whether truncation or corruption may have destroyed a trailer. An interrupted append of as few bytes also counts,
// because an entry starts with a checksum, which can have any value.
bool may_have_damaged_trailer(const std::filesystem::path& path, std::uint64_t synced_size_bytes) {
  const std::uint64_t end_offset = sizeof(ArchiveHeader) + synced_size_bytes;
  const std::uint64_t file_size_bytes = std::filesystem::file_size(path);
  return file_size_bytes != end_offset && file_size_bytes <= end_offset + sizeof(kArchiveTrailer);
}

// For files without trailers. An archive's file size is a multiple of 1 MiB, which the previous file shows.
bool is_last_file_full(std::span<const ArchiveFileName> names, std::uint64_t size_bytes) {
  const auto has_reached_limit = [](std::uint64_t content_bytes, std::uint64_t limit_bytes) {
    return limit_bytes > 0 && content_bytes >= limit_bytes && content_bytes < limit_bytes + kMaxBatchSizeBytes;
  };
  if (has_reached_limit(size_bytes, kFullFileSizeBytes)) return true;
  const std::uint64_t limit_bytes = size_bytes / kMebibyte * kMebibyte;
  if (!has_reached_limit(size_bytes, limit_bytes)) return false;
  if (may_have_damaged_trailer(names.back().path, size_bytes)) return true;
  if (names.size() < 2) return false;
  const ArchiveFile previous(names[names.size() - 2], ArchiveFile::Access::kReadChain);
  return !previous.has_trailer() && has_reached_limit(previous.get_header().synced_size_bytes, limit_bytes);
}

// Returns the last index before the newest recorded gap of `directory`, or 0.
Index find_last_gap_base_index(const std::filesystem::path& directory) {
  const std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kGap);
  return names.empty() ? 0 : names.back().base_index;
}

// Only the name identifies what a killed backup of version 0.2 has left.
bool has_incomplete_backup_name(const std::filesystem::path& directory) {
  const std::string extension = std::filesystem::canonical(directory).extension();
  return extension.starts_with(kIncompleteBackupInfix);
}

// Returns the last index before the .uncommitted file in the directory of `names`, or nullopt.
std::optional<Index> find_uncommitted_base_index(std::span<const ArchiveFileName> names) {
  const std::vector<ArchiveFileName> uncommitted =
      list_archive_files(names.front().path.parent_path(), ArchiveFileType::kUncommitted);
  return uncommitted.empty() ? std::nullopt : std::optional(uncommitted.back().base_index);
}

}  // namespace

std::optional<Entry> EntryFileReader::read_entry() {
  const MutableBytes buffer(buffer_);
  std::size_t size_bytes = file_.read_bytes(buffer.first(sizeof(EntryHeader)));
  if (size_bytes == sizeof(EntryHeader)) {
    const std::size_t entry_size_bytes = get_entry_size(load_struct<EntryHeader>(buffer).payload_size_bytes);
    size_bytes += file_.read_bytes(buffer.first(std::min(entry_size_bytes, buffer.size())).subspan(size_bytes));
  }
  if (const std::optional<Entry> entry = decode_next_entry(buffer.first(size_bytes))) {
    last_id_ = entry->get_id();
    verified_bytes_ += size_bytes;
    return entry;
  }
  if (!std::exchange(is_size_final_, true)) include_unsynced_entries();
  if (count_unverified_bytes() == 0) return std::nullopt;
  throw_corruption();
}

bool EntryFileReader::starts_with_next_header(Bytes bytes) const {
  if (bytes.size() < sizeof(EntryHeader)) return false;
  const auto header = load_struct<EntryHeader>(bytes);
  return is_index_only(last_id_) ? compute_checksum(view_bytes(header)) == file_.get_header().content_checksum
                                 : header.checksum == compute_entry_checksum(header, last_id_.checksum);
}

std::optional<Entry> EntryFileReader::decode_next_entry(Bytes bytes) const {
  const std::optional<Entry> entry = starts_with_next_header(bytes) ? take_entry(bytes) : std::nullopt;
  return entry && verify_successor(*entry, last_id_) ? entry : std::nullopt;
}

void EntryFileReader::include_unsynced_entries() {
  const std::vector<std::byte> content = read_unverified_bytes();
  // A running archiver may have completed the entry since it was read.
  if (decode_next_entry(content)) return;
  // Its payload may contain an encoded entry.
  const std::size_t first_offset =
      starts_with_next_header(content) ? get_entry_size(load_payload_size(content)) : sizeof(EntryHeader);
  for (std::size_t offset = first_offset; offset < content.size(); offset += sizeof(std::uint64_t)) {
    Bytes remaining = Bytes(content).subspan(offset);
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.payload_checksum != compute_payload_checksum(entry->payload)) continue;
    size_bytes_ = std::max(size_bytes_, verified_bytes_ + content.size() - remaining.size());
  }
}

std::uint64_t EntryFileReader::count_unverified_bytes() const {
  return size_bytes_ - std::min(verified_bytes_, size_bytes_);
}

std::vector<std::byte> EntryFileReader::read_unverified_bytes() {
  // As for read_entry, intact entries beyond synced_size_bytes count too.
  std::vector<std::byte> content;
  content.reserve(count_unverified_bytes() + kMebibyte);
  std::vector<std::byte> chunk(kReadSizeBytes);
  file_.seek_to_position(verified_bytes_);
  while (const std::size_t size_bytes = file_.read_bytes(chunk)) {
    content.insert(content.end(), chunk.data(), chunk.data() + size_bytes);
  }
  return content;
}

std::optional<EntryId> EntryFileReader::find_last_id_after_damage(Index max_index) {
  const std::vector<std::byte> content = read_unverified_bytes();
  std::optional<EntryId> id;
  for (std::size_t offset = 0; offset < content.size();) {
    Bytes remaining = Bytes(content).subspan(offset);
    const std::optional<Entry> previous = take_entry(remaining);
    const std::optional<Entry> entry = previous ? take_entry(remaining) : std::nullopt;
    if (!previous || !entry || !verify_entry(*entry, previous->get_id())) {
      offset += sizeof(std::uint64_t);
      continue;
    }
    if (entry->header.index > max_index) break;
    id = entry->get_id();
    offset += get_entry_size(previous->payload.size());
  }
  return id;
}

std::map<std::uint64_t, EntryHeader> EntryFileReader::find_unverified_headers() {
  const std::vector<std::byte> content = read_unverified_bytes();
  std::map<std::uint64_t, EntryHeader> headers;
  std::uint64_t checksum = last_id_.checksum;
  for (std::size_t offset = 0; offset < content.size();) {
    Bytes remaining = Bytes(content).subspan(offset);
    const std::optional<Entry> entry = take_entry(remaining);
    const Index max_index = last_id_.index + 1 + (offset / sizeof(EntryHeader));
    if (!entry || entry->header.index <= last_id_.index || entry->header.index > max_index ||
        (entry->header.checksum != compute_entry_checksum(entry->header, checksum) &&
         entry->header.payload_checksum != compute_payload_checksum(entry->payload))) {
      offset += sizeof(std::uint64_t);
      continue;
    }
    headers.emplace(verified_bytes_ + offset, entry->header);
    checksum = entry->header.checksum;
    offset += get_entry_size(entry->payload.size());
  }
  return headers;
}

void EntryFileReader::scan_entries(Index first_index, Index last_index, std::vector<std::byte>& entries) {
  try {
    while (last_id_.index < last_index) {
      const std::optional<Entry> entry = read_entry();
      if (!entry) return;
      if (last_id_.index >= first_index) std::ranges::copy(get_entry_bytes(*entry), std::back_inserter(entries));
    }
  } catch (const Error&) {
    const std::vector<std::byte> content = read_unverified_bytes();
    for (std::size_t offset = 0; offset < content.size(); offset += sizeof(std::uint64_t)) {
      Bytes remaining = Bytes(content).subspan(offset);
      const std::optional<Entry> entry = take_entry(remaining);
      if (!entry || entry->header.index < first_index || entry->header.index > last_index) continue;
      if (!verify_successor(*entry, {.index = entry->header.index - 1})) continue;
      entries.insert(entries.end(), &content[offset], remaining.data());
    }
  }
}

Index EntryFileReader::skip_damage(const EntryId& previous) {
  const std::uint64_t unread_bytes = count_unverified_bytes();
  const std::vector<std::byte> file_content = read_unverified_bytes();
  const Bytes content = Bytes(file_content).first(std::min(unread_bytes, file_content.size()));
  const auto skip_bytes = [&](std::uint64_t size_bytes) {
    last_id_ = previous;
    verified_bytes_ += size_bytes;
    file_.seek_to_position(verified_bytes_);
  };
  Index max_index = last_id_.index + (unread_bytes / sizeof(EntryHeader));
  bool ends_with_entry = false;
  // Of the last entry that was found.
  std::uint64_t checksum = last_id_.checksum;
  std::size_t end_offset = 0;
  for (std::size_t offset = 0; offset + sizeof(EntryHeader) <= content.size();
       offset = std::max(offset + sizeof(std::uint64_t), end_offset)) {
    Bytes remaining = Bytes(content).subspan(offset);
    const auto header = load_struct<EntryHeader>(remaining);
    const std::optional<Entry> entry = take_entry(remaining);
    if (entry && verify_entry(*entry, previous)) {
      skip_bytes(offset);
      return 0;
    }
    const bool has_intact_header = offset == end_offset && header.checksum == compute_entry_checksum(header, checksum);
    if (!has_intact_header && (!entry || header.payload_checksum != compute_payload_checksum(entry->payload))) continue;
    checksum = header.checksum;
    ends_with_entry = entry && remaining.empty();
    end_offset = std::min(offset + get_entry_size(header.payload_size_bytes), unread_bytes);
    if (has_intact_header) {
      max_index = std::min(max_index, header.index + ((unread_bytes - end_offset) / sizeof(EntryHeader)));
    }
  }
  skip_bytes(unread_bytes);
  // A reconstructed header has only the present size, so a partial entry may be the remainder of any number.
  return file_.is_header_reconstructed() && !ends_with_entry ? kMaxIndex : max_index;
}

void EntryFileReader::throw_corruption() const {
  // An .uncommitted file is used only as a whole.
  const bool is_committed = file_.get_header().type == ArchiveFileType::kEntries;
  throw_error("{} is corrupt or truncated at entry {}; replace it with an intact copy{}", file_.get_path().string(),
              last_id_.index + 1, is_committed ? fmt::format(", or stop at index {}", last_id_.index) : "");
}

bool EntryFileReader::match_last_id(const EntryId& id) {
  if (is_index_only(last_id_)) last_id_ = id;
  return last_id_ == id;
}

ArchiveReader::ArchiveReader(std::span<const std::filesystem::path> directories,
                             const std::optional<ArchiveOrigin>& origin)
    : origin_(origin.value_or(ArchiveOrigin{})) {
  if (directories.empty()) throw_error("no backup or archive directory was given");
  bool has_origin = origin.has_value();
  for (const std::filesystem::path& directory : directories) {
    const std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kEntries);
    if (names.empty()) throw_error("{} has no .entries file; name a backup or archive directory", directory.string());
    Index backup_last_index = read_backup_last_index(names);
    if (backup_last_index == 0 && has_incomplete_backup_name(directory)) backup_last_index = kUnknownBackupLastIndex;
    if (const std::optional<ArchiveFileName> name = find_intact_header(directory)) {
      if (!std::exchange(has_origin, true))
        origin_ = ArchiveFile(*name, ArchiveFile::Access::kReadChain).get_header().origin;
      std::ignore = open_file(*name, ArchiveFile::Access::kReadChain);  // Refuses a directory of another cluster.
    }
    directory_files_.push_back(names);
    for (std::size_t index = 0; index < names.size(); ++index) {
      entry_files_.push_back({names[index], index + 1 < names.size() ? names[index + 1].base_index : kMaxIndex});
    }
    std::ranges::copy(list_archive_files(directory, ArchiveFileType::kSnapshot), std::back_inserter(snapshot_files_));
    const std::vector<ArchiveFileName> uncommitted = list_archive_files(directory, ArchiveFileType::kUncommitted);
    std::ranges::copy(uncommitted, std::back_inserter(uncommitted_files_));
    // Another directory's committed entries may replace the uncommitted ones, so their file only has to exist.
    required_end_ =
        std::max(required_end_, {uncommitted.empty() ? backup_last_index : uncommitted.back().base_index, directory});
  }
  // Nothing else identifies the cluster, so this reports the corrupt header.
  if (!has_origin) origin_ = ArchiveFile(entry_files_.front().name, ArchiveFile::Access::kRead).get_header().origin;
  std::ranges::stable_sort(entry_files_, {}, [](const EntryFile& file) { return file.name.base_index; });
  std::ranges::stable_sort(snapshot_files_, {}, &ArchiveFileName::base_index);
}

ArchiveFile ArchiveReader::open_file(const ArchiveFileName& name, ArchiveFile::Access access) const {
  ArchiveFile file(name, access);
  if (!file.is_header_reconstructed() && file.get_header().origin.cluster_id != origin_.cluster_id) {
    throw_error("{} belongs to cluster {:016x}, and the other files to {:016x}; use the files of one cluster",
                name.path.string(), file.get_header().origin.cluster_id, origin_.cluster_id);
  }
  return file;
}

std::vector<Index> ArchiveReader::get_base_indexes() const {
  std::vector<Index> indexes(entry_files_.size());
  std::ranges::transform(entry_files_, indexes.begin(), [](const EntryFile& file) { return file.name.base_index; });
  return indexes;
}

Index ArchiveReader::find_entry_above(Index index) const {
  const std::vector<Index> indexes = get_base_indexes();
  const auto base_index = std::ranges::lower_bound(indexes, index);
  return base_index == indexes.end() ? kMaxIndex : *base_index + 1;
}

bool is_empty_incomplete_backup(const std::filesystem::path& directory) {
  return list_archive_files(directory, ArchiveFileType::kEntries).empty() &&
         list_archive_files(directory, ArchiveFileType::kSnapshot).empty() && has_incomplete_backup_name(directory);
}

void load_snapshot_file(const ArchiveFileName& name, const std::function<void(SnapshotInput&)>& load_content) {
  verify_snapshot(ArchiveFile(name, ArchiveFile::Access::kRead));
  ArchiveFile file(name, ArchiveFile::Access::kRead);
  FileInput input(file);
  load_content(input);
}

EntryId ArchiveReader::load_snapshot(Index max_index, const std::function<void(SnapshotInput&)>& load_content) const {
  return read_snapshot(max_index, [&](const ArchiveHeader& /*header*/, SnapshotInput& input) { load_content(input); });
}

EntryId ArchiveReader::read_snapshot(
    Index max_index, const std::function<void(const ArchiveHeader&, SnapshotInput&)>& read_content) const {
  const auto end = std::ranges::upper_bound(snapshot_files_, max_index, {}, &ArchiveFileName::base_index);
  if (end == snapshot_files_.begin()) return {};
  auto name = std::prev(end);
  for (;; --name) {
    try {
      verify_snapshot(open_file(*name));
      break;
    } catch (const Error& error) {
      const bool has_copy = name != snapshot_files_.begin() && std::prev(name)->base_index == name->base_index;
      if (!has_copy) throw CorruptSnapshot(name->base_index - 1, error.what());
      log_message(LogLevel::kWarning, "{}", error.what());
    }
  }
  ArchiveFile file = open_file(*name);
  FileInput input(file);
  read_content(file.get_header(), input);
  return file.get_header().base_id;
}

void ArchiveReader::verify_snapshots(Index first_index, Index last_index) const {
  for (const ArchiveFileName& name : snapshot_files_) {
    if (name.base_index + 1 >= first_index && name.base_index <= last_index) verify_snapshot(open_file(name));
  }
  const ArchiveFileName& first = entry_files_.front().name;
  const Index snapshot_index = snapshot_files_.empty() ? 0 : snapshot_files_.back().base_index;
  if (snapshot_index >= first.base_index || open_file(first).get_header().get_backup_last_index() == 0) return;
  throw_error("the backup {} is incomplete: it lacks the snapshot or the entries before {}; copy all its files",
              first.path.parent_path().string(), first.path.filename().string());
}

EntryId ArchiveReader::find_last_id(std::span<const ArchiveFileName> names, Index max_index) const {
  const auto end = std::ranges::upper_bound(names, max_index, {}, &ArchiveFileName::base_index);
  EntryId id;
  if (end == names.begin()) return id;
  try {
    ArchiveFile file = open_file(*std::prev(end), ArchiveFile::Access::kReadChain);
    EntryFileReader reader(file);
    if (!is_index_only(reader.get_last_id())) id = reader.get_last_id();
    try {
      while (reader.get_last_id().index < max_index && reader.read_entry()) id = reader.get_last_id();
    } catch (const Error&) {
      id = reader.find_last_id_after_damage(max_index).value_or(id);
    }
  } catch (const Error&) {
    return id;  // A read that needs the damaged file reports it.
  }
  return id;
}

std::vector<EntryId> ArchiveReader::find_last_ids(Index max_index) const {
  std::vector<EntryId> ids(directory_files_.size());
  std::ranges::transform(directory_files_, ids.begin(),
                         [&](const auto& names) { return find_last_id(names, max_index); });
  return ids;
}

std::vector<std::byte> ArchiveReader::scan_entries(Index first_index, Index last_index) const {
  std::vector<std::byte> entries;
  for (const auto& [name, max_last_index] : entry_files_) {
    if (max_last_index < first_index || name.base_index >= last_index) continue;
    try {
      ArchiveFile file = open_file(name, ArchiveFile::Access::kReadChain);
      EntryFileReader(file).scan_entries(first_index, last_index, entries);
    } catch (const Error&) {
      continue;  // A read that needs the unreadable file reports it.
    }
  }
  return entries;
}

void ArchiveReader::check_one_history(Index last_index) const {
  for (std::size_t position = 1; position < directory_files_.size(); ++position) {
    const std::vector<ArchiveFileName>& other_names = directory_files_[position];
    for (const std::vector<ArchiveFileName>& names : std::span(directory_files_).first(position)) {
      // The last index that is intact in both decides, since its checksum covers all earlier entries.
      EntryId id = find_last_id(names, last_index);
      EntryId other_id = find_last_id(other_names, id.index);
      while (other_id.index != id.index) {
        id = find_last_id(names, other_id.index);
        if (id.index != other_id.index) other_id = find_last_id(other_names, id.index);
      }
      if (other_id == id) continue;
      throw_error("entry {} in {} differs from that in {}; use the files of one history", id.index,
                  names.front().path.parent_path().string(), other_names.front().path.parent_path().string());
    }
  }
}

std::optional<std::filesystem::path> ArchiveReader::find_directory_without_end() const {
  for (const std::vector<ArchiveFileName>& names : directory_files_) {
    // An .uncommitted file is the last one that a backup gets. An archiver may have continued the backup.
    const Index end_index = std::max(read_backup_last_index(names), find_uncommitted_base_index(names).value_or(0));
    if (end_index == 0 || find_last_id(names, kMaxIndex).index > end_index) return names.front().path.parent_path();
  }
  return std::nullopt;
}

ArchiveEnd ArchiveReader::read_end() const {
  const EntryId id = std::ranges::max(find_last_ids(kMaxIndex), {}, &EntryId::index);
  ArchiveEnd end{id.index};
  const std::vector<std::byte> copies = scan_entries(id.index, id.index);
  for (Bytes entries = copies; const std::optional<Entry> entry = take_entry(entries);) {
    if (entry->get_id() == id) end.timestamp_ns = entry->header.timestamp_ns;
  }
  read_entries(id.index + 1, kMaxIndex, id,
               [&](const Entry& entry) { end = {entry.header.index, entry.header.timestamp_ns}; });
  return end;
}

void ArchiveReader::check_backups_are_complete(Index last_index) const {
  const auto& [required_index, directory] = required_end_;
  if (last_index >= required_index) return;
  if (required_index == kUnknownBackupLastIndex) {
    throw ArchiveGap(last_index,
                     fmt::format("the last index of {} is unknown, because its backup was interrupted or each .entries "
                                 "file has a corrupt header; use a complete copy, or stop at index {}",
                                 directory.string(), last_index));
  }
  throw ArchiveGap(
      last_index,
      fmt::format("the backup {} is incomplete: entries {} to {} are missing; copy all its files, or stop at index {}",
                  directory.string(), last_index + 1, required_index, last_index));
}

void ArchiveReader::check_newest_files_are_present(Index last_index) const {
  for (const std::vector<ArchiveFileName>& names : directory_files_) {
    const ArchiveFile file = open_file(names.back(), ArchiveFile::Access::kReadChain);
    const Index backup_last_index = file.get_header().get_backup_last_index();
    const bool has_trailer = file.has_trailer();
    const bool is_full =
        has_trailer || (backup_last_index == 0 && is_last_file_full(names, file.get_header().synced_size_bytes));
    const Index gap_base_index = find_last_gap_base_index(names.back().path.parent_path());
    // Without its header, a file may have been truncated at an entry boundary.
    const bool may_continue = is_full || (file.is_header_reconstructed() && read_backup_last_index(names) == 0);
    if (!may_continue && gap_base_index < std::max<Index>(names.back().base_index, 1)) continue;
    const Index end_index = find_last_id(names, kMaxIndex).index;
    const bool is_final = has_trailer || (gap_base_index > 0 && gap_base_index >= end_index);
    if (!is_final && (!may_continue || find_uncommitted_base_index(names) == end_index)) continue;
    if (backup_last_index > end_index) continue;  // check_backups_are_complete knows what is missing.
    // A running archiver may have started the next file since the directory was listed.
    const std::vector<ArchiveFileName> current_names =
        list_archive_files(names.back().path.parent_path(), ArchiveFileType::kEntries);
    if (!current_names.empty() && current_names.back().base_index > names.back().base_index) continue;
    // The final files of an archive may be stored apart from its newest one.
    const auto has_successor = [&](const std::vector<ArchiveFileName>& other_names) {
      return other_names.front().base_index > names.back().base_index && continues_archive(other_names, end_index);
    };
    if (std::ranges::any_of(directory_files_, has_successor)) continue;
    const std::filesystem::path& path = names.back().path;
    const char* evidence = is_final  ? "is full or precedes a gap, so its directory lacks"
                           : is_full ? "is full, so its directory probably lacks"
                                     : "has a corrupt header, so its directory may lack";
    const std::string message =
        fmt::format("{} {} the entries from index {}; copy all files, or stop at index {} with --to", path.string(),
                    evidence, end_index + 1, last_index);
    throw ArchiveGap(last_index, message + describe_longer_archives(path.parent_path(), end_index));
  }
}

std::string ArchiveReader::describe_longer_archives(const std::filesystem::path& directory, Index end_index) const {
  std::string message;
  for (const std::vector<ArchiveFileName>& other_names : directory_files_) {
    if (is_backup(other_names) || find_last_id(other_names, kMaxIndex).index <= end_index) continue;
    message += fmt::format(
        "\n{} has later entries, but may be another archive that stopped earlier; if it is the same archive, omit {} "
        "or merge the two directories",
        other_names.front().path.parent_path().string(), directory.string());
  }
  return message;
}

bool ArchiveReader::continues_archive(std::span<const ArchiveFileName> names, Index end_index) const {
  const ArchiveFileName& first = names.front();
  // Two archivers can write identical files, so an overlap does not identify an archive.
  if (first.base_index < end_index || is_backup(names)) return false;
  if (first.base_index == end_index) {
    return !is_index_only(open_file(first, ArchiveFile::Access::kReadChain).get_header().base_id);
  }
  // Each archive that starts on a wrapped log has a gap after index 0.
  return end_index > 0 && std::ranges::count(list_archive_files(first.path.parent_path(), ArchiveFileType::kGap),
                                             end_index, &ArchiveFileName::base_index) > 0;
}

bool ArchiveReader::is_backup(std::span<const ArchiveFileName> names) const {
  const ArchiveHeader header = open_file(names.front(), ArchiveFile::Access::kReadChain).get_header();
  const auto precedes_entries = [&](const ArchiveFileName& snapshot) {
    return snapshot.base_index == header.base_id.index &&
           snapshot.path.parent_path() == names.front().path.parent_path();
  };
  return read_backup_last_index(names) != 0 || find_uncommitted_base_index(names).has_value() ||
         (!is_index_only(header.base_id) && std::ranges::any_of(snapshot_files_, precedes_entries));
}

const ArchiveFileName* ArchiveReader::select_uncommitted_file(const EntryId& committed_id) const {
  const ArchiveFileName* best_name = nullptr;
  TailRank best_rank;
  for (const ArchiveFileName& name : uncommitted_files_) {
    ArchiveFile file = open_file(name);
    if (name.base_index + (file.get_header().synced_size_bytes / sizeof(EntryHeader)) <= committed_id.index) continue;
    EntryFileReader reader(file);
    bool has_committed_id = reader.get_last_id() == committed_id;
    TailRank rank;
    while (const std::optional<Entry> entry = reader.read_entry()) {
      if (has_committed_id) rank.add_entry(entry->header);
      has_committed_id |= reader.get_last_id() == committed_id;
    }
    if (rank <= best_rank) continue;
    best_name = &name;
    best_rank = rank;
  }
  return best_name;
}

Index ArchiveReader::read_entries(Index first_index, Index last_index, std::optional<EntryId> previous,
                                  const std::function<void(const Entry&)>& visit_entry) const {
  check_one_history(last_index);
  Index next_index = first_index;
  for (ArchiveCursor cursor(*this, first_index, previous); next_index <= last_index; ++next_index) {
    const std::optional<Entry> entry = cursor.read_entry();
    if (!entry) break;
    visit_entry(*entry);
  }
  if (last_index != kMaxIndex && next_index <= last_index) {
    throw_error("index {} was requested, but the files end before index {}", last_index, next_index);
  }
  return next_index - 1;
}

std::optional<Entry> ArchiveCursor::read_entry() {
  while (reader_ || open_next_file()) {
    if (previous_ && !is_index_only(*previous_) && previous_->index == reader_->get_last_id().index &&
        !reader_->match_last_id(*previous_)) {
      throw_error("entry {} in {} differs from that in the other files; use the files of one history", previous_->index,
                  file_->get_path().string());
    }
    if (reader_->get_last_id().index > highest_id_.index) highest_id_ = reader_->get_last_id();
    const std::optional<Entry> entry = read_file_entry();
    if (!entry) {
      reader_.reset();
    } else if (entry->header.index == next_index_) {
      previous_ = entry->get_id();
      ++next_index_;
      return entry;
    }
  }
  check_files_are_complete();
  if (highest_id_.index + 1 < next_index_) {
    throw_error("index {} was requested, but the files end before index {}", next_index_, highest_id_.index + 1);
  }
  return std::nullopt;
}

std::optional<Entry> ArchiveCursor::read_file_entry() {
  CHECK(reader_.has_value() && file_.has_value());
  try {
    return reader_->read_entry();
  } catch (const Error&) {
    if (!previous_ || (access_ != ArchiveFile::Access::kReadChain && reader_->get_last_id().index >= previous_->index))
      throw;
    const Index max_index = std::min(reader_->skip_damage(*previous_), file_max_last_index_);
    damaged_end_ = std::max(damaged_end_, {max_index, file_->get_path().string() + " is corrupt or truncated"});
    return reader_->read_entry();
  }
}

Bytes ArchiveCursor::get_entry_bytes(const Entry& entry) const {
  CHECK(reader_.has_value());
  return reader_->get_entry_bytes(entry);
}

void ArchiveCursor::check_skipped_damage() const {
  if (damaged_end_.first < next_index_) return;
  throw IncompleteArchive(
      next_index_ - 1,
      fmt::format("{}, and may have held entry {}; replace it with an intact copy, or stop at index {}",
                  damaged_end_.second, next_index_, next_index_ - 1));
}

void ArchiveCursor::check_files_are_complete() const {
  check_skipped_damage();
  archive_.check_backups_are_complete(highest_id_.index);
  archive_.check_newest_files_are_present(highest_id_.index);
}

bool ArchiveCursor::rewind_after_damage() {
  if (damaged_end_.first < next_index_ || std::exchange(rewind_index_, next_index_) == next_index_) return false;
  damaged_end_ = {};
  next_file_position_ = 0;
  return true;
}

bool ArchiveCursor::open_next_file() {
  while (next_file_position_ < archive_.entry_files_.size() || rewind_after_damage()) {
    const auto& [name, max_last_index] = archive_.entry_files_[next_file_position_++];
    if (max_last_index < next_index_) continue;
    if (name.base_index >= next_index_) {
      if (rewind_after_damage()) continue;
      check_skipped_damage();
      throw ArchiveGap(
          next_index_ - 1,
          fmt::format("entries {} to {} are missing before {}; add the backup or archive that has them, or choose "
                      "indexes on one side of the gap",
                      next_index_, name.base_index, name.path.string()));
    }
    if (file_.emplace(archive_.open_file(name, access_)).is_header_truncated()) {
      damaged_end_ =
          std::max(damaged_end_, {max_last_index, name.path.string() + " has a corrupt header and no content"});
      continue;
    }
    reader_.emplace(*file_);
    file_max_last_index_ = max_last_index;
    return true;
  }
  return !std::exchange(has_read_committed_files_, true) && open_uncommitted_file();
}

bool ArchiveCursor::open_uncommitted_file() {
  const Index commit_index = highest_id_.index;
  const ArchiveFileName* name = nullptr;
  try {
    name = archive_.select_uncommitted_file(highest_id_);
  } catch (const Error& error) {
    throw IncompleteArchive(commit_index, fmt::format("{}, or stop at index {}", error.what(), commit_index));
  }
  if (name == nullptr) return false;
  try {
    check_files_are_complete();
  } catch (const IncompleteArchive& error) {
    throw IncompleteArchive(
        error.get_last_index(),
        fmt::format("{}\n{} has uncommitted entries from index {}, which the lost ones may have replaced", error.what(),
                    name->path.parent_path().string(), commit_index + 1));
  }
  reader_.emplace(file_.emplace(archive_.open_file(*name)));
  return true;
}

}  // namespace flatlog
