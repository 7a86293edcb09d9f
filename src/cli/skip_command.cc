#include "cli/skip_command.h"

#include <fmt/format.h>

#include "cli/common_options.h"
#include "provision/skipped_commands.h"

namespace flatlog {

void add_skip_subcommand(CLI::App& admin) {
  struct Arguments {
    std::filesystem::path config_path;
    SessionCommandId id;
    bool is_json = false;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = admin.add_subcommand(
      "skip-command", "Add a command that stops every replica to skipped_commands in the configuration file");
  add_config_option(*command, arguments->config_path);
  add_decimal_option(*command, "--session-id", arguments->id.session_id, "From a replica's error", 1)->required();
  add_decimal_option(*command, "--sequence", arguments->id.sequence, "From the same error", 1)->required();
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] {
    const std::string line = add_skipped_command(arguments->config_path, arguments->id);
    if (arguments->is_json) return print_json({{"status", get_name(Status::kOk)}, {"line", line}});
    fmt::print(
        "{} now has {}\nGive that line to every node and to each program that applies the log, and restart them.\n",
        arguments->config_path.string(), line);
  });
}

}  // namespace flatlog
