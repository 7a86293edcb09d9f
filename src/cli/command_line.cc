#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>
#include <sstream>
#include <string>
#include <vector>

#include "base/logging.h"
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

int parse_arguments(int argument_count, char** arguments, void (*add_options)(CLI::App&)) {
  CLI::App app;
  add_options(app);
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
int run_command_line(int argument_count, char** arguments, void (*add_options)(CLI::App&)) {
  try {
    prepare_standard_streams();
    set_log_sink(print_log_message);  // A command's warnings are part of its output.
    const int exit_status = parse_arguments(argument_count, arguments, add_options);
    if (exit_status == 0) check_standard_output();
    return exit_status;
  } catch (const std::exception& error) {
    wait_for_signal_handling();
    std::fprintf(stderr, "flatlog: %s\n", error.what());
    return 1;
  }
}

}  // namespace flatlog
