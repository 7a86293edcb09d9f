#include <array>
#include <csignal>

#include "base/exit_deadline.h"
#include "base/logging.h"
#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "flatlog/server.h"

namespace flatlog {
namespace {

struct ServeArguments {
  std::filesystem::path config_path;
  ReplicaId id = 0;
  bool is_json = false;
};

void run_serve(const ServeArguments& arguments) {
  if (arguments.is_json) set_log_sink(print_json_log_message);
  // Until run_server blocks them.
  for (const int signal_number : {SIGINT, SIGTERM}) {
    static_cast<void>(std::signal(signal_number, [](int /*signal_number*/) { _exit(0); }));
  }
  try {
    run_server(arguments.config_path, arguments.id, get_built_in_type(load_checked_config(arguments.config_path)));
  } catch (const std::exception&) {
    arm_exit_deadline();
    throw;
  }
}

}  // namespace

void add_serve_command(CLI::App& app) {
  auto arguments = std::make_shared<ServeArguments>();
  CLI::App* command = app.add_subcommand("serve", "Run one replica or observer until SIGINT or SIGTERM");
  add_config_option(*command, arguments->config_path);
  add_replica_option(*command, arguments->id, "The node to run")->required();
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_serve(*arguments); });
}

}  // namespace flatlog
