// The files of backups and archives: an ArchiveHeader, and then entries or a snapshot's content.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "flatlog/subscriber.h"
#include "os/file_descriptor.h"
#include "protocol/entry.h"

namespace flatlog {

inline constexpr std::uint64_t kArchiveMagic = 0x48435241474F4C46;  // "FLOGARCH"
// Follows the content of an .entries file that is not the newest. Readers before 0.3 take it for an interrupted write.
inline constexpr std::uint64_t kArchiveTrailer = 0x5458454E474F4C46;  // "FLOGNEXT"
inline constexpr std::uint32_t kArchiveVersion = 1;
// Of an entries file that follows a gap, whose base_id has only an index.
inline constexpr std::uint32_t kArchiveVersionAfterGap = 2;
// The last index of a backup that is still being written, or whose headers are unreadable. No entries reach it.
inline constexpr Index kUnknownBackupLastIndex = kMaxIndex;

// A backup's directory has this suffix, and a process id, until it is complete.
inline constexpr std::string_view kIncompleteBackupInfix = ".incomplete-";

enum class ArchiveFileType : std::uint32_t {
  kEntries = 1,
  kSnapshot = 2,
  // Entries that no node knew to be committed when a backup was made. They count only where they continue the last
  // committed entry of all files, because a later leader may have replaced them.
  kUncommitted = 3,
  // Has no content. The entries after base_id were skipped, which is reported until an operator deletes this file.
  kGap = 4,
  // Has no content. The archive still needs a snapshot at or above base_id, which has only an index.
  kPendingSnapshot = 5,
  // Has no content. The cluster's log did not continue base_id.
  kConflict = 6,
};

// The cluster that a file came from.
struct ArchiveOrigin {
  ClusterId cluster_id = 0;
  std::array<char, 64> state_machine{};  // Its name, cut to 63 bytes and padded with zeros.
};

ArchiveOrigin make_archive_origin(ClusterId cluster_id, std::string_view state_machine);

struct ArchiveHeader {
  std::uint64_t magic = kArchiveMagic;
  std::uint32_t version = kArchiveVersion;
  ArchiveFileType type{};
  ArchiveOrigin origin;
  EntryId base_id;  // The entry before the file's first one, or the snapshot's last one.
  // Of the content that was synced before this header was written. Damage within it is corruption;
  // beyond it, an interrupted write.
  std::uint64_t synced_size_bytes = 0;
  // Of a snapshot's content, or after a gap of the first entry's header. Other entries have their own, and their
  // files hold get_backup_last_index() here.
  std::uint64_t content_checksum = 0;
  std::uint64_t header_checksum = 0;  // Of the preceding bytes.

  // Returns the last index of the backup that the file belongs to. 0 in an archive, and before release 0.3.
  [[nodiscard]] Index get_backup_last_index() const {
    return type == ArchiveFileType::kEntries && version == kArchiveVersion ? content_checksum : 0;
  }
};
static_assert(sizeof(ArchiveHeader) == 136);

struct ArchiveFileName {
  std::filesystem::path path;
  Index base_index = 0;
};

// Returns the files of `type` in `directory`, by base index.
std::vector<ArchiveFileName> list_archive_files(const std::filesystem::path& directory, ArchiveFileType type);

// Returns ArchiveHeader::get_backup_last_index of the first of one directory's .entries files whose header has at most
// one corrupt byte, or kUnknownBackupLastIndex.
Index read_backup_last_index(std::span<const ArchiveFileName> names);

// Creates `directory` with mode 0700 if it is missing, and locks it until the result is destroyed.
// Throws Error if it is locked.
FileDescriptor lock_directory(const std::filesystem::path& directory);

// Deletes the file that ArchiveFile created in `directory` and did not publish, if there is one. Ignores errors.
void remove_unpublished_file(const std::filesystem::path& directory);

// All methods throw Error with the path and the cause.
class ArchiveFile {
 public:
  enum class Access : std::uint8_t {
    kRead,
    kReadWrite,
    // For a reader of an .entries file that verifies the checksum chain from a known entry. One corrupt byte of the
    // header is repaired. A header with more, or a truncated one, is reconstructed: it has no origin, its base_id has
    // only the index of the name, and all content counts as synced.
    kReadChain,
  };

  // Verifies the header, and is positioned at the content.
  ArchiveFile(const ArchiveFileName& name, Access access);
  // Creates a file that is not listed until publish_file.
  ArchiveFile(const std::filesystem::path& directory, const ArchiveHeader& header);

  [[nodiscard]] const ArchiveHeader& get_header() const { return header_; }
  [[nodiscard]] bool is_header_reconstructed() const { return is_header_reconstructed_; }
  [[nodiscard]] bool is_header_truncated() const { return is_header_truncated_; }
  [[nodiscard]] bool has_trailer() const { return has_trailer_at(header_.synced_size_bytes); }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_position() const { return position_; }  // In the content.

  // Returns the number of bytes read, which is short only at the end of the file.
  std::size_t read_bytes(MutableBytes bytes);
  void append_bytes(Bytes bytes);
  // Removes the content from `size_bytes` on, and appends there.
  void truncate_content(std::uint64_t size_bytes);
  // Continues at `position` of the content.
  void seek_to_position(std::uint64_t position);
  // Makes the content durable, and then records its size in the header.
  void sync_content();
  // Of a snapshot, before publish_file.
  void set_content_checksum(std::uint64_t checksum) { header_.content_checksum = checksum; }
  // Syncs the file, and gives it its final name.
  void publish_file();
  // Durably writes kArchiveTrailer after the synced content.
  void write_trailer();
  // Durably sets ArchiveHeader::get_backup_last_index.
  void save_backup_last_index(Index last_index);
  // Throws unless the path still names the open file, with its synced content. Writes to a deleted file succeed.
  void check_path() const;

 private:
  [[nodiscard]] bool has_trailer_at(std::uint64_t position) const;
  void reconstruct_header(Index base_index);
  void write_header();
  void check_result(bool has_succeeded, const char* operation) const;

  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  ArchiveHeader header_;
  std::uint64_t position_ = 0;
  bool is_header_reconstructed_ = false;
  bool is_header_truncated_ = false;
};

}  // namespace flatlog
