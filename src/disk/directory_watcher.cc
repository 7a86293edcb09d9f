#include "disk/directory_watcher.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <climits>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/logging.h"
#include "os/inode_status.h"

namespace flatlog {
namespace {

using enum FileEvent::Type;

constexpr std::size_t kMaxEventBytes = 2 * sizeof(inotify_event) + NAME_MAX + 1;  // With padding.
constexpr std::uint32_t kWriteMask = IN_MODIFY | IN_CLOSE_WRITE | IN_EXCL_UNLINK;
constexpr std::uint32_t kNameMask = IN_DELETE | IN_MOVED_FROM | IN_MOVED_TO;
// A leftover link keeps the prefix of its file's name, so every version takes it for one of its own files.
constexpr const char* kLinkSuffix = ".open";

std::string_view read_name(Bytes bytes) {
  const auto* text = reinterpret_cast<const char*>(bytes.data());
  return {text, strnlen(text, bytes.size())};
}

// Returns a closed descriptor after any error.
FileDescriptor open_through_link(const FileDescriptor& directory, const std::string& name, int flags) {
  const std::string link_name = name + kLinkSuffix;
  unlinkat(directory.get(), link_name.c_str(), 0);  // A killed process may have left it.
  if (linkat(directory.get(), name.c_str(), directory.get(), link_name.c_str(), 0) != 0) return {};
  // FUSE may give each name an inode of its own.
  const bool is_same_inode = read_inode_status(directory.get(), link_name.c_str()).value_or(InodeStatus{}).id ==
                             read_inode_status(directory.get(), name.c_str()).value_or(InodeStatus{}).id;
  FileDescriptor file(is_same_inode ? openat(directory.get(), link_name.c_str(), flags) : -1);
  unlinkat(directory.get(), link_name.c_str(), 0);
  return file;
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

FileDescriptor DirectoryWatcher::open_own_file(const FileDescriptor& directory, const std::string& name, int flags) {
  // The close of a read-only descriptor causes no event.
  const int probe_flags = (flags & ~O_ACCMODE) | O_RDONLY | O_CREAT | O_NONBLOCK;
  if (!FileDescriptor(openat(directory.get(), name.c_str(), probe_flags, S_IRUSR | S_IWUSR)).is_open()) return {};
  const std::scoped_lock lock(link_mutex_);
  if (FileDescriptor file = open_through_link(directory, name, flags); file.is_open()) return file;
  FileDescriptor file(openat(directory.get(), name.c_str(), flags));
  if (file.is_open() && !has_own_events_.exchange(true)) {
    log_message(LogLevel::kWarning,
                "cannot create a hard link to {}/{}, so another process's write in that directory is noticed only when "
                "it closes the file; use ext4 or XFS, with free space",
                path_.native(), name);
  }
  return file;
}

void DirectoryWatcher::start_watching() {
  if (descriptor_.is_open()) watch_id_ = inotify_add_watch(descriptor_.get(), path_.c_str(), kWriteMask);
  if (watch_id_ >= 0) return;
  log_message(LogLevel::kWarning,
              "cannot watch {}: {}; an overwritten file is found only by the periodic check, so raise "
              "fs.inotify.max_user_instances or max_user_watches",
              path_.native(), descriptor_.is_open() ? describe_errno(errno) : "no inotify instance");
}

// The id differs if the path now leads to another directory.
bool DirectoryWatcher::try_watch_names() {
  return watch_id_ >= 0 && inotify_add_watch(descriptor_.get(), path_.c_str(), kWriteMask | kNameMask) == watch_id_;
}

std::optional<FileEvent> DirectoryWatcher::poll_file_event() {
  while (true) {
    if (unread_events_.empty()) {
      if (std::exchange(is_queue_drained_, false)) return std::nullopt;
      const ssize_t size_bytes = read(descriptor_.get(), buffer_.data(), buffer_.size());
      if (size_bytes <= 0) return std::nullopt;
      unread_events_ = Bytes(buffer_).first(static_cast<std::size_t>(size_bytes));
      is_queue_drained_ = unread_events_.size() + kMaxEventBytes <= buffer_.size();
    }
    if (const std::optional<FileEvent> event = take_event()) return event;
  }
}

std::optional<FileEvent> DirectoryWatcher::take_event() {
  const auto mask = load_struct<std::uint32_t>(unread_events_.subspan(offsetof(inotify_event, mask)));
  const auto name_bytes = load_struct<std::uint32_t>(unread_events_.subspan(offsetof(inotify_event, len)));
  const std::string_view name = read_name(unread_events_.subspan(sizeof(inotify_event), name_bytes));
  unread_events_ = unread_events_.subspan(sizeof(inotify_event) + name_bytes);
  if ((mask & kNameMask) != 0) return FileEvent{kNameChange, name};
  if (!has_own_events_) return FileEvent{(mask & IN_CLOSE_WRITE) != 0 ? kExternalClose : kExternalWrite, name};
  // This process closes no file that is monitored, so a close stands for the writes that were taken for its own.
  if ((mask & IN_MODIFY) != 0) return std::nullopt;
  return FileEvent{kExternalWrite, name};
}

}  // namespace flatlog
