// What the replies to a request's attempts say about its outcome.
#pragma once

#include "client/request_pool.h"

namespace flatlog {

inline bool needs_other_leader(Status status) {
  return status == Status::kNotLeader || status == Status::kOutcomeUnknown;
}

// An attempt whose reply will never be read may have been appended.
void abandon_attempts(Request& request);

// The first kOk is final. A later reply is only compared with it.
void record_reply(Request& request, const ReplyHeader& header, Bytes payload);

bool is_outcome_unknown(const Request& request);

}  // namespace flatlog
