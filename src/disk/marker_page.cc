#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "disk/linux_disk.h"
#include "os/file_descriptor.h"
#include "os/private_directory.h"
#include "os/small_file.h"

namespace flatlog {
namespace {

class LinuxMarkerPage final : public MarkerPage {
 public:
  LinuxMarkerPage(const FileDescriptor& file, const std::string& path)
      : mapping_(mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)) {
    if (mapping_ == MAP_FAILED) throw_system_error("cannot map marker {}", path);
    madvise(mapping_, kSizeBytes, MADV_POPULATE_WRITE);
    mlock(mapping_, kSizeBytes);  // Prevents swapping, where RLIMIT_MEMLOCK allows it.
  }
  ~LinuxMarkerPage() override { munmap(mapping_, kSizeBytes); }
  LinuxMarkerPage(const LinuxMarkerPage&) = delete;
  LinuxMarkerPage& operator=(const LinuxMarkerPage&) = delete;

  MutableBytes get_bytes() override { return {static_cast<std::byte*>(mapping_), kSizeBytes}; }

 private:
  void* mapping_;
};

class MarkerPageCopy final : public MarkerPage {
 public:
  MutableBytes get_bytes() override { return bytes_; }

 private:
  alignas(std::uint64_t) std::array<std::byte, kSizeBytes> bytes_{};
};

// The directory is usually world-writable, so another user may have created the name first.
FileDescriptor open_private_file(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open() && errno == ELOOP) throw_error("marker {} is a symbolic link; remove it", path);
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) throw_system_error("cannot open marker {}", path);
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw_error(
        "marker {} (uid {}, mode {:o}, {} links) is not a regular file private to uid {}; remove it or change "
        "marker_directory",
        path, status.st_uid, status.st_mode & ACCESSPERMS, status.st_nlink, geteuid());
  }
  return file;
}

}  // namespace

std::filesystem::path get_marker_path(const std::filesystem::path& directory, ClusterId cluster_id,
                                      ReplicaId replica_id) {
  return directory / fmt::format("flatlog-{}-{}.marker", cluster_id, replica_id);
}

std::unique_ptr<MarkerPage> open_marker_page(const std::filesystem::path& directory, ClusterId cluster_id,
                                             ReplicaId replica_id) {
  create_private_directory(directory);
  if (!is_memory_filesystem(directory)) {
    throw_error("marker_directory={} is not on tmpfs, and a marker must not survive a reboot; use /dev/shm or /run",
                directory.native());
  }
  const std::string path = get_marker_path(directory, cluster_id, replica_id);
  const FileDescriptor file = open_private_file(path);
  if (const int error_number = posix_fallocate(file.get(), 0, MarkerPage::kSizeBytes); error_number != 0) {
    throw_error("cannot allocate marker {}: {}", path, describe_errno(error_number));
  }
  return std::make_unique<LinuxMarkerPage>(file, path);
}

std::unique_ptr<MarkerPage> copy_marker_page(const std::filesystem::path& directory, ClusterId cluster_id,
                                             ReplicaId replica_id) {
  auto page = std::make_unique<MarkerPageCopy>();
  read_file_prefix(get_marker_path(directory, cluster_id, replica_id), page->get_bytes());
  return page;
}

}  // namespace flatlog
