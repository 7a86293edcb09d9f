#include "provision/removal_record.h"

#include <utility>

#include "base/logging.h"
#include "base/units.h"
#include "os/small_file.h"
#include "provision/directory_record_file.h"

namespace flatlog {

RemovalRecord::RemovalRecord(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id)
    : path_(get_directory_record_path(config_path, cluster_id, id).concat(".removed")) {}

bool RemovalRecord::load_record() {
  if (!read_file_prefix(path_, {})) return false;
  log_message(LogLevel::kWarning, "this replica was removed from the cluster, as {} records", path_.native());
  needs_save_ = false;
  return true;
}

void RemovalRecord::save_record(Nanoseconds now_ns) {
  if (!needs_save_ || now_ns < retry_time_ns_) return;
  try {
    replace_file(path_, {}, std::filesystem::perms{0644});
    needs_save_ = false;
  } catch (const Error& error) {
    if (std::exchange(retry_time_ns_, now_ns + kSecond) != 0) return;
    log_message(LogLevel::kWarning, "cannot record the removal of this replica: {}", error.what());
  }
}

}  // namespace flatlog
