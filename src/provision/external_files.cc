#include "provision/external_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>

#include "base/check.h"
#include "base/logging.h"
#include "os/private_directory.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// The package's directory is often the mount point of the data volume, so its unit sets the variable to the second.
constexpr const char* kPackageDirectory = "/var/lib/flatlog";
constexpr const char* kPackageStateDirectory = "/var/lib/flatlog-state";

fs::path get_config_directory(const fs::path& config_path) { return fs::absolute(config_path).parent_path(); }

fs::path get_state_directory(const fs::path& config_path) {
  const char* variable = secure_getenv(kStateDirectoryVariable);
  if (variable != nullptr && *variable != '\0') return fs::absolute(variable);
  const fs::path directory = get_config_directory(config_path);
  std::error_code error;
  const bool is_packaged =
      fs::equivalent(directory, kPackageDirectory, error) && fs::is_directory(kPackageStateDirectory, error);
  return is_packaged ? kPackageStateDirectory : directory;
}

bool try_create_empty_file(const fs::path& path) {
  if (!std::ofstream(path)) return false;
  sync_directory_entries(path.parent_path());
  return true;
}

// The second is for a configuration in a read-only directory.
std::array<fs::path, 2> list_restore_intent_paths(const fs::path& config_path) {
  const fs::path path = get_restore_intent_path(config_path);
  return {path, get_state_directory(config_path) / path.filename()};
}

}  // namespace

ExternalFiles::ExternalFiles(const fs::path& config_path, ClusterId cluster_id, ReplicaId id)
    : directory_record(get_state_directory(config_path) / fmt::format(".directory-{}-{}", cluster_id, id)),
      membership_record(directory_record.native() + ".membership"),
      removal_record(directory_record.native() + ".removed"),
      seal_record(directory_record.native() + ".seal"),
      revocation_record(directory_record.native() + ".revocations"),
      format_record(get_config_directory(config_path) / fmt::format(".formatted-{}-{}", cluster_id, id)) {}

fs::path get_restore_intent_path(const fs::path& config_path) {
  return get_config_directory(config_path) / ".restore-intent";
}

std::optional<fs::path> find_restore_intent(const fs::path& config_path) {
  for (const fs::path& path : list_restore_intent_paths(config_path)) {
    if (std::error_code error; fs::exists(path, error)) return path;
  }
  return std::nullopt;
}

void check_no_restore_intent(const fs::path& config_path) {
  const std::optional<fs::path> path = find_restore_intent(config_path);
  if (!path) return;
  throw_error(
      "a restore of this cluster has not finished; run `flatlog restore`, or `flatlog recover` with a new "
      "--directory. For an empty cluster instead, delete {}",
      path->string());
}

void save_format_record(const fs::path& config_path, ClusterId cluster_id, ReplicaId id) {
  try_create_empty_file(ExternalFiles(config_path, cluster_id, id).format_record);
}

void save_restore_intent(const fs::path& config_path) {
  if (std::ranges::any_of(list_restore_intent_paths(config_path), try_create_empty_file)) return;
  log_message(
      LogLevel::kWarning,
      "cannot create {}, so after a failure nothing keeps this cluster from starting empty; set {} to a writable "
      "directory",
      get_restore_intent_path(config_path).native(), kStateDirectoryVariable);
}

void remove_restore_intent(const fs::path& config_path) {
  for (const fs::path& path : list_restore_intent_paths(config_path)) {
    if (std::error_code error; fs::remove(path, error)) sync_directory_entries(path.parent_path());
  }
}

}  // namespace flatlog
