// flatlog backup, archive, read-archive and restore.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "archive/archive_reader.h"
#include "backup/detached_entries.h"
#include "backup/incomplete_backup.h"
#include "backup/restore.h"
#include "base/logging.h"
#include "cli/audit_output.h"
#include "cli/built_in_types.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "config/config_file.h"
#include "flatlog/backup.h"
#include "os/linux_clock.h"
#include "os/stop_signals.h"
#include "stream/command_reader.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kProgressIntervalNs = kSecond;
constexpr const char* kLatestIndex = "latest";

struct BackupArguments {
  std::filesystem::path config_path;
  std::filesystem::path directory;
  bool is_json = false;
};

struct CreateBackupArguments : BackupArguments {
  BackupOptions options;
};

struct ArchiveArguments : BackupArguments {
  ArchiveOptions options;
  std::uint32_t file_size_mib = ArchiveOptions().file_size_bytes / kMebibyte;
};

struct ReadArchiveArguments {
  std::vector<std::filesystem::path> directories;
  Index first_index = 0;
  std::uint64_t previous_checksum = 0;
  Index last_index = kMaxIndex;
  bool has_results = false;
  bool is_json = false;
};

struct RestoreArguments {
  std::filesystem::path config_path;
  RestoreOptions options;
  bool is_json = false;
};

// The rename comes first, so that the running backup cannot complete with some of its files deleted.
void discard_backup(const std::filesystem::path& incomplete_path) {
  const std::filesystem::path discarded_path = incomplete_path.string() + "-discarded";
  std::error_code error;
  std::filesystem::rename(incomplete_path, discarded_path, error);
  if (!error) std::filesystem::remove_all(discarded_path, error);
}

void run_backup(const CreateBackupArguments& arguments) {
  // With lost replicas, even a part may be the only copy.
  const bool keeps_part = !arguments.options.lost_replica_ids.empty();
  exit_on_stop_signal(StopOutcome::kIncomplete, [keeps_part, path = get_incomplete_backup_path(arguments.directory)] {
    if (!keeps_part) discard_backup(path);
  });
  const BackupResult result = create_backup(arguments.config_path, arguments.directory, arguments.options);
  if (arguments.is_json) {
    print_json({{"snapshot_index", result.snapshot_index},
                {"last_index", result.last_index},
                {"commit_index", result.commit_index},
                {"unconfirmed_snapshot_index", result.unconfirmed_snapshot_index},
                {"nodes", result.node_ids}});
  } else {
    fmt::print("Backed up to index {} in {}.\n", result.last_index, arguments.directory.string());
    if (result.last_index > result.commit_index) {
      fmt::print("No leader confirmed the entries from index {}, which come from the best log of nodes {}.\n",
                 result.commit_index + 1, fmt::join(result.node_ids, ", "));
    }
  }
  check_backup_is_complete(result);
}

void run_archive_command(ArchiveArguments arguments) {
  // An archive is valid after any interruption, and continues where its files end.
  exit_on_stop_signal(arguments.options.last_index == kMaxIndex ? StopOutcome::kSuccess : StopOutcome::kIncomplete);
  ignore_write_signals();
  set_log_sink(try_print_log_message);
  std::optional<Index> printed_index;
  const auto print_index = [&](Index index) {
    if (std::exchange(printed_index, index) == index) return;
    if (arguments.is_json) {
      print_json({{"last_index", index}});
    } else {
      fmt::print("Archived to index {}.\n", index);
    }
    flush_standard_output();
  };
  arguments.options.file_size_bytes = arguments.file_size_mib * kMebibyte;
  arguments.options.on_progress = [&, print_time_ns = Nanoseconds{0}](Index index) mutable {
    if (read_monotonic_ns() >= print_time_ns && !is_output_blocked()) {
      print_time_ns = read_monotonic_ns() + kProgressIntervalNs;
      print_index(index);
    }
    return true;
  };
  print_index(run_archive(arguments.config_path, arguments.directory, arguments.options));
}

void print_commands(const ArchiveReader& reader, ReadPosition position, Index last_index) {
  CommandPrinter printer(reader.get_state_machine_name());
  try {
    reader.read_entries(position.next_index, last_index, std::nullopt, [&](const Entry& entry) {
      const std::uint64_t checksum = std::exchange(position.previous_checksum, 0);
      if (checksum != 0 && entry.header.checksum != compute_entry_checksum(entry.header, checksum)) {
        throw LogConflict(position.next_index - 1);
      }
      if (entry.header.type == EntryType::kCommand) printer.print_command(make_committed_command(entry));
    });
  } catch (const Error&) {
    printer.flush_output();
    throw;
  }
  printer.flush_output();
}

void run_read_archive(const ReadArchiveArguments& arguments) {
  exit_on_stop_signal(StopOutcome::kIncomplete);
  const ArchiveReader reader(arguments.directories);
  const Index first_index = arguments.first_index == 0 ? reader.get_first_index() : arguments.first_index;
  if (arguments.last_index < first_index) {
    throw_error("--to {} is below the first index, {}; the range is inclusive", arguments.last_index, first_index);
  }
  const ReadPosition position{first_index, arguments.previous_checksum};
  if (arguments.has_results) {
    report_index_errors("--from", arguments.is_json, [&] {
      print_audit_events(AuditReader({.archive_directories = arguments.directories}, position, arguments.last_index));
    });
  } else {
    print_commands(reader, position, arguments.last_index);
  }
  // Last, so that the commands of a damaged backup can still be extracted.
  reader.verify_snapshots(arguments.first_index, arguments.last_index);
}

