#pragma once

#include <array>
#include <filesystem>

#include "flatlog/types.h"
#include "io/external_write_detector.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Reports the writes to the files of one directory. It prefers fanotify, whose events name the writing process, and
// uses inotify where that is forbidden, as in most containers.
class DirectoryWatcher final : public ExternalWriteDetector {
 public:
  explicit DirectoryWatcher(std::filesystem::path path);

  void start_watching() override;
  [[nodiscard]] std::optional<FileEvent> poll_file_event() override;

 private:
  // These consume one event, and return nullopt if it is this process's.
  std::optional<FileEvent> take_fanotify_event();
  FileEvent take_inotify_event();

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  bool uses_fanotify_;
  pid_t process_id_;
  std::array<std::byte, 4096> buffer_{};
  Bytes unread_events_;
  bool is_queue_drained_ = false;  // The last read had room for another event.
};

}  // namespace flatlog
