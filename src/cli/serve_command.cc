#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/exit_deadline.h"
#include "base/logging.h"
#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "flatlog/server.h"
#include "os/private_directory.h"
#include "storage/identity/metadata_file.h"

namespace flatlog {
namespace {

struct ServeArguments {
  std::filesystem::path config_path;
  ReplicaId id = 0;
  bool is_json = false;
};

// The node's user could not open the marker and the files that root would create. An empty directory may belong to
// anybody, so it counts only for the user of the packaged unit.
void check_root_owns_node(const NodeConfig& node) {
  const std::filesystem::path path = find_existing_ancestor(node.data_directory / kMetadataFileName);
  struct stat status{};
  if (geteuid() != 0 || stat(path.c_str(), &status) != 0 || status.st_uid == 0) return;
  const passwd* const unit_user = getpwnam("flatlog");  // NOLINT(concurrency-mt-unsafe): no thread has started.
  if (!S_ISREG(status.st_mode) && (unit_user == nullptr || unit_user->pw_uid != status.st_uid)) return;
  throw_error(
      "{0} belongs to user {1}, who could not start node {2} after a run as root; use `systemctl start flatlog@{2}` or "
      "`sudo -u '#{1}' flatlog serve`",
      path.string(), status.st_uid, node.id);
}

void run_serve(const ServeArguments& arguments) {
  if (arguments.is_json) set_log_sink(print_json_log_message);
  // Until run_server blocks them.
  for (const int signal_number : {SIGINT, SIGTERM}) {
    static_cast<void>(std::signal(signal_number, [](int /*signal_number*/) { _exit(0); }));
  }
  try {
    const Config config = load_checked_config(arguments.config_path);
    check_root_owns_node(config.get_node(arguments.id));
    run_server(arguments.config_path, arguments.id, get_built_in_type(config));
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
