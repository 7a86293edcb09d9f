#include "os/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/bytes.h"
#include "base/logging.h"
#include "base/units.h"

// glibc's other name for clone. ThreadSanitizer intercepts `clone` as a fork, and its handler in the child, which
// shares the caller's thread state, makes it ignore the caller's locks.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace flatlog {
namespace {

constexpr std::size_t kStackSizeBytes = 64 * kKibibyte;

// It shares the creating thread's thread-local storage, so it makes only raw system calls.
[[gnu::no_sanitize("address", "thread", "undefined")]] int wait_for_parent_exit(void* read_end) {
  if (syscall(SYS_dup3, *static_cast<const int*>(read_end), STDIN_FILENO, 0) < 0) return 1;
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) return 1;
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  char byte = 0;
  return static_cast<int>(syscall(SYS_read, STDIN_FILENO, &byte, sizeof(byte)));
}

}  // namespace

AddressSpaceHolder::AddressSpaceHolder() : stack_(kStackSizeBytes) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("cannot create a pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  // The argument is at the far end of the child's stack, so that it outlives this call.
  store_struct(stack_, read_end_.get());

  // The child inherits the mask, and so runs none of this process's handlers.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  // Without an exit signal, an embedding program's own wait calls do not see the child.
  process_id_ = __clone(wait_for_parent_exit, stack_.data() + stack_.size(), CLONE_VM, stack_.data());
  if (process_id_ < 0)
    log_message(LogLevel::kWarning, "cannot start the memory holder, so peers notice a crash later: {}",
                describe_errno(errno));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

AddressSpaceHolder::~AddressSpaceHolder() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, __WCLONE));
}

}  // namespace flatlog
