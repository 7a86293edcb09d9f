#pragma once

#include <unistd.h>

#include <csignal>

namespace flatlog {

// Calls `end_process` after one second, from a signal handler. It precedes a process's last message, whose write blocks
// if the reader has stopped reading.
inline void arm_exit_deadline(void (*end_process)(int) = [](int /*signal_number*/) { _exit(1); }) {
  static_cast<void>(std::signal(SIGALRM, end_process));
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  alarm(1);
}

}  // namespace flatlog
