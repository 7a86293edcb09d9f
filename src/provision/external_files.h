// The files that a replica keeps outside its volumes, so that they outlive a rollback or a missing mount.
// journal/identity-records.md explains why they are separate.
#pragma once

#include <filesystem>
#include <optional>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr const char* kStateDirectoryVariable = "FLATLOG_STATE_DIRECTORY";

// All but the last are in the state directory: $FLATLOG_STATE_DIRECTORY, the package's, or that of `config_path`.
struct ExternalFiles {
  ExternalFiles(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id);

  std::filesystem::path directory_record;   // The directory on which the replica last ran.
  std::filesystem::path membership_record;  // Absent until the membership has changed.
  std::filesystem::path removal_record;     // Empty. It exists once the replica has learned of its removal.
  std::filesystem::path seal_record;        // Absent until the first seal.
  std::filesystem::path revocation_record;  // Absent until the first revocation.
  // Empty, and beside `config_path`. It tells a replica whose volume is not mounted from one that is new.
  std::filesystem::path format_record;
};

// An empty file beside the configuration tells a cluster whose restore has not finished from one that is new.
std::filesystem::path get_restore_intent_path(const std::filesystem::path& config_path);
// Also looks in the state directory, which has the file if the configuration's directory is read-only.
std::optional<std::filesystem::path> find_restore_intent(const std::filesystem::path& config_path);
void check_no_restore_intent(const std::filesystem::path& config_path);

// These three are durable, and do nothing if their directories are read-only.
void save_format_record(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id);
void save_restore_intent(const std::filesystem::path& config_path);
void remove_restore_intent(const std::filesystem::path& config_path);

}  // namespace flatlog
