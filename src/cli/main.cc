#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>
#include <sstream>
#include <string>
#include <vector>

#include "base/logging.h"
#include "cli/commands.h"
#include "cli/standard_output.h"

namespace flatlog {
namespace {

// Returns the arguments last to first, as CLI11 takes them. It would use the argument after `--name=` as the value.
std::vector<std::string> split_empty_values(int argument_count, char** arguments) {
  std::vector<std::string> result;
  for (int index = argument_count - 1; index > 0; --index) {
    std::string_view argument = arguments[index];
    const bool is_free_text = std::string_view(arguments[index - 1]) == "--text";
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1 && !is_free_text) {
      result.emplace_back();
      argument.remove_suffix(1);
    }
    result.emplace_back(argument);
  }
  return result;
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("A replicated command log with flat tail latency.", "flatlog");
  app.set_version_flag("--version", "flatlog " FLATLOG_VERSION);
  app.require_subcommand(1);
  add_init_command(app);
  add_format_command(app);
  add_serve_command(app);
  add_cluster_command(app);
  add_status_command(app);
  add_ledger_command(app);
  add_list_command(*app.get_subcommand("ledger"));
  add_submit_command(app);
  add_tail_command(app);
  add_admin_command(app);
  add_inspect_command(app);
  add_backup_command(app);
  add_archive_command(app);
  add_read_archive_command(app);
  add_restore_command(app);
  add_recover_command(app);
  add_bench_command(app);
  add_doctor_command(app);
  try {
    app.parse(split_empty_values(argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    std::ostringstream output;
    std::ostringstream error_output;
    const int exit_status = app.exit(error, output, error_output);
    std::fputs(output.str().c_str(), stdout);
    std::fputs(error_output.str().c_str(), stderr);
    return exit_status;
  }
  return 0;
}

}  // namespace
}  // namespace flatlog

int main(int argc, char** argv) {
  try {
    flatlog::prepare_standard_streams();
    flatlog::set_log_sink(flatlog::print_log_message);  // A command's warnings are part of its output.
    const int exit_status = flatlog::run_command_line(argc, argv);
    if (exit_status == 0) flatlog::check_standard_output();
    return exit_status;
  } catch (const std::exception& error) {
    flatlog::wait_for_signal_handling();
    std::fprintf(stderr, "flatlog: %s\n", error.what());
    return 1;
  }
}
