#include "provision/format_marker_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/logging.h"
#include "disk/volatile_storage.h"
#include "os/file_descriptor.h"
#include "provision/external_files.h"
#include "storage/identity/marker.h"

namespace flatlog {
namespace {

bool try_create_file(const std::filesystem::path& path) {
  return mknod(path.c_str(), S_IFREG | S_IRUSR, 0) == 0 || errno == EEXIST;
}

}  // namespace

std::array<std::filesystem::path, 2> get_format_marker_paths(const Config& config, ReplicaId id) {
  const std::string name = fmt::format("flatlog-{}-{}.format.marker", config.cluster_id, id);
  return {config.marker_directory / name, Config().marker_directory / name};
}

// marker_directory is left for the user of `serve`, or its service manager, to create.
void save_format_marker_file(const Config& config, ReplicaId id) {
  const auto [path, default_path] = get_format_marker_paths(config, id);
  // More founders start without the file, only later.
  if (try_create_file(path) || config.get_founding_membership().member_count > kMaxFixedVoters) return;
  if (try_create_file(default_path)) return;
  log_message(LogLevel::kWarning,
              "cannot create {} or {}: {}; the first start needs `flatlog admin allow-bare-majority`", path.native(),
              default_path.native(), describe_errno(errno));
}

void take_format_marker_file(const std::filesystem::path& config_path, const Config& config, ReplicaId id,
                             MarkerPage& marker) {
  for (const std::filesystem::path& path : get_format_marker_paths(config, id)) {
    struct stat status{};
    // Any user can create files in /dev/shm.
    if (lstat(path.c_str(), &status) != 0 || (status.st_uid != 0 && status.st_uid != geteuid())) continue;
    // A file of root cannot be removed there, so it may remain after the first start.
    if (is_memory_filesystem(path.parent_path()) &&
        !std::filesystem::exists(ExternalFiles(config_path, config.cluster_id, id).directory_record)) {
      FormatMarker(marker).store_state(1);
    }
    unlink(path.c_str());
  }
}

}  // namespace flatlog
