#include "provision/seal_record.h"

#include <utility>

#include "base/checksum.h"
#include "base/logging.h"
#include "base/units.h"
#include "os/small_file.h"
#include "provision/directory_record_file.h"

namespace flatlog {
namespace {

struct SealFileContent {
  SealGeneration generation = 0;
  std::uint64_t checksum = compute_checksum(view_bytes(generation));
};

}  // namespace

SealRecord::SealRecord(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id, SealState& state)
    : path_(get_directory_record_path(config_path, cluster_id, id).concat(".seal")), state_(state) {
  SealFileContent content{.checksum = 0};
  if (!read_file_prefix(path_, view_mutable_bytes(content))) return;
  if (content.checksum != SealFileContent{content.generation}.checksum) {
    throw_error(
        "{} is corrupt, so it is unknown whether replica {} is sealed. If no cluster was recovered from this one, "
        "delete the file; otherwise keep the replica stopped",
        path_.string(), id);
  }
  state.generation = state.saved_generation = content.generation;
}

void SealRecord::save_generation(Nanoseconds now_ns) {
  const SealFileContent content{state_.generation};
  if (content.generation == state_.saved_generation || now_ns < retry_time_ns_) return;
  try {
    replace_file(path_, view_bytes(content), std::filesystem::perms{0644});
    state_.saved_generation = content.generation;
    retry_time_ns_ = 0;
  } catch (const std::exception& error) {
    if (std::exchange(retry_time_ns_, now_ns + kSecond) != 0) return;
    log_message(LogLevel::kError, "cannot save the seal of this replica: {}", error.what());
  }
}

}  // namespace flatlog
