#include "provision/format_note.h"

#include <sys/stat.h>
#include <unistd.h>

#include "os/file_descriptor.h"
#include "os/private_directory.h"
#include "provision/directory_record_file.h"
#include "storage/marker.h"

namespace flatlog {

std::filesystem::path get_format_note_path(const Config& config, ReplicaId id) {
  return config.marker_directory / fmt::format("flatlog-{}-{}.format.marker", config.cluster_id, id);
}

void save_format_note(const Config& config, ReplicaId id) {
  // More founders start without the note, only later, so the directory is left for the user of `serve` to create.
  const bool is_needed = config.get_founding_membership().member_count <= kMaxFixedVoters;
  if (is_needed) create_private_directory(config.marker_directory);
  const std::filesystem::path path = get_format_note_path(config, id);
  if (mknod(path.c_str(), S_IFREG | S_IRUSR, 0) != 0 && errno != EEXIST && is_needed) {
    throw_system_error("cannot create {}", path.native());
  }
}

void take_format_note(const std::filesystem::path& config_path, const Config& config, ReplicaId id,
                      MarkerPage& marker) {
  const std::filesystem::path path = get_format_note_path(config, id);
  struct stat status{};
  // Any user can create files in /dev/shm.
  if (lstat(path.c_str(), &status) != 0 || (status.st_uid != 0 && status.st_uid != geteuid())) return;
  // A note of root cannot be removed there, so it may remain after the first start.
  if (!std::filesystem::exists(get_directory_record_path(config_path, config.cluster_id, id))) {
    FormatMarker(marker).store_state(1);
  }
  unlink(path.c_str());
}

}  // namespace flatlog
