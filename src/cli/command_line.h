// What the executables share.
#pragma once

#include <CLI/App.hpp>

namespace flatlog {

inline constexpr const char* kEventsDescription = "Store the results, and serve them to Kafka consumers and over HTTP";

// Parses the arguments with the options and callbacks that `add_options` adds, and returns the exit status.
int run_command_line(int argument_count, char** arguments, void (*add_options)(CLI::App&));

}  // namespace flatlog
