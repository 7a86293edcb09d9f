#include "disk/linux_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "disk/linux_file.h"
#include "disk/linux_write_queue.h"
#include "os/host_resources.h"
#include "os/private_directory.h"

namespace flatlog {
namespace {

class LinuxDisk final : public Disk {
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
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(path_, error)) {
      if (!entry.is_directory()) names.push_back(entry.path().filename());
    }
    if (error) throw_error("cannot list directory {}: {}", path_.native(), error.message());
    std::ranges::sort(names);
    return names;
  }

  [[nodiscard]] bool has_file(const std::string& name, const File& file) const override {
    struct stat named_status{};
    struct stat open_status{};
    return fstatat(directory_.get(), name.c_str(), &named_status, 0) == 0 &&
           fstat(dynamic_cast<const LinuxFile&>(file).get_descriptor(), &open_status) == 0 &&
           named_status.st_dev == open_status.st_dev && named_status.st_ino == open_status.st_ino;
  }

  std::unique_ptr<File> open_file(const std::string& name) override {
    std::string path = path_ / name;
    // tmpfs never waits, but only O_NONBLOCK tells io_uring so. Without it, each write needs a worker thread.
    const bool is_volatile = is_memory_filesystem(path_);
    const auto open_with_flags = [&](int flags) {
      flags |= O_CLOEXEC | (options_.is_read_only ? O_RDONLY : O_RDWR | O_CREAT);
      return FileDescriptor(openat(directory_.get(), name.c_str(), flags, S_IRUSR | S_IWUSR));
    };
    FileDescriptor descriptor = open_with_flags(O_DIRECT | (is_volatile ? O_NONBLOCK : 0));
    // ramfs, and tmpfs before Linux 6.6, refuse O_DIRECT. They have no device, so there is no cache to bypass.
    if (!descriptor.is_open() && errno == EINVAL && is_volatile) descriptor = open_with_flags(0);
    if (!descriptor.is_open()) {
      if (errno != EINVAL) throw_system_error("cannot open {}", path);
      throw_error("cannot open {}: its filesystem lacks O_DIRECT; use ext4 or XFS", path);
    }
    if (flock(descriptor.get(), LOCK_SH) != 0) throw_system_error("cannot lock {}", path);
    return std::make_unique<LinuxFile>(std::move(descriptor), std::move(path), options_.faults);
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    CHECK(!options_.is_read_only);
    if (renameat(directory_.get(), old_name.c_str(), directory_.get(), new_name.c_str()) != 0) {
      throw_system_error("cannot rename {} to {} in {}", old_name, new_name, path_.native());
    }
  }

  void sync_directory() override { sync_directory_entries(path_); }

  std::unique_ptr<WriteQueue> create_write_queue(std::size_t depth) override {
    return create_linux_write_queue(options_, depth);
  }

 private:
  // An io_uring write can outlive its process and the directory's lock, but keeps its file's lock.
  void wait_for_earlier_writes() const {
    for (const std::string& name : list_files()) {
      const FileDescriptor file(openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
      if (file.is_open() && flock(file.get(), LOCK_EX) != 0) throw_system_error("cannot lock {}", name);
    }
  }

  std::filesystem::path path_;
  LinuxDiskOptions options_;
  FileDescriptor directory_;  // Holds the lock.
};

}  // namespace

std::unique_ptr<Disk> open_linux_disk(const std::filesystem::path& path, const LinuxDiskOptions& options) {
  if (!options.is_read_only) {
    create_private_directory(path);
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
