#include "bench/probe_threads.h"

#include <sys/prctl.h>

#include <algorithm>

#include "base/units.h"
#include "bench/events.h"
#include "bench/progress.h"
#include "bench/thread_group.h"
#include "os/linux_clock.h"

namespace flatlog::bench {

ProbeSchedule::ProbeSchedule(std::uint64_t rate, Nanoseconds duration_ns)
    : interval_ns_(kSecond / static_cast<double>(rate)),
      count_(std::max<std::size_t>(static_cast<std::size_t>(static_cast<double>(duration_ns) / interval_ns_), 1)) {}

void ProbeSchedule::start_schedule() { start_ns_ = read_monotonic_ns() + (200 * kMillisecond); }

void run_probe_threads(std::string title, const ProbeSchedule& schedule, std::size_t thread_count, const CpuList& cpus,
                       const ProbeFunction& function) {
  ProgressBar progress(std::move(title));
  ThreadGroup threads;
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads.start_thread("probe", cpus.empty() ? CpuList{} : CpuList{cpus.at(index)},
                         [&function, index](const std::stop_token& stop) {
                           prctl(PR_SET_TIMERSLACK, 1UL);
                           function(index, stop);
                         });
  }
  wait_until(
      [&] {
        threads.throw_if_failed();
        progress.show_progress(static_cast<double>(schedule.count_due(read_monotonic_ns())) /
                               static_cast<double>(schedule.get_count()));
        return threads.is_finished();
      },
      kEndOfTime);
  threads.stop_threads();
}

}  // namespace flatlog::bench