void run_restore(const RestoreArguments& arguments) {
  const StateMachineType& type = get_built_in_type(load_checked_config(arguments.config_path));
  const RestoreResult result = restore_cluster(arguments.config_path, arguments.options, type);
  const std::string checksum = fmt::format("{:016x}", result.state_checksum);
  if (arguments.is_json) {
    print_json({{"last_index", result.last_index},
                {"state_checksum", checksum},
                {"first_new_index", result.first_new_index},
                {"last_timestamp_ns", result.last_timestamp_ns}});
  } else {
    fmt::print("Restored to index {}, with state checksum {}. The new log starts at index {}.\n", result.last_index,
               checksum, result.first_new_index);
    fmt::print("The last restored entry has the log time {:%F %T} UTC.\n",
               fmt::gmtime(result.last_timestamp_ns / kSecond));
  }
}

// A script may continue with `flatlog cluster` after a usage error of `restore`.
void try_save_intent(const std::filesystem::path& config_path) {
  try {
    save_intent_if_unused(config_path, load_config(config_path));
  } catch (const Error&) {
    return;  // No command starts a cluster from this file.
  }
}

void add_backup_options(CLI::App& command, BackupArguments& arguments, const std::string& directory_description) {
  add_config_option(command, arguments.config_path);
  command.add_option("--directory", arguments.directory, directory_description)->required();
  add_json_flag(command, arguments.is_json);
}

}  // namespace

void add_backup_command(CLI::App& app) {
  auto arguments = std::make_shared<CreateBackupArguments>();
  CLI::App* command = app.add_subcommand("backup", "Copy a running cluster's snapshot and log to a new directory");
  add_backup_options(*command, *arguments, "The directory to create");
  add_lost_replicas_option(*command, arguments->options.lost_replica_ids);
  add_unconfirmed_state_flag(*command, arguments->options.allows_unconfirmed_state);
  command->callback([arguments] { run_backup(*arguments); });
}

void add_archive_command(CLI::App& app) {
  auto arguments = std::make_shared<ArchiveArguments>();
  CLI::App* command = app.add_subcommand("archive", "Continuously append committed entries to an archive");
  add_backup_options(*command, *arguments, "The archive to create or continue");
  add_decimal_option(*command, "--to", arguments->options.last_index, "The last index; without it, follow the log", 1);
  command->add_flag("--allow-gap", arguments->options.allows_gap,
                    "If the next entry is no longer retained, continue at the first one that is");
  add_decimal_option(*command, "--file-size-mib", arguments->file_size_mib, "Start a new file at this size", 1)
      ->capture_default_str();
  command->callback([arguments] { run_archive_command(*arguments); });
}

void add_read_archive_command(CLI::App& app) {
  auto arguments = std::make_shared<ReadArchiveArguments>();
  CLI::App* command =
      app.add_subcommand("read-archive", "Verify and print the commands of an archive, one JSON object per line");
  command->add_option("--directory", arguments->directories, "An archive or backup; repeatable")->required();
  add_decimal_option(*command, "--from", arguments->first_index, "The first index; without it, the first stored", 1);
  add_previous_checksum_option(*command, arguments->previous_checksum);
  add_decimal_option(*command, "--to", arguments->last_index, "The last index; without it, the last stored", 1);
  add_results_flag(*command, arguments->has_results);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_read_archive(*arguments); });
}

void add_restore_command(CLI::App& app) {
  auto arguments = std::make_shared<RestoreArguments>();
  RestoreOptions& options = arguments->options;
  CLI::App* command =
      app.add_subcommand("restore", "Create a new cluster's data directories from backups and archives");
  add_config_option(*command, arguments->config_path);
  command->add_option("--from", options.source_directories, "A backup or archive; repeatable")->required();
  const auto set_last_index = [&options](const std::string& text) {
    options.allows_unrecorded_end = text == kLatestIndex;
    if (!options.allows_unrecorded_end) options.last_index = std::stoull(text);
  };
  command
      ->add_option_function<std::string>("--to", set_last_index,
                                         "The last index, or `latest`; optional if each --from records its end")
      ->check(make_decimal_validator(1, kMaxIndex - 1) | CLI::IsMember({kLatestIndex}))
      ->type_name("N|latest");
  add_replica_option(*command, options.replica_id, "Create only this replica's directory; needs --to N");
  command->add_flag("--allow-changed-settings", options.allows_changed_settings,
                    "Accept that --config changes settings of the restored state, such as id_retention_s");
  command->add_flag("--allow-unconfirmed-state", options.allows_unconfirmed_state,
                    "Accept a snapshot that a later state check contradicts");
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_restore(*arguments); });
  app.failure_message([command](const CLI::App* parent, const CLI::Error& error) {
    for (const std::string& path : command->get_option("--config")->results()) try_save_intent(path);
    return CLI::FailureMessage::simple(parent, error);
  });
}

}  // namespace flatlog
