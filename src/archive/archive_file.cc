#include "archive/archive_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <limits>
#include <system_error>
#include <utility>

#include "os/private_directory.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;
using FilePointer = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

constexpr const char* kTemporaryName = "incomplete.tmp";

FilePointer open_file(const fs::path& path, const char* mode) {
  FilePointer file(std::fopen(path.c_str(), mode), &std::fclose);
  if (!file) throw_system_error("cannot open {}", path.native());
  return file;
}

const char* get_extension(ArchiveFileType type) {
  if (type == ArchiveFileType::kUncommitted) return ".uncommitted";
  if (type == ArchiveFileType::kGap) return ".gap";
  if (type == ArchiveFileType::kPendingSnapshot) return ".pending";
  if (type == ArchiveFileType::kConflict) return ".conflict";
  return type == ArchiveFileType::kEntries ? ".entries" : ".snapshot";
}

// A file of entries is named by its first index, and a snapshot by its last one.
Index get_name_offset(ArchiveFileType type) { return type == ArchiveFileType::kSnapshot ? 0 : 1; }

std::string format_file_name(ArchiveFileType type, Index base_index) {
  return fmt::format("{:020}{}", base_index + get_name_offset(type), get_extension(type));
}

std::uint64_t compute_header_checksum(const ArchiveHeader& header) {
  return compute_checksum(view_bytes(header).first(offsetof(ArchiveHeader, header_checksum)));
}

// Changes at most one byte of `header` so that its checksum matches. Returns false if that is impossible.
bool repair_header(ArchiveHeader& header) {
  for (std::byte& byte : view_mutable_bytes(header)) {
    const std::byte stored_byte = byte;
    for (unsigned mask = 0; mask <= std::numeric_limits<std::uint8_t>::max(); ++mask) {
      byte = stored_byte ^ static_cast<std::byte>(mask);
      if (header.header_checksum == compute_header_checksum(header)) return true;
    }
    byte = stored_byte;
  }
  return false;
}

}  // namespace

ArchiveOrigin make_archive_origin(ClusterId cluster_id, std::string_view state_machine) {
  ArchiveOrigin origin{cluster_id};
  std::ranges::copy(state_machine.substr(0, origin.state_machine.size() - 1), origin.state_machine.begin());
  return origin;
}

std::vector<ArchiveFileName> list_archive_files(const fs::path& directory, ArchiveFileType type) {
  std::error_code error;
  const fs::directory_iterator iterator(directory, error);
  if (error) throw_error("cannot list {}: {}", directory.string(), error.message());
  std::vector<ArchiveFileName> names;
  for (const fs::directory_entry& entry : iterator) {
    const std::string name = entry.path().filename().string();
    Index index = 0;
    std::from_chars(name.data(), std::to_address(name.end()), index);
    const Index base_index = index - get_name_offset(type);
    if (index > 0 && name == format_file_name(type, base_index)) names.push_back({entry.path(), base_index});
  }
  std::ranges::sort(names, {}, &ArchiveFileName::base_index);
  return names;
}

Index read_backup_last_index(std::span<const ArchiveFileName> names) {
  for (const ArchiveFileName& name : names) {
    // A read that needs an unreadable file reports it.
    const FilePointer file(std::fopen(name.path.c_str(), "re"), &std::fclose);
    ArchiveHeader header;
    if (file && std::fread(&header, sizeof(header), 1, file.get()) == 1 && repair_header(header)) {
      return header.get_backup_last_index();
    }
  }
  return kUnknownBackupLastIndex;
}

FileDescriptor lock_directory(const fs::path& directory) {
  create_or_restrict_directory(directory);
  FileDescriptor descriptor = open_directory(directory);
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) throw_system_error("cannot lock {}", directory.native());
  throw_error("another process writes to {}; stop it, or use another directory", directory.native());
}

void remove_unpublished_file(const fs::path& directory) {
  std::error_code error;
  fs::remove(directory / kTemporaryName, error);
}

ArchiveFile::ArchiveFile(const ArchiveFileName& name, Access access)
    : path_(name.path), file_(open_file(path_, access == Access::kReadWrite ? "r+e" : "re")) {
  const bool is_complete = read_bytes(view_mutable_bytes(header_)) == sizeof(ArchiveHeader);
  position_ = 0;
  const bool is_intact = is_complete && (header_.header_checksum == compute_header_checksum(header_) ||
                                         (access == Access::kReadChain && repair_header(header_)));
  // Every version keeps magic, version and header_checksum at their offsets, so corruption never looks like a new one.
  if (is_intact && header_.magic == kArchiveMagic && header_.version > kArchiveVersionAfterGap) {
    throw_error("{} has archive format version {}, and this build reads up to version {}; upgrade flatlog",
                path_.string(), header_.version, kArchiveVersionAfterGap);
  }
  if (!is_intact && access == Access::kReadChain) {
    is_header_truncated_ = !is_complete;
    reconstruct_header(name.base_index);
  } else if (!is_intact || path_.filename() != format_file_name(header_.type, header_.base_id.index)) {
    throw_error("{} has a corrupt header or was renamed; replace it with an intact copy", path_.string());
  }
}

