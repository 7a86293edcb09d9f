// The subcommands of the flatlog executable, one per file.
#pragma once

#include <CLI/App.hpp>

namespace flatlog {

// Each adds its subcommand, whose callback runs it. A callback fails by throwing Error, or
// CLI::RuntimeError(exit_code) if it has already printed the cause.
void add_init_command(CLI::App& app);
void add_format_command(CLI::App& app);
void add_serve_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_stalls_command(CLI::App& app);
void add_ledger_command(CLI::App& app);
void add_list_command(CLI::App& ledger_command);
void add_submit_command(CLI::App& app);
void add_tail_command(CLI::App& app);
void add_events_command(CLI::App& app);
void add_history_command(CLI::App& app);
void add_admin_command(CLI::App& app);
void add_inspect_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_archive_command(CLI::App& app);
void add_read_archive_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_recover_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_doctor_command(CLI::App& app);

}  // namespace flatlog
