// The thread_stall fault: one process stops a thread of another at an arbitrary instruction.
#pragma once

#include <sys/types.h>

#include <vector>

#include "flatlog/types.h"

namespace flatlog {

// Makes this process obey stall_thread. Without it, the process ignores stall_thread.
void install_thread_stall_handler();

// Returns the threads of `process_id` that are named hot-* or disk-* and are runnable. If all of those sleep, as
// compact threads do, it returns them all. Returns none if the process has exited.
std::vector<pid_t> find_spinning_threads(pid_t process_id);

// Makes the thread spin in a signal handler for `duration_ns`. Does not wait, and does nothing if it has exited.
void stall_thread(pid_t process_id, pid_t thread_id, Nanoseconds duration_ns);

}  // namespace flatlog
