#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/record_queue.h"
#include "base/units.h"
#include "config/config.h"
#include "protocol/client_messages.h"

namespace flatlog {

// The unanswered requests of one connection.
struct ConnectionLoad {
  std::uint32_t request_count = 0;
  std::uint32_t size_bytes = 0;
  std::uint64_t period_number = 0;  // In which it last sent a request.
  Nanoseconds next_read_ns = 0;
  Nanoseconds light_start_ns = 0;  // Until then, a refusal keeps it from using the reserve.
  Nanoseconds pacing_end_ns = 0;   // Until then, a read takes at most one quantum.
};

// Keeps a bulk connection from crowding out the others of its client agent. OverloadController handles the rest.
// - A connection that dominates the agent is paused at its limit, so that it cannot crowd out the others.
// - While many clients are active, every connection is read at a limited rate, and a dominant one in small quanta, so
//   that no command waits behind a large batch. While log space is low, a dominant connection's rate is much lower,
//   and the rest of the log is left to the others.
// - While the leader refuses requests, no connection is paused, and what exceeds its limit is refused too.
// - After an overflow, a reserve of the agent's queue is kept for light connections, such as those of idle sessions.
class FlowControl {
 public:
  FlowControl(const Config& config, std::size_t max_request_count)
      : max_in_flight_bytes_(config.max_in_flight_bytes),
        quantum_bytes_(std::max(config.max_in_flight_bytes / kQuantumDivisor, kMaxRequestBytes)),
        overload_duration_ns_(config.election_timeout_ns),
        max_request_count_(max_request_count) {}

  // Returns whether a new period has started, for which the caller should call record_replica_load.
  bool advance_time(Nanoseconds now_ns) {
    now_ns_ = now_ns;
    if (now_ns < period_end_ns_) return false;
    period_end_ns_ = now_ns + kPeriodNs;
    ++period_number_;
    previous_active_count_ = std::exchange(active_count_, 0);
    return true;
  }

  // `datagram_request_count` is the replica's total. Each request of the last period counts as one active client.
  void record_replica_load(std::uint64_t datagram_request_count, bool is_log_space_low) {
    datagram_client_count_ = datagram_request_count - datagram_request_count_;
    datagram_request_count_ = datagram_request_count;
    is_log_space_low_ = is_log_space_low;
  }

  // Call once per period. Adds this agent's active connections to the replica's `total_count`, and reads the others'.
  void exchange_active_count(std::atomic<std::size_t>& total_count) {
    const std::size_t increase = previous_active_count_ - std::exchange(published_count_, previous_active_count_);
    other_agents_active_count_ = (total_count += increase) - published_count_;
  }

  // Returns whether the agent and its request `queue` have no room for a further request of this connection.
  [[nodiscard]] bool is_full(const ConnectionLoad& load, RecordQueue& queue) const {
    if (!is_overloaded() || is_light(load)) return request_count_ >= max_request_count_;
    return request_count_ >= max_request_count_ - (max_request_count_ / kReserveDivisor) ||
           !queue.has_free_fraction(kReserveDivisor);
  }
  // Call for each request that did not fit.
  void record_overflow(ConnectionLoad& load) {
    report_overload();
    load.light_start_ns = overload_end_ns_;
  }
  [[nodiscard]] bool is_overloaded() const { return now_ns_ < overload_end_ns_; }
  void report_overload() { overload_end_ns_ = now_ns_ + overload_duration_ns_; }

  // Returns the bytes that a connection may add before it is paused.
  [[nodiscard]] std::size_t get_allowance_bytes(const ConnectionLoad& load) const {
    if (is_overloaded()) return SIZE_MAX;
    // A connection at or above its limit is read only because it is not dominant.
    const std::size_t limit_bytes = get_limit_bytes();
    return load.size_bytes < limit_bytes ? limit_bytes - load.size_bytes : is_dominant(load) ? 0 : limit_bytes;
  }
  [[nodiscard]] bool is_read_due(const ConnectionLoad& load) const { return now_ns_ >= load.next_read_ns; }
  // Returns the maximum size of a connection's next read, which can complete any request.
  [[nodiscard]] std::size_t get_read_size_bytes(const ConnectionLoad& load) const {
    if (is_overloaded()) return SIZE_MAX;
    const std::size_t size_bytes = get_allowance_bytes(load) + kMaxRequestBytes;
    return now_ns_ < load.pacing_end_ns ? std::min(size_bytes, quantum_bytes_) : size_bytes;
  }
  // Call after adding the requests that were read. Each connection has a token bucket of one quantum.
  void record_read(ConnectionLoad& load, std::size_t size_bytes) {
    const bool saves_log_space = is_log_space_low_ && is_dominant(load) && !is_overloaded();
    if (count_used_shares() < (saves_log_space ? 2 : kShareCount)) return;
    const Nanoseconds interval_ns = saves_log_space ? kLowSpaceReadIntervalNs : kReadIntervalNs;
    const auto cost_ns = interval_ns * static_cast<Nanoseconds>(size_bytes) / static_cast<Nanoseconds>(quantum_bytes_);
    load.next_read_ns = std::max(load.next_read_ns, now_ns_ - interval_ns) + cost_ns;
    if (load.next_read_ns > now_ns_ && is_dominant(load)) load.pacing_end_ns = load.next_read_ns + kPacingDurationNs;
  }
  [[nodiscard]] bool must_pause(const ConnectionLoad& load) const { return get_allowance_bytes(load) == 0; }
  [[nodiscard]] bool may_resume(const ConnectionLoad& load) const {
    return is_overloaded() || !is_dominant(load) || load.size_bytes <= get_limit_bytes() / 4 * 3;
  }

