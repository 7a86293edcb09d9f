#pragma once

#include <cstdint>
#include <span>

#include "node/sequencer/overload_detector.h"
#include "node/sequencer/request_interval_controller.h"

namespace flatlog {

// Bounds the wait of commands and queries in an overload, by the delay that it measures above the unloaded one.
// - Each connection gets an equal request interval. Clients that keep to it relieve even a leader that has no time to
//   refuse.
// - The entries in flight are limited to what is applied within the allowed delay. Queries, and requests above their
//   connection's share, are refused first.
// See docs/architecture.md and journal/overload.md.
class OverloadController {
 public:
  struct Request {
    std::size_t connection_index = 0;
    Nanoseconds input_delay_ns = 0;
    bool is_query = false;
  };

  OverloadController(Arena& arena, std::size_t connection_count);

  // Call when a leader starts to serve, and when it stops.
  void restart(Nanoseconds now_ns, Index last_index, Index applied_index);
  // Call for each command and query that reaches the sequencer.
  void record_request(const Request& request) {
    meter_.record_request(request.input_delay_ns);
    std::uint32_t& period_number = period_numbers_[request.connection_index];
    active_count_ += period_number != period_number_ ? 1 : 0;
    period_number = period_number_;
  }
  // Call only for a request that would otherwise be accepted. `in_flight_count` entries are appended and not applied.
  bool try_admit_request(const Request& request, Index in_flight_count, Nanoseconds now_ns) {
    return !overload_ || try_admit_in_overload(*overload_, request, in_flight_count, now_ns);
  }
  // Call after each cycle's appends.
  void record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index);

  // Returns 0 outside an overload.
  [[nodiscard]] Nanoseconds get_request_interval_ns() const { return overload_ ? overload_->interval_ns : 0; }

 private:
  struct Overload {
    RequestIntervalController interval_controller;
    Nanoseconds interval_ns = 0;
    Nanoseconds unloaded_delay_ns = 0;
    Nanoseconds drain_interval_ns = 0;  // Between two measurements of that.
    Nanoseconds drain_start_ns = 0;     // The drain lasts until the meter has seen a short queue.
    Nanoseconds recent_stall_ns = 0;
    // Limits of the entries in flight.
    Index max_count = 0;
    Index max_low_priority_count = 0;
    Index max_unloaded_count = 0;
    // Of the current sample.
    std::uint64_t refused_count = 0;
    std::uint64_t refused_share_count = 0;  // Commands within their connection's share.
  };

  [[nodiscard]] std::size_t get_active_count() const { return std::max(active_count_, previous_active_count_); }
  bool try_admit_in_overload(Overload& overload, const Request& request, Index in_flight_count, Nanoseconds now_ns);
  void update_typical_delay(Nanoseconds commit_delay_ns);
  void update_rates(const DelaySample& sample);
  static void update_unloaded_delay(Overload& overload, Nanoseconds measured_delay_ns);
  // Returns false if the overload has ended.
  bool update_overload(Overload& overload, const DelaySample& sample, Nanoseconds now_ns) const;

  DelayMeter meter_;
  OverloadDetector detector_;
  std::optional<Overload> overload_;

  // Both by connection.
  std::span<RequestPacer> pacers_;
  std::span<std::uint32_t> period_numbers_;  // In which it last sent a request.
  std::uint32_t period_number_ = 1;
  Nanoseconds period_end_ns_ = 0;
  std::size_t active_count_ = 0;
  std::size_t previous_active_count_ = 0;

  Nanoseconds typical_delay_ns_ = 0;  // The median commit delay of the last seconds without an overload.
  // Moving averages, per nanosecond.
  double request_rate_ = 0;
  double admission_rate_ = 0;
  double apply_rate_ = 0;
  double peak_apply_rate_ = 0;  // Falls more slowly, so that a stall does not lower the limits.
};

}  // namespace flatlog
