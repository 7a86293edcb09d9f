#pragma once

#include <sys/mman.h>

#include "base/allocation_counter.h"
#include "base/arena.h"

namespace flatlog {

// Returns whether lock_program_memory has an effect in this process and its children.
inline bool can_lock_all_memory() {
#ifdef FLATLOG_SANITIZER_ALLOCATOR
  return false;
#else
  const Arena address_space;
  return mlockall(MCL_CURRENT | MCL_ONFAULT) == 0 && munlockall() == 0;
#endif
}

}  // namespace flatlog
