#include "os/address_space_holder.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/bytes.h"
#include "base/logging.h"
#include "os/clone_process.h"

namespace flatlog {
namespace {

[[gnu::no_sanitize("address", "thread", "undefined")]] int wait_for_parent_exit(void* read_end) {
  if (syscall(SYS_dup3, *static_cast<const int*>(read_end), STDIN_FILENO, 0) < 0) return 1;
  if (syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) return 1;
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  char byte = 0;
  return static_cast<int>(syscall(SYS_read, STDIN_FILENO, &byte, sizeof(byte)));
}

}  // namespace

AddressSpaceHolder::AddressSpaceHolder() : stack_(kCloneStackSizeBytes) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("cannot create a pipe");
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  // The argument is at the far end of the child's stack, so that it outlives this call.
  store_struct(stack_, read_end_.get());
  process_id_ = clone_process(wait_for_parent_exit, stack_.data(), stack_);
  if (process_id_ < 0)
    log_message(LogLevel::kWarning, "cannot start the memory holder, so peers notice a crash later: {}",
                describe_errno(errno));
}

AddressSpaceHolder::~AddressSpaceHolder() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, __WCLONE));
}

}  // namespace flatlog
