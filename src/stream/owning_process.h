#pragma once

#include "base/check.h"
#include "base/process_token.h"

namespace flatlog {

// The process that created a log reader. A forked child shares the reader's sockets with that process and has none of
// its threads, so it can neither use nor destroy the reader.
class OwningProcess {
 public:
  [[nodiscard]] bool is_current() const { return token_ == get_process_token(); }

  // Throws Error in a forked child.
  void check_is_current() const {
    if (!is_current()) throw_error("the subscription belongs to a parent process; open a new one after fork()");
  }

 private:
  std::uint64_t token_ = get_process_token();
};

}  // namespace flatlog
