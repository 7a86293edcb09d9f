// What `recover` and `admin seal` do to a cluster that has lost its majority. See journal/sealing-survivors.md.
#pragma once

#include "flatlog/backup.h"
#include "operations/cluster_seal.h"
#include "stream/remote_log.h"

namespace flatlog {

// The cluster that a recovery creates.
class ReplacementCluster {
 public:
  virtual ~ReplacementCluster() = default;
  // Precedes the seal. Returns a path for the backup, which does not exist.
  virtual std::filesystem::path create_files() = 0;
  // Returns the last index. May be repeated with other sources after IncompleteArchive.
  virtual Index restore_log(const RestoreOptions& options) = 0;
  // Returns the old cluster's membership at the end of the backup. It is empty before restore_log.
  [[nodiscard]] virtual Membership get_recovered_membership() const = 0;
  // Follows any failure, and precedes the end of the seal, so that never both clusters can run. It keeps the backup,
  // which may have become the only copy.
  virtual void discard_files() = 0;
};

struct RecoveryResult {
  BackupResult backup;
  RestoreOptions restore;        // Those that succeeded, with their last index. Empty if the backup has no entry.
  std::string source_error;      // Why the source directories may lack entries above the restored index.
  bool is_voter_sealed = false;  // See StoppedCluster::has_voter.
};

// It blocks only in the networks and the clock, and in local files, so the simulator can run it.
class StoppedCluster {
 public:
  // Throws Error as check_cluster_has_stopped does. Each change of the seal may take `timeout_ns`. `admin_network` has
  // the role `admin`. The references outlive this object.
  StoppedCluster(RemoteLog& log, Network& admin_network, Nanoseconds timeout_ns);

  // Whether a seal also stops the replicas that did not answer, once they reach a sealed one. See has_current_voter.
  [[nodiscard]] bool has_voter() const { return has_voter_; }

  // Seals the replicas that have answered, and returns their ids. After an Error, it has sealed none.
  std::vector<ReplicaId> seal_survivors();
  // Seals them, backs up their logs, and restores the backup as `replacement`. Each of `survivor_ids` must contribute
  // its log. After an Error, it has sealed none.
  RecoveryResult recover_log(const std::vector<ReplicaId>& survivor_ids, BackupOptions options,
                             ReplacementCluster& replacement);

 private:
  void check_survivors(const std::vector<ReplicaId>& survivor_ids, const BackupOptions& options) const;
  void confirm_seal();

  RemoteLog& log_;
  AdminClient client_;
  NodeStatuses nodes_;
  ClusterSeal seal_;
  bool has_voter_;
};

}  // namespace flatlog
