// What consensus must remember even after a rollback of the replica's volume: its removal, the latest committed
// membership, and its seal. The data directory has a copy of the seal, which outlives the state directory.
#pragma once

#include <filesystem>
#include <future>

#include "node/replica_view.h"
#include "provision/external_files.h"

namespace flatlog {

// The content of a replica's seal file, or of its copy.
struct SealRecord {
  SealGeneration generation = 0;
  std::uint64_t sequence = 0;  // Counts this replica's changes of the generation. 0 in a file of version 0.4.
};

// For the thread that owns the Replica. All methods block.
class ConsensusRecords {
 public:
  // Loads the records into `tasks`, which outlives this object. Throws Error if a file is corrupt.
  ConsensusRecords(const ExternalFiles& files, const Config& config, ReplicaId id, TaskState& tasks);

  // Logs a warning if a log that ends at `last_index` lacks the entry of the membership record.
  void check_last_index(Index last_index) const;
  // Saves the removal and the seal of the TaskState, and `membership`, where they are new. Call repeatedly.
  void save_changes(const MembershipRecord& membership, Nanoseconds now_ns);

 private:
  struct RecordFile {
    // Replaces the file atomically. After a failure, which it logs once, it makes one attempt per second.
    [[nodiscard]] bool try_save_content(Bytes content, Nanoseconds now_ns);

    std::filesystem::path path;
    const char* failure_message = nullptr;
    Nanoseconds retry_time_ns = 0;  // 0 unless the last attempt has failed.
  };

  // Does not wait for the data directory, whose disk may be stalled, unless no thread can start.
  void copy_seal(Nanoseconds now_ns);

  TaskState& tasks_;
  RecordFile removal_file_;
  RecordFile membership_file_;
  RecordFile seal_file_;
  bool is_removal_saved_;
  SealRecord seal_;  // The latest one, which either file may lack.
  RecordFile seal_copy_file_;
  std::optional<SealGeneration> copied_generation_;  // Of seal_copy_file_ after seal_copy_write_. Unset if unknown.
  std::future<RecordFile> seal_copy_write_;
};

}  // namespace flatlog
