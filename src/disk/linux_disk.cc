#include "disk/linux_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <ctime>

#include "base/logging.h"
#include "base/units.h"
#include "disk/directory_watcher.h"
#include "disk/linux_file.h"
#include "disk/linux_write_queue.h"
#include "os/directory_ancestors.h"
#include "os/host_resources.h"
#include "os/mount_table.h"
#include "os/private_directory.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxClockTickNs = 10 * kMillisecond;

// `operation` is LOCK_SH or LOCK_EX.
void lock_file(const FileDescriptor& file, int operation, const std::string& path) {
  if (flock(file.get(), operation | LOCK_NB) == 0) return;
  log_message(LogLevel::kInfo, "waiting for another process to unlock {}", path);
  if (TEMP_FAILURE_RETRY(flock(file.get(), operation)) != 0) throw_system_error("cannot lock {}", path);
}

// Returns null at the end, with errno 0, and after an error.
const dirent* read_directory_entry(DIR& stream) {
  errno = 0;
  return readdir(&stream);
}

// Whether a WriteQueue may have written to the file `name`.
bool is_log_file_name(std::string_view name) {
  constexpr std::string_view kPrefix = "segment-";
  return name == "metadata" ||
         (name.starts_with(kPrefix) && name.find_first_not_of("0123456789", kPrefix.size()) == std::string_view::npos);
}

// The root of a new filesystem belongs to root. A replica would otherwise fail only when its rebuild begins.
void check_directory_access(const std::filesystem::path& path) {
  const auto is_denied = [](const std::filesystem::path& directory, int mode) {
    return faccessat(AT_FDCWD, directory.c_str(), mode, AT_EACCESS) != 0 && errno == EACCES;
  };
  if (!is_denied(path, R_OK | W_OK | X_OK) &&
      (faccessat(AT_FDCWD, path.c_str(), F_OK, AT_EACCESS) == 0 || !is_denied(path.parent_path(), W_OK | X_OK)))
    return;
  throw_error(
      "user {0} lacks permission to write directory {1}; if it is on a new volume, run `mkdir -p {1}`, `chown -R {0} "
      "{1}` and "
      "`chmod 700 {1}` as root",
      geteuid(), path.native());
}

