#include "os/clone_process.h"

#include <sched.h>

#include <csignal>

// glibc's other name for clone. ThreadSanitizer intercepts `clone` as a fork, and its handler in the child, which
// shares the caller's thread state, makes it ignore the caller's locks.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace flatlog {

pid_t clone_process(int (*function)(void*), void* argument, MutableBytes stack) {
  // The child inherits the mask, and so runs none of this process's handlers.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  // Without an exit signal, an embedding program's own wait calls do not see the child.
  const pid_t process_id = __clone(function, stack.data() + stack.size(), CLONE_VM, argument);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return process_id;
}

}  // namespace flatlog
