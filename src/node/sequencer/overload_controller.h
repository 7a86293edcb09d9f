#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "node/sequencer/overload_detector.h"
#include "node/sequencer/request_interval_controller.h"

namespace flatlog {

// Bounds the wait of commands and queries in an overload, by the delay that it measures above the normal one.
// - Each connection gets an equal request interval. Clients that keep to it relieve even a leader that has no time to
//   refuse.
// - The entries in flight are limited to what is applied within the allowed delay. Requests above their connection's
//   share are refused first, and those of a connection far below it never.
// See docs/internals/architecture.md and journal/overload.md.
class OverloadController {
 public:
  struct Request {
    std::size_t connection_index = 0;
    Nanoseconds input_delay_ns = 0;
    bool is_query = false;
    bool is_datagram = false;
  };

  OverloadController(Arena& arena, std::size_t connection_count);

  // Call when a leader starts to serve, and when it stops.
  void restart(Nanoseconds now_ns, Index last_index, Index applied_index);
  // Call for each command and query that reaches the sequencer, or once for `count` equal ones.
  void record_request(const Request& request, Nanoseconds now_ns, std::size_t count = 1) {
    meter_.record_request(request.input_delay_ns, count);
    ConnectionState& connection = connections_[request.connection_index];
    active_count_ += connection.request_time_ns <= period_start_ns_ ? 1 : 0;
    const Nanoseconds gap_ns = std::min(now_ns - std::exchange(connection.request_time_ns, now_ns), kMaxGapNs);
    connection.mean_gap_ns += (gap_ns - connection.mean_gap_ns) / kGapAveragingCount;
    for (; count > 1 && connection.mean_gap_ns >= kGapAveragingCount; --count) {
      connection.mean_gap_ns -= connection.mean_gap_ns / kGapAveragingCount;
    }
  }
  // Call for each request that is refused because the ring or log is full.
  void record_overflow() { meter_.record_overflow(); }
  // Call when a client agent begins to refuse requests for lack of room. It then limits each connection for a while, so
  // the queue rises and falls, and would never count as a standing one.
  void record_agent_overflow() { has_agent_overflow_ = true; }
  // Call only for a request that would otherwise be accepted. `in_flight_count` entries are appended and not applied.
  bool try_admit_request(const Request& request, Index in_flight_count, Nanoseconds now_ns) {
    if (overload_ && !try_admit_in_overload(*overload_, request, in_flight_count, now_ns)) return false;
    if (!overload_ && is_in_lasting_backlog(request) && !try_admit_late_request(request, now_ns)) return false;
    if (request.is_query) meter_.record_accepted_query();
    return true;
  }
  // `round_trip_ns` is the shortest to a majority.
  void set_round_trip(Nanoseconds round_trip_ns) { round_trip_ns_ = round_trip_ns; }
  // Call after each cycle's appends.
  void record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index);

  // Unless it returns true, try_admit_request accepts every command of a connection, and need not be called for it.
  [[nodiscard]] bool is_overloaded() const { return overload_.has_value(); }
  [[nodiscard]] std::size_t get_active_count() const { return std::max(active_count_, previous_active_count_); }
  // Returns 0 outside an overload.
  [[nodiscard]] Nanoseconds get_request_interval_ns() const { return overload_ ? overload_->interval_ns : 0; }

 private:
  static constexpr Nanoseconds kMaxGapNs = 4 * kMaxRequestIntervalNs;
  static constexpr Nanoseconds kMaxBacklogNs = 100 * kMillisecond;
  static constexpr Nanoseconds kGapAveragingCount = 4;

  struct ConnectionState {
    Nanoseconds request_time_ns = 0;  // Of its latest request.
    Nanoseconds mean_gap_ns = 0;      // A moving average of the time between two.
    RequestPacer pacer;
  };

  // The commit delay has been above its target, and within a factor of two of `delay_ns`, for the duration.
  struct SteadyExcess {
    Nanoseconds delay_ns = 0;
    double initial_apply_rate = 0;
    Nanoseconds duration_ns = 0;
  };

  struct Overload {
    RequestIntervalController interval_controller;
    Nanoseconds start_ns = 0;
    Nanoseconds interval_ns = 0;
    Nanoseconds enforced_interval_ns = 0;  // Follows a rise of interval_ns only as fast as clients can.
    Nanoseconds recent_stall_ns = 0;
    SteadyExcess excess;
    // Limits of the entries in flight.
    Index max_count = 0;
    Index max_low_priority_count = 0;
    bool refuses_all = false;
    // Of the current sample.
    std::uint64_t refused_count = 0;
    std::uint64_t refused_share_count = 0;  // Requests within their connection's share.
    std::uint64_t limited_count = 0;        // Requests of connections that use all of their share.
  };

  [[nodiscard]] Nanoseconds get_base_delay_ns() const;
  [[nodiscard]] Nanoseconds get_normal_delay_ns() const;
  // A connection is paused instead, and the library's congestion window keeps its backlog out of the datagram sockets.
  [[nodiscard]] bool is_in_lasting_backlog(const Request& request) const {
    return request.is_datagram && request.input_delay_ns >= kMaxBacklogNs && backlog_duration_ns_ >= kMaxBacklogNs / 2;
  }
  bool try_admit_late_request(const Request& request, Nanoseconds now_ns);
  bool try_admit_in_overload(Overload& overload, const Request& request, Index in_flight_count, Nanoseconds now_ns);
  void update_typical_delay(Nanoseconds commit_delay_ns);
  void update_rates(const DelaySample& sample);
  void start_overload(const DelaySample& sample, Nanoseconds now_ns);
  void revise_unloaded_delay(Overload& overload, const DelaySample& sample);
  // Returns false if the overload has ended.
  bool update_overload(Overload& overload, const DelaySample& sample);

  DelayMeter meter_;
  OverloadDetector detector_{true};
  std::optional<Overload> overload_;
  Nanoseconds backlog_duration_ns_ = 0;  // For which requests have been read steadily, but late.
  bool has_agent_overflow_ = false;      // Since the last sample.

  std::span<ConnectionState> connections_;
  Nanoseconds period_start_ns_ = 0;
  std::size_t active_count_ = 0;
  std::size_t previous_active_count_ = 0;

  Nanoseconds min_delay_ns_ = 0;       // The shortest commit delay of this term.
  Nanoseconds unloaded_delay_ns_ = 0;  // The same, unless revise_unloaded_delay has changed it.
  Nanoseconds typical_delay_ns_ = 0;   // The median commit delay of the last seconds without an overload.
  Nanoseconds round_trip_ns_ = 0;
  // Moving averages, per nanosecond.
  double request_rate_ = 0;
  double admission_rate_ = 0;
  double apply_rate_ = 0;
  double peak_apply_rate_ = 0;  // Falls more slowly, so that a stall does not lower the limits.
};

}  // namespace flatlog