ArchiveFile::ArchiveFile(const fs::path& directory, const ArchiveHeader& header)
    : path_(directory / kTemporaryName), file_(open_file(path_, "w+e")), header_(header) {
  fs::permissions(path_, fs::perms::owner_read | fs::perms::owner_write);
  seek_to_position(0);
}

std::size_t ArchiveFile::read_bytes(MutableBytes bytes) {
  const std::size_t size_bytes = bytes.empty() ? 0 : std::fread(bytes.data(), 1, bytes.size(), file_.get());
  check_result(std::ferror(file_.get()) == 0, "read");
  position_ += size_bytes;
  return size_bytes;
}

void ArchiveFile::append_bytes(Bytes bytes) {
  check_result(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size(), "write");
  position_ += bytes.size();
}

void ArchiveFile::truncate_content(std::uint64_t size_bytes) {
  const auto file_size_bytes = static_cast<off_t>(sizeof(ArchiveHeader) + size_bytes);
  check_result(ftruncate(fileno(file_.get()), file_size_bytes) == 0, "truncate");
  seek_to_position(size_bytes);
}

void ArchiveFile::seek_to_position(std::uint64_t position) {
  check_result(std::fseek(file_.get(), static_cast<off_t>(sizeof(ArchiveHeader) + position), SEEK_SET) == 0, "seek in");
  position_ = position;
}

void ArchiveFile::sync_content() {
  check_result(std::fflush(file_.get()) == 0, "write");
  check_result(fdatasync(fileno(file_.get())) == 0, "sync");
  header_.synced_size_bytes = position_;
  write_header();
  check_result(fdatasync(fileno(file_.get())) == 0, "sync");
}

void ArchiveFile::publish_file() {
  sync_content();
  const fs::path final_path = path_.parent_path() / format_file_name(header_.type, header_.base_id.index);
  fs::rename(path_, final_path);
  path_ = final_path;
  sync_directory_entries(path_.parent_path());
}

void ArchiveFile::write_trailer() {
  const auto offset = static_cast<off_t>(sizeof(ArchiveHeader) + header_.synced_size_bytes);
  check_result(
      pwrite(fileno(file_.get()), &kArchiveTrailer, sizeof(kArchiveTrailer), offset) == sizeof(kArchiveTrailer),
      "write");
  check_result(fdatasync(fileno(file_.get())) == 0, "sync");
}

bool ArchiveFile::has_trailer_at(std::uint64_t position) const {
  std::uint64_t trailer = 0;
  const auto offset = static_cast<off_t>(sizeof(ArchiveHeader) + position);
  check_result(pread(fileno(file_.get()), &trailer, sizeof(trailer), offset) >= 0, "read");
  return trailer == kArchiveTrailer;
}

void ArchiveFile::save_backup_last_index(Index last_index) {
  header_.content_checksum = last_index;
  CHECK_EQ(header_.get_backup_last_index(), last_index);
  write_header();
  check_result(fdatasync(fileno(file_.get())) == 0, "sync");
}

void ArchiveFile::check_path() const {
  struct stat opened{};
  struct stat named{};
  check_result(fstat(fileno(file_.get()), &opened) == 0, "stat");
  if (stat(path_.c_str(), &named) == 0 && named.st_dev == opened.st_dev && named.st_ino == opened.st_ino &&
      std::cmp_greater_equal(opened.st_size, sizeof(ArchiveHeader) + header_.synced_size_bytes)) {
    return;
  }
  throw_error(
      "{} was deleted, moved, replaced or truncated while entries were appended to it; run the command again, which "
      "continues where the files end",
      path_.string());
}

void ArchiveFile::reconstruct_header(Index base_index) {
  EntryHeader first_header;
  read_bytes(view_mutable_bytes(first_header));
  seek_to_position(0);
  std::uint64_t size_bytes = is_header_truncated_ ? 0 : fs::file_size(path_) - sizeof(ArchiveHeader);
  if (size_bytes >= sizeof(kArchiveTrailer) && has_trailer_at(size_bytes - sizeof(kArchiveTrailer))) {
    size_bytes -= sizeof(kArchiveTrailer);
  }
  header_ = {.version = kArchiveVersionAfterGap,
             .type = ArchiveFileType::kEntries,
             .base_id = {.index = base_index},
             .synced_size_bytes = size_bytes,
             .content_checksum = compute_checksum(view_bytes(first_header))};
  is_header_reconstructed_ = true;
}

void ArchiveFile::write_header() {
  header_.header_checksum = compute_header_checksum(header_);
  check_result(pwrite(fileno(file_.get()), &header_, sizeof(header_), 0) == sizeof(header_), "write");
}

void ArchiveFile::check_result(bool has_succeeded, const char* operation) const {
  if (!has_succeeded) throw_system_error("cannot {} {}", operation, path_.native());
}

}  // namespace flatlog
