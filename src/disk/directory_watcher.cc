#include "disk/directory_watcher.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/logging.h"

namespace flatlog {
namespace {

using enum FileEvent::Type;

constexpr std::size_t kMaxEventBytes = 512;  // With a name of NAME_MAX and a handle of MAX_HANDLE_SZ.

FileDescriptor open_fanotify() {
  // Before Linux 6.1, a kernel worker reports this process's io_uring writes as its own.
  if (utsname system{}; uname(&system) != 0 || strverscmp(system.release, "6.1") < 0) return {};
  return FileDescriptor(fanotify_init(FAN_CLASS_NOTIF | FAN_REPORT_DFID_NAME | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY));
}

FileDescriptor open_inotify() { return FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)); }

std::string_view read_name(Bytes bytes) {
  const auto* text = reinterpret_cast<const char*>(bytes.data());
  return {text, strnlen(text, bytes.size())};
}

}  // namespace

DirectoryWatcher::DirectoryWatcher(std::filesystem::path path)
    : path_(std::move(path)),
      descriptor_(open_fanotify()),
      uses_fanotify_(descriptor_.is_open()),
      process_id_(getpid()) {
  if (!uses_fanotify_) descriptor_ = open_inotify();
}

void DirectoryWatcher::start_watching() {
  if (uses_fanotify_) {
    constexpr std::uint64_t kMask = FAN_MODIFY | FAN_CLOSE_WRITE | FAN_EVENT_ON_CHILD;
    if (fanotify_mark(descriptor_.get(), FAN_MARK_ADD, kMask, AT_FDCWD, path_.c_str()) == 0) return;
    // It needs a filesystem with file handles.
    uses_fanotify_ = false;
    descriptor_ = open_inotify();
  }
  if (descriptor_.is_open() && inotify_add_watch(descriptor_.get(), path_.c_str(), IN_MODIFY | IN_CLOSE_WRITE) >= 0) {
    return;
  }
  log_message(LogLevel::kWarning,
              "cannot watch {}: {}; an overwritten file is found only by the periodic check, so raise "
              "fs.inotify.max_user_instances or max_user_watches",
              path_.native(), descriptor_.is_open() ? describe_errno(errno) : "no inotify instance");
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
    if (!uses_fanotify_) return take_inotify_event();
    if (const std::optional<FileEvent> event = take_fanotify_event()) return event;
  }
}

std::optional<FileEvent> DirectoryWatcher::take_fanotify_event() {
  const auto mask = load_struct<std::uint64_t>(unread_events_.subspan(offsetof(fanotify_event_metadata, mask)));
  const auto process_id = load_struct<pid_t>(unread_events_.subspan(offsetof(fanotify_event_metadata, pid)));
  const auto size_bytes = load_struct<std::uint32_t>(unread_events_);
  const Bytes record = unread_events_.first(size_bytes).subspan(sizeof(fanotify_event_metadata));
  unread_events_ = unread_events_.subspan(size_bytes);
  if ((mask & FAN_Q_OVERFLOW) != 0) return FileEvent{};
  if (process_id == process_id_) return std::nullopt;
  // The name follows the directory's handle, which starts with its size.
  const Bytes handle = record.subspan(sizeof(fanotify_event_info_fid));
  return FileEvent{(mask & FAN_MODIFY) != 0 ? kExternalWrite : kExternalClose,
                   read_name(handle.subspan(sizeof(file_handle) + load_struct<std::uint32_t>(handle)))};
}

// This process closes no file that it writes, so a close also stands for the writes that were taken for its own.
FileEvent DirectoryWatcher::take_inotify_event() {
  const auto mask = load_struct<std::uint32_t>(unread_events_.subspan(offsetof(inotify_event, mask)));
  const auto name_bytes = load_struct<std::uint32_t>(unread_events_.subspan(offsetof(inotify_event, len)));
  const std::string_view name = read_name(unread_events_.subspan(sizeof(inotify_event), name_bytes));
  unread_events_ = unread_events_.subspan(sizeof(inotify_event) + name_bytes);
  return {(mask & IN_MODIFY) != 0 ? kUnattributedWrite : kExternalWrite, name};
}

}  // namespace flatlog
