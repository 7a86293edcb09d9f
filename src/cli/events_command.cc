#include <unistd.h>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "os/file_descriptor.h"

namespace flatlog {

void add_events_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("events", kEventsDescription)->prefix_command();
  command->set_help_flag();
  command->callback([command] {
    std::string path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("flatlog-events");
    std::vector<std::string> arguments = command->remaining();
    std::vector<char*> pointers{path.data()};
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    execv(path.c_str(), pointers.data());
    throw_system_error("cannot run {}, which must be installed beside flatlog", path);
  });
}

}  // namespace flatlog
