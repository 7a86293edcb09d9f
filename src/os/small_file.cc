#include "os/small_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/logging.h"
#include "os/private_directory.h"

namespace flatlog {
namespace {

void inherit_owner(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat status{};
  if (geteuid() != 0 || stat(path.c_str(), &status) != 0 || fchown(file.get(), status.st_uid, status.st_gid) == 0)
    return;
  log_message(LogLevel::kWarning, "cannot keep user {} as the owner of {}: {}", status.st_uid, path.native(),
              describe_errno(errno));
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

bool overwrite_file(const std::filesystem::path& path, Bytes content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW));
  struct stat status{};
  return file.is_open() && fstat(file.get(), &status) == 0 && status.st_size == std::ssize(content) &&
         write(file.get(), content.data(), content.size()) == std::ssize(content) && fsync(file.get()) == 0;
}

void replace_file(const std::filesystem::path& path, Bytes content, std::filesystem::perms mode) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) throw_system_error("cannot create {}", path.native());
  fchmod(file.get(), static_cast<mode_t>(mode));  // A filesystem without modes refuses it.
  inherit_owner(file, path);
  errno = ENOSPC;  // The cause of a short write, which sets none.
  if (write(file.get(), content.data(), content.size()) != std::ssize(content) || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const std::string cause = describe_errno(errno);
    unlink(temporary_path.c_str());
    throw_error("cannot write {}: {}", path.native(), cause);
  }
  sync_directory_entries(std::filesystem::absolute(path).parent_path());
}

}  // namespace flatlog
