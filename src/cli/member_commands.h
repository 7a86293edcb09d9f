#pragma once

#include "cli/common_options.h"

namespace flatlog {

// Adds transfer-leadership, add-learner, promote and remove.
void add_member_subcommands(CLI::App& admin);

}  // namespace flatlog
