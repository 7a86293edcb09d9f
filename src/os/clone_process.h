#pragma once

#include <sys/types.h>

#include "base/bytes.h"
#include "base/units.h"

namespace flatlog {

inline constexpr std::size_t kCloneStackSizeBytes = 64 * kKibibyte;

// Runs `function(argument)` on `stack`, in a child process that shares this one's address space and has all signals
// blocked. It also shares the calling thread's thread-local storage, so `function` may make only raw system calls.
// Returns the process id, which waitpid needs __WCLONE for, or -1 with errno set.
pid_t clone_process(int (*function)(void*), void* argument, MutableBytes stack);

}  // namespace flatlog
