#include "provision/external_files.h"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

#include "base/check.h"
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

void try_create_empty_file(const fs::path& path) {
  if (std::ofstream(path)) sync_directory_entries(path.parent_path());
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

void check_no_restore_intent(const fs::path& config_path) {
  const fs::path path = get_restore_intent_path(config_path);
  if (!fs::exists(path)) return;
  throw_error(
      "a restore of this cluster has not finished; run `flatlog restore`, or `flatlog recover` with a new "
      "--directory. For an empty cluster instead, delete {}",
      path.string());
}

void save_format_record(const fs::path& config_path, ClusterId cluster_id, ReplicaId id) {
  try_create_empty_file(ExternalFiles(config_path, cluster_id, id).format_record);
}

void save_restore_intent(const fs::path& config_path) { try_create_empty_file(get_restore_intent_path(config_path)); }

void remove_restore_intent(const fs::path& config_path) {
  const fs::path path = get_restore_intent_path(config_path);
  std::error_code error;
  if (fs::remove(path, error)) sync_directory_entries(path.parent_path());
}

}  // namespace flatlog
