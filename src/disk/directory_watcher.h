#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <mutex>
#include <string>

#include "flatlog/types.h"
#include "io/external_write_detector.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Reports the writes of other processes to the files of one directory. inotify names no writer, but it can omit the
// events of an unlinked name, so this process opens each file through a hard link that it then removes.
class DirectoryWatcher final : public ExternalWriteDetector {
 public:
  explicit DirectoryWatcher(std::filesystem::path path);

  // As openat with O_CREAT, where `directory` is the watched one. Writes to the result cause no event. Any thread.
  FileDescriptor open_own_file(const FileDescriptor& directory, const std::string& name, int flags);

  void start_watching() override;
  [[nodiscard]] bool try_watch_names() override;
  [[nodiscard]] std::optional<FileEvent> poll_file_event() override;

 private:
  // Consumes one event, and returns nullopt if it may be this process's.
  std::optional<FileEvent> take_event();

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  int watch_id_ = -1;
  std::mutex link_mutex_;
  std::atomic<bool> has_own_events_ = false;  // A file is open under its name, because it could not be linked.
  std::array<std::byte, 4096> buffer_{};
  Bytes unread_events_;
  bool is_queue_drained_ = false;  // The last read had room for another event.
};

}  // namespace flatlog
