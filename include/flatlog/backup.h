// Backups, the continuous archive, and restoring either as a new cluster. All functions throw Error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "flatlog/state_machine.h"
#include "flatlog/subscriber.h"

namespace flatlog {

struct BackupOptions {
  // Accepts the loss of the commands that only these replicas hold. What can be read from them is still used.
  std::vector<ReplicaId> lost_replica_ids;
  // Backups and archives of the cluster. Without a majority, they supply the snapshot or the entries that the nodes
  // lack, also where that lets a damaged node's later entries be used.
  std::vector<std::filesystem::path> source_directories = {};
  // Where no node can read an entry, accepts a node's later state whose results no majority has confirmed.
  bool allows_unconfirmed_state = false;
};

struct BackupResult {
  Index snapshot_index = 0;  // 0 if the backup has all entries from index 1 instead.
  Index last_index = 0;
  Index commit_index = 0;           // Below last_index if no leader confirmed the entries above it.
  std::vector<ReplicaId> node_ids;  // The nodes whose logs were compared.
  // Not empty if damaged nodes store entries after a hole above last_index, which cannot be restored. These are
  // archives of them in the backup's directory, for reconciliation.
  std::vector<std::filesystem::path> detached_directories = {};
  // Not 0 if a damaged node has a corrupt snapshot at this index, which is above last_index. The entries in between
  // were committed, and are missing.
  Index corrupt_snapshot_index = 0;
  Index unconfirmed_snapshot_index = 0;  // Not 0 if BackupOptions::allows_unconfirmed_state was needed.
};

// Creates `directory`, which must not exist, with a snapshot and the entries after it. They include every command
// that was acknowledged before the call. Unless a majority of the voters answers and has a leader, each replica must
// send an undamaged log or be in lost_replica_ids, and no node that answers may reach one that does not. The directory
// appears only when it is complete and synced. After an error without a majority, the incomplete one is kept.
BackupResult create_backup(const std::filesystem::path& config_path, const std::filesystem::path& directory,
                           const BackupOptions& options = {});

struct ArchiveOptions {
  Index last_index = kMaxIndex;
  // If no node retains the next entry, continue at the first one that a node retains, and store a snapshot.
  bool allows_gap = false;
  std::uint64_t file_size_bytes = std::uint64_t{256} << 20;
  // Called at least every 100 ms while the cluster is reachable, with the last synced index. False stops.
  std::function<bool(Index)> on_progress;
};

// Appends committed entries to the archive in `directory`, from where it ends, until last_index.
// Returns the last synced index. The process may be killed at any time.
Index run_archive(const std::filesystem::path& config_path, const std::filesystem::path& directory,
                  const ArchiveOptions& options = {});

struct RestoreOptions {
  std::vector<std::filesystem::path> source_directories;  // Backups and archives of one cluster.
  Index last_index = kMaxIndex;                           // kMaxIndex: the last entry of the sources.
  ReplicaId replica_id = 0;  // Create only this replica's directory; needs last_index. 0: all founding members'.
  // Only a backup of release 0.3.0 or later records its end. Any other source may be an outdated or partial copy, and
  // needs either last_index or this flag, which accepts its last entry.
  bool allows_unrecorded_end = false;
  // Accepts a configuration whose StateMachineSettings::parameters differ from those of the restored state.
  bool allows_changed_settings = false;
  // Accepts a snapshot that a state check in the entries after it contradicts.
  bool allows_unconfirmed_state = false;
};

struct RestoreResult {
  Index last_index = 0;
  std::uint64_t state_checksum = 0;   // Equals the original cluster's at last_index.
  Index first_new_index = 0;          // Of the new cluster's first entry, far above any index of the original.
  Nanoseconds last_timestamp_ns = 0;  // The log time at last_index.
};

// Creates the data directories of the new cluster in `config_path`, in place of `flatlog format`.
// Never overwrites one.
RestoreResult restore_cluster(const std::filesystem::path& config_path, const RestoreOptions& options,
                              const StateMachineType& type);

}  // namespace flatlog
