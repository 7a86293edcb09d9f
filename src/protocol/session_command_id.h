#pragma once

#include "flatlog/types.h"

namespace flatlog {

// Unlike an index, it does not name another command after a restore.
struct SessionCommandId {
  SessionId session_id = 0;
  Sequence sequence = 0;

  bool operator==(const SessionCommandId&) const = default;
};

}  // namespace flatlog
