#include "os/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "os/private_directory.h"

namespace flatlog {
namespace {

// Returns false, with errno set, on failure.
bool inherit_owner(const FileDescriptor& file, const std::filesystem::path& path) {
  if (geteuid() != 0) return true;
  struct stat status{};
  return (stat(path.c_str(), &status) == 0 ||
          stat(std::filesystem::absolute(path).parent_path().c_str(), &status) == 0) &&
         (fchown(file.get(), status.st_uid, status.st_gid) == 0 ||
          errno == EINVAL);  // An owner outside the user namespace.
}

}  // namespace

bool read_file_prefix(const std::filesystem::path& path, MutableBytes buffer) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.is_open() && errno == ENOENT) return false;
  if (!file.is_open() || read(file.get(), buffer.data(), buffer.size()) < 0) {
    throw_system_error("cannot read {}", path.native());
  }
  return true;
}

void replace_file(const std::filesystem::path& path, Bytes content) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) throw_system_error("cannot create {}", path.native());
  errno = ENOSPC;  // The cause of a short write, which sets none.
  if (write(file.get(), content.data(), content.size()) != std::ssize(content) || !inherit_owner(file, path) ||
      fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    const std::string cause = describe_errno(errno);
    unlink(temporary_path.c_str());
    throw_error("cannot write {}: {}", path.native(), cause);
  }
  sync_directory_entries(std::filesystem::absolute(path).parent_path());
}

}  // namespace flatlog
