// Creates a new cluster's data directories from backups and archives.
#include "backup/restore.h"

#include <fmt/chrono.h>

#include "backup/archive_replay.h"
#include "backup/background_output.h"
#include "base/parallel.h"
#include "config/config_file.h"
#include "flatlog/backup.h"
#include "provision/external_files.h"
#include "provision/format_replica.h"
#include "stream/local_state.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

std::vector<ReplicaId> select_replicas(const Config& config, const RestoreOptions& options) {
  const Membership membership = config.get_founding_membership();
  if (membership.member_count == 0)
    throw_error("the configuration has no founding member; create one with `flatlog init`");
  if (options.replica_id == 0) {
    std::vector<ReplicaId> ids;
    for (const Member& member : membership.get_members()) ids.push_back(member.id);
    return ids;
  }
  if (!membership.has_voter(config.get_node(options.replica_id).id)) {
    throw_error("node {} is not a founding member; start it with an empty data directory", options.replica_id);
  }
  if (options.last_index == kMaxIndex) {
    throw_error("restoring one replica needs an index (--to N), so that all replicas get the same state");
  }
  return {options.replica_id};
}

void check_directories_are_empty(const NodeConfig& node) {
  for (const fs::path& directory : {node.data_directory, node.snapshot_directory}) {
    if (!fs::exists(directory)) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (entry.is_directory()) continue;  // Such as lost+found.
      throw_error(
          "{} is not empty, and its files may be the only copy of another cluster's log; move them aside, or "
          "configure another directory. restore needs a cluster that `flatlog init` created and nothing has formatted",
          directory.string());
    }
  }
}

// The first leader logs the parameters of cluster.toml, and some changes cannot be undone.
void check_parameters_are_kept(const ReplicatedState& state, const fs::path& config_path) {
  std::vector<std::string> assignments;
  for (const auto& [key, value] : list_changed_parameters(state.get_settings(), state)) {
    assignments.push_back(fmt::format("{} = {}", key, value));
  }
  if (assignments.empty()) return;
  throw_error(
      "{} would change settings of the restored state, which has {}. Set these values in its [{}] table, or accept "
      "the change with --allow-changed-settings (RestoreOptions::allows_changed_settings)",
      config_path.string(), fmt::join(assignments, ", "), state.get_type().name);
}

// A prefix of an archive is a valid archive, so only the caller can know that no entry is missing.
void check_end_is_recorded(const ArchiveReader& reader, const RestoreOptions& options) {
  if (options.last_index != kMaxIndex || options.allows_unrecorded_end) return;
  const std::optional<fs::path> directory = reader.find_directory_without_end();
  if (!directory) return;
  const ArchiveEnd end = reader.read_end();
  const std::string time =
      end.timestamp_ns ? fmt::format(", with log time {:%F %T} UTC", fmt::gmtime(*end.timestamp_ns / kSecond)) : "";
  throw_error(
      "{0} does not record its end, so it may be an outdated or partial copy. The files end at index {1}{2}. Compare "
      "that with the index that `archive` or `backup` printed last, and then pass `--to {1}` or `--to latest`",
      directory->string(), end.index, time);
}

}  // namespace

void save_intent_if_unused(const fs::path& config_path, const Config& config) {
  try {
    for (const NodeConfig& node : config.nodes) {
      check_directories_are_empty(node);
      check_replica_is_new(config_path, config, node.id);
    }
  } catch (const std::exception&) {
    return;
  }
  save_restore_intent(config_path);
}

RestoreResult restore_cluster(const fs::path& config_path, const RestoreOptions& options,
                              const StateMachineType& type) {
  const Config config = load_config(config_path);
  const bool had_intent = find_restore_intent(config_path).has_value();
  save_intent_if_unused(config_path, config);
  const ArchiveReader reader(options.source_directories);
  if (reader.get_cluster_id() == config.cluster_id) {
    if (!had_intent) remove_restore_intent(config_path);
    throw_error(
        "{} has the cluster id of the backup, so surviving replicas could join the restored cluster; create "
        "a new configuration with `flatlog init`",
        config_path.string());
  }
  const std::vector<ReplicaId> ids = select_replicas(config, options);
  for (const ReplicaId id : ids) check_directories_are_empty(config.get_node(id));
  for (const ReplicaId id : ids) check_replica_is_new(config_path, config, id);
  save_restore_intent(config_path);
  check_end_is_recorded(reader, options);
  reserve_segment_descriptors(config, ids.size());

  LocalState local(config, type);
  local.arena.request_huge_pages();
  ReplicatedState& state = local.state;
  const std::vector<EntryId> trailing_ids =
      replay_archive(reader, options.last_index, state, options.allows_unconfirmed_state);
  if (!options.allows_changed_settings) check_parameters_are_kept(state, config_path);
  RestoreResult result{.last_index = state.get_applied_id().index, .last_timestamp_ns = state.get_timestamp_ns()};
  result.first_new_index = compute_restored_first_index(result.last_index + 1, config.cluster_id);
  state.skip_to_index(result.first_new_index);
  state.replace_membership(config.get_founding_membership());
  const auto write_content = [&](SnapshotOutput& output) {
    BackgroundOutput background_output(output);
    state.save_snapshot(background_output);
    background_output.flush_bytes();
  };
  InitialSnapshot snapshot{state.get_applied_id(), write_content, /*overlaps_log_creation=*/state.has_tables()};
  for (const EntryId& id : trailing_ids) snapshot.term_starts.add_start(make_resume_point(id, result.first_new_index));
  const auto run_task = [&](std::size_t number) {
    if (number < ids.size()) return format_replica(config, ids[number], snapshot);
    result.state_checksum = state.compute_unskipped_checksum(result.last_index);
  };
  // Only a TableStateMachine allows overlapping saves.
  if (state.has_tables()) {
    run_in_parallel(ids.size() + 1, run_task);
  } else {
    for (std::size_t number = 0; number <= ids.size(); ++number) run_task(number);
  }
  // Last, so that an interrupted restore can be repeated.
  for (const ReplicaId id : ids) save_format_record(config_path, config.cluster_id, id);
  // Earlier runs may have restored the other members.
  const Membership membership = config.get_founding_membership();
  const bool is_complete =
      ids.size() == membership.member_count || std::ranges::all_of(membership.get_members(), [&](const Member& member) {
        return fs::exists(ExternalFiles(config_path, config.cluster_id, member.id).format_record);
      });
  if (is_complete) remove_restore_intent(config_path);
  return result;
}

}  // namespace flatlog
