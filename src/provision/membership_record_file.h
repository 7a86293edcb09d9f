#pragma once

#include <filesystem>

#include "config/config.h"
#include "protocol/membership_record.h"

namespace flatlog {

// Keeps a replica's MembershipRecord in the state directory. There is no file until the membership has changed.
class MembershipRecordFile {
 public:
  // Reads the file. Throws Error if it is corrupt.
  MembershipRecordFile(const std::filesystem::path& config_path, const Config& config, ReplicaId id);

  [[nodiscard]] const MembershipRecord& get_saved_record() const { return saved_record_; }
  // Saves `record` if it has a higher rank, and returns whether it did. Call repeatedly: after a failure, it makes one
  // attempt per second. Blocks.
  bool save_record(const MembershipRecord& record, Nanoseconds now_ns);
  // Logs a warning if a log that ends at `last_index` lacks the recorded entry.
  void check_last_index(Index last_index) const;

 private:
  std::filesystem::path path_;
  MembershipRecord saved_record_{.rank = MembershipRecord::kInitialRank};
  Nanoseconds retry_time_ns_ = 0;  // 0 unless the last attempt has failed.
};

std::filesystem::path get_membership_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                 ReplicaId id);

}  // namespace flatlog
