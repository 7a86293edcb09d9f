#pragma once

#include <CLI/CLI.hpp>

namespace flatlog {

// Adds drain, undrain, wait-healthy, replace, switch-site and revoke.
void add_operation_subcommands(CLI::App& admin);

}  // namespace flatlog
