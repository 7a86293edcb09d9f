#pragma once

#include <CLI/CLI.hpp>

namespace flatlog {

// Adds `admin skip-command`, which edits the configuration and contacts no node.
void add_skip_subcommand(CLI::App& admin);

}  // namespace flatlog
