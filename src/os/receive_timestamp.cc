#include "os/receive_timestamp.h"

#include <cstring>

#include "base/check.h"
#include "base/units.h"
#include "os/linux_clock.h"
#include "os/wall_time_converter.h"

namespace flatlog {
namespace {

Nanoseconds convert_to_ns(const timespec& time) { return (time.tv_sec * kSecond) + time.tv_nsec; }

Nanoseconds read_clock_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return convert_to_ns(time);
}

// Within one tick the coarse clocks differ by exactly the offset, even if the thread stalls between the two reads.
Nanoseconds read_wall_offset_ns() {
  for (;;) {
    const Nanoseconds tick_ns = read_clock_ns(CLOCK_MONOTONIC_COARSE);
    const Nanoseconds wall_ns = read_clock_ns(CLOCK_REALTIME_COARSE);
    if (read_clock_ns(CLOCK_MONOTONIC_COARSE) == tick_ns) return wall_ns - tick_ns;
  }
}

Nanoseconds convert_wall_time(Nanoseconds wall_time_ns) {
  alignas(kCacheLineBytes) static constinit WallTimeConverter converter;
  const Nanoseconds offset_ns = read_wall_offset_ns();
  return converter.convert_to_monotonic(wall_time_ns, offset_ns, read_monotonic_ns());
}

}  // namespace

void enable_receive_timestamps(int socket) {
  convert_wall_time(0);  // Records the offset before the first packet arrives.
  const int is_enabled = 1;
  CHECK(setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled)) == 0);
}

Nanoseconds get_arrival_time_ns(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS) return 0;
  timespec wall_time{};
  std::memcpy(&wall_time, CMSG_DATA(header), sizeof(wall_time));
  return convert_wall_time(convert_to_ns(wall_time));
}

}  // namespace flatlog
