#include "os/linux_clock.h"

#include <chrono>
#include <fstream>
#include <string>

#include "base/units.h"

namespace flatlog {

Nanoseconds read_monotonic_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Nanoseconds LinuxClock::get_wall_ns() const {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

// A kernel without time namespaces lacks the file.
Nanoseconds LinuxClock::read_namespace_offset_ns() const {
  std::ifstream file("/proc/self/timens_offsets");
  std::string clock_name;
  for (Nanoseconds offset_s = 0, offset_ns = 0; file >> clock_name >> offset_s >> offset_ns;) {
    if (clock_name == "monotonic") return (offset_s * kSecond) + offset_ns;
  }
  return 0;
}

void LinuxClock::sleep_for(Nanoseconds duration_ns) {
  std::unique_lock lock(mutex_);
  if (duration_ns <= 0 && !is_stop_requested_) return;  // The kernel would add its timer slack.
  if (stop_condition_.wait_for(lock, std::chrono::nanoseconds(duration_ns), [this] { return is_stop_requested_; })) {
    throw TaskStopped{};
  }
}

void LinuxClock::sleep_until_notified(WakeSignal& signal, Nanoseconds timeout_ns) {
  signal.wait_for(timeout_ns);
  const std::scoped_lock lock(mutex_);
  if (is_stop_requested_) throw TaskStopped{};
}

void LinuxClock::request_stop() {
  const std::scoped_lock lock(mutex_);
  is_stop_requested_ = true;
  stop_condition_.notify_all();
}

}  // namespace flatlog
