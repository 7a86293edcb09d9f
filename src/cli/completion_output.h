// Prints the reply to a command or query.
#pragma once

#include "cli/common_options.h"
#include "flatlog/client.h"

namespace flatlog {

// Returns `status`, `reason` if there is one, and `index`, which is null unless the status is ok.
Json make_completion_json(const Completion& completion);

// Prints `report` as JSON, or its fields that are not null as NAME=VALUE. Then throws Error, with the
// cause and the remedy, unless the completion's status is ok.
void report_completion(const RequestArguments& arguments, const Json& report, const Completion& completion,
                       const BlockingClient& client);

}  // namespace flatlog
