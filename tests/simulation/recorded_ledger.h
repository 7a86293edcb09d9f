#pragma once

#include "simulation/card_checker.h"
#include "simulation/history.h"

namespace flatlog {

// Returns the recording state machine, which also applies the body of each command to a real ledger, and has `checker`
// check that. `checker` also draws the bodies. Its further options are "card_record_count", which "capacity" adds to,
// and "max_packed_holds".
StateMachineType create_recorded_ledger_type(History& history, CardChecker& checker);

}  // namespace flatlog
