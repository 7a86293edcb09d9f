#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/arena.h"
#include "base/fixed_queue.h"
#include "node/queue_progress.h"
#include "protocol/queue_monitor.h"

namespace flatlog {

// The leader's part of the overload control. While a queue of commands or of queries stands, it gives the target that
// the clients' ConcurrencyLimiter holds. If the backlog keeps growing nevertheless, it refuses what would wait too
// long. See docs/internals/architecture.md and journal/standing-queues.md.
class OverloadController {
 public:
  struct Request {
    std::size_t connection_index = 0;
    Nanoseconds input_delay_ns = 0;  // In sockets and queues.
    bool is_query = false;
    bool is_datagram = false;
  };

  OverloadController(Arena& arena, std::size_t connection_count);

  // Call when a leader starts to serve, and when it stops.
  void restart(const QueueProgress& commands, const QueueProgress& queries);
  // Call for each command and query that reaches the sequencer, or once for `count` equal ones.
  void record_request(const Request& request, Nanoseconds now_ns, std::size_t count = 1) {
    get_queue(request).input_delay.add_value(request.input_delay_ns, static_cast<std::int64_t>(count));
    Nanoseconds& time_ns = connections_[request.connection_index].request_time_ns;
    active_count_ += std::exchange(time_ns, now_ns) <= period_start_ns_ ? 1 : 0;
  }
  // Call only for a request that would otherwise be accepted, with the backlog of its kind.
  bool try_admit_request(const Request& request, std::uint64_t backlog_count, Nanoseconds now_ns) {
    const bool may_refuse = get_queue(request).is_refusing || request.input_delay_ns > kMaxInputDelayNs;
    return !may_refuse || try_admit_within_limit(request, backlog_count, now_ns);
  }
  // Call after each cycle's appends.
  void record_cycle(Nanoseconds now_ns, const QueueProgress& commands, const QueueProgress& queries);

  // Unless it returns true, try_admit_request accepts every command of a connection, and need not be called for it.
  [[nodiscard]] bool may_refuse_commands() const { return commands_.state.is_refusing; }
  [[nodiscard]] bool is_overloaded() const { return queue_target_ != 0; }
  // Returns the value of ReplyHeader::queue_target.
  [[nodiscard]] std::uint16_t get_queue_target() const { return queue_target_; }

 private:
  static constexpr Nanoseconds kMaxInputDelayNs = 2 * QueueMonitor::kLongQueueNs;

  struct ConnectionState {
    Nanoseconds request_time_ns = 0;    // Of its latest request.
    Nanoseconds share_end_time_ns = 0;  // Until when its admitted requests use its share.
  };

  struct Mean {
    void add_value(Nanoseconds value_ns, std::int64_t value_count = 1) {
      total_ns += value_ns * value_count;
      count += value_count;
    }
    [[nodiscard]] Nanoseconds get_value() const { return count == 0 ? 0 : total_ns / count; }

    Nanoseconds total_ns = 0;
    std::int64_t count = 0;
  };

  // A request whose delay is measured.
  struct Probe {
    std::uint64_t number = 0;
    Nanoseconds arrival_time_ns = 0;
  };

  struct QueueState {
    Probe last_probe;
    std::uint64_t sampled_count = 0;  // The served_count at the last sample.
    Nanoseconds next_probe_ns = 0;
    Nanoseconds next_sample_ns = 0;
    Mean input_delay;  // Since the last probe.
    Mean delay;        // Since the last sample.
    QueueMonitor monitor{QueueMonitor::kShortQueueNs};
    BacklogGrowth growth;      // Since the last sample without a queue.
    double max_rate = 0;       // Since the queue began to stand.
    double expected_rate = 0;  // The same, or since the monitor accepted a longer delay.
    bool is_refusing = false;
  };

  struct Queue {
    FixedQueue<Probe> probes;
    QueueState state;
  };

  [[nodiscard]] QueueState& get_queue(const Request& request) {
    return (request.is_query ? queries_ : commands_).state;
  }
  bool try_admit_within_limit(const Request& request, std::uint64_t backlog_count, Nanoseconds now_ns);
  // Returns whether it has taken a sample.
  static bool measure_queue(Queue& queue, const QueueProgress& progress, Nanoseconds now_ns);
  static void take_sample(QueueState& queue, const QueueProgress& progress, Nanoseconds now_ns);

  Queue commands_;
  Queue queries_;
  std::uint16_t queue_target_ = 0;

  std::span<ConnectionState> connections_;
  // A connection is active if it sent a request in this period or in the previous one.
  Nanoseconds period_start_ns_ = 0;
  std::size_t active_count_ = 0;
  std::size_t previous_active_count_ = 0;
};

}  // namespace flatlog
