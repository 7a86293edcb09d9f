#include "bench/thread_group.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>

#include "base/check.h"

namespace flatlog::bench {

void set_thread_affinity(const CpuList& cpus) {
  if (cpus.empty()) return;
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  if (sched_setaffinity(0, sizeof mask, &mask) != 0) {
    throw_error("cannot run a thread on CPUs {}; configure CPUs that this process may use", fmt::join(cpus, ", "));
  }
}

void set_idle_priority() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_IDLE, &parameters);
}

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
