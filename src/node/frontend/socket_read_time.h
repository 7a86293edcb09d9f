#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// When a worker last read a socket, to within a few microseconds.
struct alignas(kCacheLineBytes) SocketReadTime {
  // Returns a time before which the socket's unread datagrams probably did not arrive.
  [[nodiscard]] Nanoseconds get_oldest_arrival_ns() const {
    const Nanoseconds arrival_ns = backlog_time_ns.load(std::memory_order_relaxed);
    return arrival_ns != 0 ? arrival_ns : time_ns.load(std::memory_order_relaxed);
  }

  std::atomic<Nanoseconds> time_ns;
  // When the last datagram that was read had arrived, or 0 without a backlog.
  std::atomic<Nanoseconds> backlog_time_ns;
};

// Returns the socket other than `own_index` that is furthest behind, if it is behind `limit_ns`.
inline std::optional<std::size_t> find_oldest_socket(std::span<const SocketReadTime> read_times, std::size_t own_index,
                                                     Nanoseconds limit_ns) {
  std::optional<std::size_t> oldest_index;
  for (std::size_t index = 0; index < read_times.size(); ++index) {
    const Nanoseconds arrival_ns = read_times[index].get_oldest_arrival_ns();
    if (index == own_index || arrival_ns >= limit_ns) continue;
    limit_ns = arrival_ns;
    oldest_index = index;
  }
  return oldest_index;
}

}  // namespace flatlog
