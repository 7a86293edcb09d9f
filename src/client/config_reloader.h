#pragma once

#include <filesystem>
#include <optional>

#include "config/config.h"

namespace flatlog {

// Finds changes of a `cluster.toml`. Only that file has the new address of a replica that has moved.
class ConfigReloader {
 public:
  // Never finds a change.
  ConfigReloader() = default;
  // Construct it before the first load of the file.
  explicit ConfigReloader(const std::filesystem::path& path);

  // Returns the configuration if the file has changed and is valid. It checks at most once per second, and allocates
  // only after a change.
  std::optional<Config> load_changed_config(Nanoseconds now_ns);

 private:
  [[nodiscard]] Nanoseconds read_change_time_ns() const;

  std::filesystem::path path_;
  Nanoseconds change_time_ns_ = 0;
  Nanoseconds failed_change_time_ns_ = 0;  // Of the last version that got a warning.
  Nanoseconds next_check_ns_ = kNoDeadline;
};

}  // namespace flatlog
