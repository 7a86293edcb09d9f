#include "c_api/background_task.h"

#include <poll.h>
#include <pthread.h>

#include <csignal>
#include <utility>

#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

BackgroundTask::BackgroundTask(std::function<Nanoseconds()> run_work)
    : run_work_(std::move(run_work)), thread_([this] { run_thread(); }) {}

BackgroundTask::~BackgroundTask() {
  is_stopping_ = true;
  wake_thread();
  thread_.join();
}

void BackgroundTask::run_thread() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pthread_setname_np(pthread_self(), "flatlog-session");
  while (!is_stopping_) {
    const Nanoseconds sleep_ns = run_work_();
    pollfd descriptor{.fd = wake_signal_.get_descriptor(), .events = POLLIN};
    const timespec timeout{.tv_sec = sleep_ns / kSecond, .tv_nsec = sleep_ns % kSecond};
    if (ppoll(&descriptor, 1, sleep_ns == kNoDeadline ? nullptr : &timeout, nullptr) > 0) {
      static_cast<void>(wake_signal_.try_decrement());
      is_wake_pending_ = false;
    }
  }
}

}  // namespace flatlog