class LinuxDisk final : public Disk, public ExternalWriteDetector {
 public:
  LinuxDisk(std::filesystem::path path, LinuxDiskOptions options)
      : path_(std::move(path)), options_(std::move(options)), directory_(open_directory(path_)) {
    if (flock(directory_.get(), (options_.is_read_only ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) {
      if (!options_.is_read_only) wait_for_earlier_writes();
      return;
    }
    if (errno != EWOULDBLOCK) throw_system_error("cannot lock directory {}", path_.native());
    throw_error("directory {} is locked by another process; stop that process or use another directory",
                path_.native());
  }

  [[nodiscard]] std::string get_path() const override { return path_; }
  [[nodiscard]] std::size_t get_block_size_bytes() const override { return kDiskBufferAlignment; }

  [[nodiscard]] std::uint64_t get_free_bytes() const override {
    struct statfs status{};
    if (fstatfs(directory_.get(), &status) != 0) throw_system_error("cannot read the free space of {}", path_.native());
    return status.f_bavail * static_cast<std::uint64_t>(status.f_frsize);
  }

  [[nodiscard]] std::vector<std::string> list_files() const override {
    std::vector<std::string> names;
    const int descriptor = openat(directory_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(descriptor < 0 ? nullptr : fdopendir(descriptor), &closedir);
    while (const dirent* entry = stream ? read_directory_entry(*stream) : nullptr) {
      struct stat status{};
      const bool is_directory = fstatat(directory_.get(), entry->d_name, &status, 0) == 0 && S_ISDIR(status.st_mode);
      if (!is_directory) names.emplace_back(entry->d_name);
    }
    if (errno != 0) throw_system_error("cannot list directory {}", path_.native());
    std::ranges::sort(names);
    return names;
  }

  [[nodiscard]] bool has_directory() const override {
    const std::optional<InodeStatus> named = read_inode_status(AT_FDCWD, path_.c_str());
    if (!named) return errno == EACCES && ancestors_.is_path_unchanged();
    return named->id == read_inode_id(directory_);
  }

  [[nodiscard]] std::optional<std::uint64_t> find_file_size(const std::string& name, const File& file) const override {
    std::array<char, PATH_MAX> path;
    *fmt::format_to_n(path.data(), path.size() - 1, "{}/{}", path_.native(), name).out = '\0';
    std::optional<InodeStatus> named = read_inode_status(AT_FDCWD, path.data());
    if (!named && errno == EACCES && ancestors_.is_path_unchanged()) {
      named = read_inode_status(directory_.get(), name.c_str());
    }
    if (!named || named->id != dynamic_cast<const LinuxFile&>(file).get_inode_id()) return std::nullopt;
    return named->size_bytes;
  }

  [[nodiscard]] std::uint64_t get_directory_version() const override {
    struct stat status{};
    timespec now{};
    clock_gettime(CLOCK_REALTIME_COARSE, &now);
    const auto convert_to_ns = [](const timespec& time) { return (time.tv_sec * kSecond) + time.tv_nsec; };
    // A later change can get the same timestamp while that is recent. Some filesystems store only seconds.
    const bool is_settled =
        fstat(directory_.get(), &status) == 0 && std::abs(convert_to_ns(now) - convert_to_ns(status.st_ctim)) >
                                                     (status.st_ctim.tv_nsec == 0 ? kSecond : kMaxClockTickNs);
    return is_settled ? static_cast<std::uint64_t>(convert_to_ns(status.st_ctim)) : ++unsettled_version_;
  }

  std::unique_ptr<File> open_file(const std::string& name) override {
    std::string path = path_ / name;
    // tmpfs never waits, but only O_NONBLOCK tells io_uring so. Without it, each write needs a worker thread.
    const bool is_volatile = is_memory_filesystem(path_);
    const auto open_with_flags = [&](int flags) {
      if (options_.is_read_only) return FileDescriptor(openat(directory_.get(), name.c_str(), flags | O_CLOEXEC));
      return watcher_->open_own_file(directory_, name, flags | O_CLOEXEC | O_RDWR);
    };
    FileDescriptor descriptor = open_with_flags(O_DIRECT | (is_volatile ? O_NONBLOCK : 0));
    // ramfs, and tmpfs before Linux 6.6, refuse O_DIRECT. They have no device, so there is no cache to bypass.
    if (!descriptor.is_open() && errno == EINVAL && is_volatile) descriptor = open_with_flags(0);
    if (!descriptor.is_open()) {
      if (const int error_number = errno; error_number != EINVAL) {
        throw_modification_error(error_number, fmt::format("cannot open {}: {}", path, describe_errno(error_number)));
      }
      throw_error("cannot open {}: its filesystem lacks O_DIRECT; use ext4 or XFS", path);
    }
    lock_file(descriptor, LOCK_SH, path);
    return std::make_unique<LinuxFile>(std::move(descriptor), std::move(path), options_.faults);
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    CHECK(!options_.is_read_only);
    if (renameat(directory_.get(), old_name.c_str(), directory_.get(), new_name.c_str()) != 0) {
      throw_system_error("cannot rename {} to {} in {}", old_name, new_name, path_.native());
    }
  }

  void sync_directory() override {
    if (fsync(directory_.get()) != 0) throw_system_error("cannot sync directory {}", path_.native());
  }

  std::unique_ptr<WriteQueue> create_write_queue(std::size_t depth) override {
    return create_linux_write_queue(options_, depth);
  }

  void start_watching() override {
    if (watcher_) watcher_->start_watching();
  }
  [[nodiscard]] bool try_watch_names() override { return watcher_ && watcher_->try_watch_names(); }
  [[nodiscard]] std::optional<FileEvent> poll_file_event() override {
    return watcher_ ? watcher_->poll_file_event() : std::nullopt;
  }

 private:
  // An io_uring write can outlive its process and the directory's lock, but keeps its file's lock.
  void wait_for_earlier_writes() const {
    for (const std::string& name : list_files()) {
      if (!is_log_file_name(name)) continue;
      const FileDescriptor file(openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
      if (file.is_open()) lock_file(file, LOCK_EX, path_ / name);
    }
  }

  std::filesystem::path path_;
  LinuxDiskOptions options_;
  // Closing it takes up to 20 ms. A killed process releases its highest descriptors first, so this precedes the lock
  // and the sockets.
  std::unique_ptr<DirectoryWatcher> watcher_ =
      options_.is_read_only ? nullptr : std::make_unique<DirectoryWatcher>(path_);
  FileDescriptor directory_;  // Holds the lock.
  DirectoryAncestors ancestors_{path_, directory_};
  mutable std::atomic<std::uint64_t> unsettled_version_ = 0;  // Below any timestamp.
};

}  // namespace

std::unique_ptr<Disk> open_linux_disk(const std::filesystem::path& path, const LinuxDiskOptions& options) {
  if (!options.is_read_only) {
    check_volume_is_mounted(path);
    check_directory_access(path);
    create_or_restrict_directory(path);
    if (!options.allow_volatile_storage && is_volatile_storage(path)) {
      throw_error(
          "directory {} is on tmpfs, ramfs, or an overlay that is volatile or in memory, which loses its data at "
          "reboot; use a disk, or set allow_volatile_storage = true for tests",
          path.native());
    }
  }
  return std::make_unique<LinuxDisk>(path, options);
}

std::string describe_disk(const std::filesystem::path& path) {
  if (is_volatile_storage(path)) return "volatile storage, not durable";
  const std::filesystem::path device = find_block_device(path);
  if (device.empty()) return "unknown device, unknown write cache, unknown FUA support";
  const std::string cache_mode = read_first_line(device / "queue/write_cache");
  const bool has_fua = read_first_line(device / "queue/fua") == "1";
  return fmt::format("device {}, write cache \"{}\", FUA {}{}", device.filename().native(), cache_mode,
                     has_fua ? "supported" : "not supported",
                     cache_mode == "write back" && !has_fua ? " (each durable write needs a cache flush)" : "");
}

}  // namespace flatlog
