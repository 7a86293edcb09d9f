#pragma once

#include "base/seqlock.h"
#include "protocol/admin_messages.h"

namespace flatlog {

// The faults injected into a running replica. The sequencer stores them; the disk and the peer and
// stream agents obey them.
using InjectedFaults = Seqlock<FaultSettings>;

}  // namespace flatlog
