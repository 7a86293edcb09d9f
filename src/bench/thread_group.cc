#include "bench/thread_group.h"

#include <pthread.h>

#include "os/cpu_set.h"

namespace flatlog::bench {

ThreadGroup::~ThreadGroup() { stop_source_.request_stop(); }

void ThreadGroup::start_thread(std::string name, CpuList cpus, Function function) {
  ++running_count_;
  threads_.emplace_back([this, name = std::move(name), cpus = std::move(cpus), function = std::move(function)] {
    try {
      pthread_setname_np(pthread_self(), name.c_str());
      set_thread_affinity(cpus);
      function(stop_source_.get_token());
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
    }
    --running_count_;
  });
}

void ThreadGroup::throw_if_failed() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

void ThreadGroup::stop_threads() {
  stop_source_.request_stop();
  threads_.clear();
  throw_if_failed();
}

}  // namespace flatlog::bench
