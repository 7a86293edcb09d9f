#pragma once

#include <sys/types.h>

#include <filesystem>

#include "os/scoped_directory.h"

namespace flatlog::bench {

// A new private directory that is deleted however this process ends: a child process deletes it when this
// object is destroyed or the process dies. Construct it before starting threads.
class TemporaryDirectory : public ScopedDirectory {
 public:
  // Creates `parent` if it is missing. Throws Error if it is not writable.
  explicit TemporaryDirectory(const std::filesystem::path& parent);
  ~TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

 private:
  int pipe_descriptor_ = -1;
  pid_t cleaner_process_id_ = 0;
};

}  // namespace flatlog::bench
