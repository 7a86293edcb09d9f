#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/counter.h"
#include "base/seqlock.h"
#include "protocol/stalls.h"

namespace flatlog {

// The stalls that this process has seen as the leader. The sequencer adds them, and any thread reads them.
class StallLog {
 public:
  static constexpr std::size_t kCapacity = 512;
  // The lower bounds of the durations for which stalls are counted.
  static constexpr std::array kMinDurationsNs{Nanoseconds{0}, 5 * kMillisecond, 20 * kMillisecond, 100 * kMillisecond};

  struct CauseCounters {
    std::array<Counter, kMinDurationsNs.size()> stall_counts;  // Each also counts the stalls of the later ones.
    Counter duration_ns;
    Counter command_count;
  };

  // Only the longest stall of a cause in each second is kept, so that a noisy host overwrites little.
  void add_stall(Stall stall) {
    CauseCounters& counters = counters_[static_cast<std::size_t>(stall.cause)];
    for (std::size_t index = 0; index < kMinDurationsNs.size(); ++index) {
      if (stall.duration_ns >= kMinDurationsNs[index]) counters.stall_counts[index].add();
    }
    counters.duration_ns.add(stall.duration_ns);
    counters.command_count.add(stall.command_count);

    std::uint64_t& number = latest_numbers_[static_cast<std::size_t>(stall.cause)];
    const Stall latest = stalls_[number % kCapacity].load();
    if (number != 0 && latest.number == number && latest.wall_time_ns / kSecond == stall.wall_time_ns / kSecond) {
      if (latest.duration_ns > stall.duration_ns) stall = latest;
      stall.stall_count = latest.stall_count + 1;
    } else {
      number = last_number_ + 1;
    }
    stall.number = number;
    stalls_[number % kCapacity].store(stall);
    if (number > last_number_) last_number_ = number;
  }

  // Fills `buffer` with the stalls up to `max_number`, newest first, and returns the filled part.
  [[nodiscard]] std::span<const Stall> copy_stalls(std::uint64_t max_number, std::span<Stall> buffer) const {
    std::size_t count = 0;
    for (std::uint64_t number = std::min(max_number, last_number_.load()); number > 0 && count < buffer.size();) {
      buffer[count] = stalls_[number % kCapacity].load();
      if (buffer[count].number != number--) break;
      ++count;
    }
    return buffer.first(count);
  }

  // In the order of kStallCauseNames.
  [[nodiscard]] std::span<const CauseCounters> get_counters() const { return counters_; }

 private:
  std::array<Seqlock<Stall>, kCapacity> stalls_;
  std::atomic<std::uint64_t> last_number_ = 0;
  std::array<std::uint64_t, kStallCauseNames.size()> latest_numbers_{};  // By cause.
  std::array<CauseCounters, kStallCauseNames.size()> counters_;
};

}  // namespace flatlog