  [[nodiscard]] bool must_refuse(const ConnectionLoad& load) const {
    return is_overloaded() && load.size_bytes >= get_limit_bytes();
  }

  // Call for each request that must_refuse. If many connections are at their limits, those hide the overload from the
  // sequencer, and the queue would grow again as soon as they were lifted.
  void record_refusal(const ConnectionLoad& load) {
    if (!is_dominant(load)) report_overload();
  }

  void add_request(ConnectionLoad& load, std::size_t size_bytes) {
    ++request_count_;
    ++load.request_count;
    load.size_bytes += size_bytes;
    if (std::exchange(load.period_number, period_number_) != period_number_) ++active_count_;
  }

  // `load` is null if the connection has closed. Replies do not carry their request's size, so each
  // one releases the mean size.
  void remove_request(ConnectionLoad* load) {
    --request_count_;
    if (load != nullptr) load->size_bytes -= load->size_bytes / load->request_count--;
  }

 private:
  // A connection is active if it sent a request in this period or in the previous one.
  static constexpr Nanoseconds kPeriodNs = 10 * kMillisecond;
  // Fewer active connections than this divide this multiple of max_in_flight_bytes among them.
  static constexpr std::size_t kShareCount = 12;
  // A connection is dominant if it has more than this fraction of the agent's unanswered requests.
  static constexpr std::size_t kDominanceDivisor = 8;
  static constexpr std::size_t kReserveDivisor = 8;
  static constexpr std::size_t kMaxLightRequestCount = 4;
  // A paced connection is read once per interval, for this fraction of max_in_flight_bytes. See journal/overload.md.
  static constexpr std::size_t kQuantumDivisor = 8;
  static constexpr Nanoseconds kReadIntervalNs = 100 * kMicrosecond;
  static constexpr Nanoseconds kLowSpaceReadIntervalNs = 2 * kMillisecond;
  static constexpr Nanoseconds kPacingDurationNs = 2 * kMillisecond;

  [[nodiscard]] std::size_t get_active_count() const {
    return std::max({active_count_, previous_active_count_, std::size_t{1}});
  }
  [[nodiscard]] std::size_t count_used_shares() const {
    return std::min(get_active_count() + other_agents_active_count_ + datagram_client_count_, kShareCount);
  }
  [[nodiscard]] std::size_t get_limit_bytes() const { return max_in_flight_bytes_ * kShareCount / count_used_shares(); }
  [[nodiscard]] bool is_light(const ConnectionLoad& load) const {
    return load.request_count < kMaxLightRequestCount && now_ns_ >= load.light_start_ns;
  }
  [[nodiscard]] bool is_dominant(const ConnectionLoad& load) const {
    return load.request_count * kDominanceDivisor > request_count_;
  }

  std::size_t max_in_flight_bytes_;
  std::size_t quantum_bytes_;
  Nanoseconds overload_duration_ns_;
  std::size_t max_request_count_;
  std::size_t request_count_ = 0;
  Nanoseconds now_ns_ = 0;
  Nanoseconds overload_end_ns_ = 0;
  Nanoseconds period_end_ns_ = 0;
  std::uint64_t period_number_ = 1;
  std::size_t active_count_ = 0;
  std::size_t previous_active_count_ = 0;
  std::size_t published_count_ = 0;
  std::size_t other_agents_active_count_ = 0;
  std::uint64_t datagram_request_count_ = 0;
  std::size_t datagram_client_count_ = 0;
  bool is_log_space_low_ = false;
};

}  // namespace flatlog
