#include "operations/stopped_cluster.h"

#include "archive/archive_reader.h"
#include "backup/backup.h"
#include "backup/detached_entries.h"
#include "base/logging.h"
#include "operations/lost_majority.h"

namespace flatlog {
namespace {

[[noreturn]] void throw_unreachable_survivor(ReplicaId id) {
  throw_error("survivor {} does not answer, and may hold acknowledged commands; run `flatlog serve` for it", id);
}

// The backup has all that can be used of the source directories, which are read again only to report what they lack.
// After a hole, they may also have uncommitted entries that the backup has cancelled.
void restore_backup(const std::filesystem::path& backup_directory, const BackupOptions& options,
                    ReplacementCluster& replacement, RecoveryResult& result) {
  RestoreOptions& restore = result.restore;
  restore.allows_unrecorded_end = true;
  restore.allows_unconfirmed_state = options.allows_unconfirmed_state;
  if (is_backup_complete(result.backup)) restore.source_directories = options.source_directories;
  restore.source_directories.push_back(backup_directory);
  try {
    restore.last_index = replacement.restore_log(restore);
  } catch (const IncompleteArchive& error) {
    restore.source_directories = {backup_directory};
    restore.last_index = replacement.restore_log(restore);
    result.source_error = error.what();
  }
}

}  // namespace

StoppedCluster::StoppedCluster(RemoteLog& log, Network& admin_network, Nanoseconds timeout_ns)
    : log_(log),
      client_(log.get_config(), admin_network, log.get_clock()),
      nodes_(check_cluster_has_stopped(client_, log)),
      seal_(log.get_config(), nodes_, admin_network, log.get_clock(), timeout_ns),
      has_voter_(has_current_voter(nodes_, log.get_config())) {}

void StoppedCluster::confirm_seal() {
  seal_.confirm_seal();
  if (has_voter_) return;
  log_message(LogLevel::kWarning,
              "no voter is sealed that is known to be one in the latest membership, so the old cluster commits again "
              "if a majority of its voters returns; make sure that they cannot start");
}

std::vector<ReplicaId> StoppedCluster::seal_survivors() {
  if (seal_.get_replica_ids().empty()) throw_error("no replica answers, so none can be sealed; see `flatlog status`");
  try {
    seal_.seal_replicas();
    check_cluster_has_stopped(client_, log_);
    confirm_seal();
  } catch (const std::exception&) {
    seal_.cancel_seal();
    throw;
  }
  return seal_.get_replica_ids();
}

RecoveryResult StoppedCluster::recover_log(const std::vector<ReplicaId>& survivor_ids, BackupOptions options,
                                           ReplacementCluster& replacement) {
  check_survivors(survivor_ids, options);
  std::erase_if(options.source_directories, is_empty_incomplete_backup);
  std::filesystem::path backup_directory;
  try {
    backup_directory = replacement.create_files();
    seal_.seal_replicas();
    RecoveryResult result{.backup = create_backup(log_, backup_directory, options)};
    for (const ReplicaId id : survivor_ids) {
      if (std::ranges::count(result.backup.node_ids, id) == 0) throw_unreachable_survivor(id);
    }
    check_cluster_has_stopped(client_, log_);  // Replicas may have returned during the backup.
    if (result.backup.last_index != 0) restore_backup(backup_directory, options, replacement, result);
    // A source directory may show a removal that the survivors have missed.
    has_voter_ = has_voter_ && has_current_voter(nodes_, log_.get_config(), replacement.get_recovered_membership());
    result.is_voter_sealed = has_voter_;
    confirm_seal();
    return result;
  } catch (const std::exception& error) {
    replacement.discard_files();
    seal_.cancel_seal();
    if (!std::filesystem::exists(backup_directory)) throw;
    throw_error(
        "{0}\nThe backup {1} is kept, because it may be the only copy of acknowledged commands. If you retry, use a "
        "new "
        "--directory and `--from {1}`, or pass it to `flatlog restore` if no survivor runs",
        error.what(), backup_directory.string());
  }
}

void StoppedCluster::check_survivors(const std::vector<ReplicaId>& survivor_ids, const BackupOptions& options) const {
  for (const ReplicaId id : survivor_ids) {
    if (std::ranges::count(nodes_, id, &NodeStatus::id) == 0) std::ignore = log_.get_config().get_node(id);
  }
  for (const NodeStatus& node : nodes_) {
    if (std::ranges::count(survivor_ids, node.id) == 0) continue;
    if (!has_answered(node)) throw_unreachable_survivor(node.id);
    if (node.status.last_index > 0 || std::ranges::count(options.lost_replica_ids, node.id) > 0) continue;
    throw_error(
        "survivor {} has no entries; wait until it has read its disk, or restart it with all its volumes mounted",
        node.id);
  }
}

}  // namespace flatlog
