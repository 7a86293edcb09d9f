#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/config.h"
#include "storage/identity/directory_record.h"

namespace flatlog {

// The one directory that every user can write and that survives a reboot.
inline constexpr const char* kRebuildRecordDirectory = "/var/tmp";

// A replica's rebuild records, in a directory that all users share. Each has a random name, so that no other user can
// take that name first, and a record of root, which cannot be removed there, can be superseded.
class RebuildRecordFiles {
 public:
  RebuildRecordFiles(std::filesystem::path directory, const Config& config, const NodeConfig& node);

  // A shell pattern for all of them.
  [[nodiscard]] std::string get_pattern() const;
  // Returns the newest valid record of root, this user or the data directory's owner.
  [[nodiscard]] std::optional<RebuildRecord> load_record() const;
  // Durably supersedes the other records, and returns the new path. Throws Error.
  std::filesystem::path save_record(std::uint64_t salt_hash);

 private:
  std::filesystem::path directory_;
  std::string name_prefix_;
  std::filesystem::path data_directory_;
};

// For a cluster that will never run again. Ignores errors.
void remove_rebuild_records(ClusterId cluster_id);

}  // namespace flatlog
