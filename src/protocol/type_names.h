// Tells `flatlog status` the names of a state machine that is not built into it.
#pragma once

#include "flatlog/state_machine.h"
#include "protocol/status_details.h"

namespace flatlog {

// Shortens the longest names as far as needed for all to fit.
EncodedNames encode_names(const StateMachineType& type);

// Returns a type that has only the names.
StateMachineType decode_names(const EncodedNames& encoded);

}  // namespace flatlog
