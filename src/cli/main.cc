#include <CLI/CLI.hpp>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/skip_command.h"

namespace flatlog {
namespace {

void add_commands(CLI::App& app) {
  app.name("flatlog")->description("A replicated command log with flat tail latency.");
  app.set_version_flag("--version", "flatlog " FLATLOG_VERSION);
  app.require_subcommand(1);
  add_init_command(app);
  add_format_command(app);
  add_serve_command(app);
  add_cluster_command(app);
  add_status_command(app);
  add_stalls_command(app);
  add_ledger_command(app);
  add_list_command(*app.get_subcommand("ledger"));
  add_submit_command(app);
  add_tail_command(app);
  add_events_command(app);
  add_history_command(app);
  add_admin_command(app);
  add_skip_subcommand(*app.get_subcommand("admin"));
  add_inspect_command(app);
  add_backup_command(app);
  add_archive_command(app);
  add_read_archive_command(app);
  add_restore_command(app);
  add_recover_command(app);
  add_bench_command(app);
  add_doctor_command(app);
}

}  // namespace
}  // namespace flatlog

int main(int argc, char** argv) { return flatlog::run_command_line(argc, argv, flatlog::add_commands); }
