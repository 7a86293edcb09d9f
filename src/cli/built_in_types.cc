#include "cli/built_in_types.h"

#include "base/check.h"

namespace flatlog {

const StateMachineType& get_built_in_type(const Config& config) {
  for (const StateMachineType* type : {&get_ledger_type(), &get_sequencer_type()}) {
    if (type->name == config.state_machine) return *type;
  }
  throw_error(R"(state_machine = "{}" is not built in; use "ledger" or "sequencer", or run the program that embeds it)",
              config.state_machine);
}

}  // namespace flatlog
