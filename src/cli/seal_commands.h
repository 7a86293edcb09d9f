#pragma once

#include <CLI/CLI.hpp>

namespace flatlog {

// Adds `seal` and `unseal` to `flatlog admin`.
void add_seal_subcommands(CLI::App& admin);

}  // namespace flatlog
