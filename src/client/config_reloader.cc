#include "client/config_reloader.h"

#include <sys/stat.h>

#include <utility>

#include "base/check.h"
#include "base/logging.h"
#include "config/config_file.h"

namespace flatlog {

ConfigReloader::ConfigReloader(const std::filesystem::path& path)
    : path_(path.empty() ? path : std::filesystem::absolute(path)),
      change_time_ns_(read_change_time_ns()),
      next_check_ns_(0) {}

std::optional<Config> ConfigReloader::load_changed_config(Nanoseconds now_ns) {
  if (now_ns < next_check_ns_) return std::nullopt;
  next_check_ns_ = now_ns + kSecond;
  const Nanoseconds change_time_ns = read_change_time_ns();
  if (change_time_ns == change_time_ns_ || change_time_ns == 0) return std::nullopt;
  try {
    Config config = load_config(path_);
    change_time_ns_ = change_time_ns;
    return config;
  } catch (const Error& error) {
    if (std::exchange(failed_change_time_ns_, change_time_ns) != change_time_ns) {
      log_message(LogLevel::kWarning, "this process keeps its configuration: {}", error.what());
    }
    return std::nullopt;
  }
}

// Returns 0 unless the path is a regular file. Unlike the modification time, copying tools cannot preserve the result.
Nanoseconds ConfigReloader::read_change_time_ns() const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return (status.st_ctim.tv_sec * kSecond) + status.st_ctim.tv_nsec;
}

}  // namespace flatlog
