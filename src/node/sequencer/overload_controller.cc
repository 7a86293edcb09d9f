#include "node/sequencer/overload_controller.h"

#include <algorithm>
#include <cmath>

namespace flatlog {
namespace {

constexpr Nanoseconds kSampleIntervalNs = kMillisecond;
constexpr Nanoseconds kProbeIntervalNs = 100 * kMicrosecond;
constexpr std::size_t kMaxProbeCount = 4096;
constexpr Nanoseconds kActivePeriodNs = 100 * kMillisecond;
// The queue of fewer connections may be the full window of one, which the others' limits would not shorten. So they
// keep their own longer targets, and are refused only after this many rises of a long backlog.
constexpr std::size_t kMinActiveCount = 12;
constexpr int kMinRiseCount = 24;
// The connections' shares add up to this fraction of the capacity, so that a queue drains although all use theirs.
constexpr double kSharedFraction = 0.5;
constexpr double kBurstCount = 4;  // Of a connection's share.
constexpr std::uint64_t kMinBacklogCount = 4;
// A target that lowers the rate to this fraction is below the delay of the path.
constexpr double kMinRateFraction = 0.75;

}  // namespace

OverloadController::OverloadController(Arena& arena, std::size_t connection_count)
    : commands_{{arena, kMaxProbeCount}, {}},
      queries_{{arena, kMaxProbeCount}, {}},
      connections_(arena.allocate_array<ConnectionState>(connection_count)) {}

void OverloadController::restart(const QueueProgress& commands, const QueueProgress& queries) {
  const auto restart_queue = [](Queue& queue, const QueueProgress& progress) {
    while (!queue.probes.empty()) queue.probes.pop();
    queue.state = {.last_probe = {progress.admitted_count}, .sampled_count = progress.served_count};
  };
  restart_queue(commands_, commands);
  restart_queue(queries_, queries);
  queue_target_ = 0;
}

bool OverloadController::try_admit_within_limit(const Request& request, std::uint64_t backlog_count,
                                                Nanoseconds now_ns) {
  const QueueMonitor& monitor = get_queue(request).monitor;
  // A connection is paused instead, and the library's congestion window keeps its backlog out of the datagram sockets.
  const bool is_late =
      request.is_datagram && request.input_delay_ns > kMaxInputDelayNs && monitor.is_long_queue_standing();
  if (!is_late && !get_queue(request).is_refusing) return true;
  const auto target_ns = static_cast<double>(monitor.get_target_delay_ns());
  const double wait_ns = static_cast<double>(backlog_count) / monitor.get_usual_rate();
  if (wait_ns > target_ns + QueueMonitor::kMaxQueueNs && backlog_count >= kMinBacklogCount) return false;
  // The time for one request of each connection.
  const double round_ns =
      static_cast<double>(std::max(active_count_, previous_active_count_)) / monitor.get_usual_rate();
  // Refusing late requests lowers the rate, which must not lower the shares in turn.
  const double interval_ns =
      round_ns / kSharedFraction * (is_late ? monitor.get_usual_rate() / get_queue(request).max_rate : 1);
  Nanoseconds& end_time_ns = connections_[request.connection_index].share_end_time_ns;
  if (static_cast<double>(end_time_ns - now_ns) < kBurstCount * interval_ns) {
    end_time_ns = std::max(end_time_ns, now_ns) + static_cast<Nanoseconds>(interval_ns);
    return true;
  }
  return !is_late && wait_ns < target_ns + round_ns;
}

void OverloadController::record_cycle(Nanoseconds now_ns, const QueueProgress& commands, const QueueProgress& queries) {
  const bool has_command_sample = measure_queue(commands_, commands, now_ns);
  if (!measure_queue(queries_, queries, now_ns) && !has_command_sample) return;
  if (now_ns >= period_start_ns_ + kActivePeriodNs) {
    period_start_ns_ = now_ns;
    previous_active_count_ = std::exchange(active_count_, 0);
  }
  queue_target_ = 0;
  for (Queue* queue : {&commands_, &queries_}) {
    QueueMonitor& monitor = queue->state.monitor;
    // The requests of this kind have ended, so no completion will end their overload.
    if (monitor.is_standing() && queue->probes.empty() && now_ns > queue->state.next_sample_ns + kActivePeriodNs) {
      monitor.record_empty_queue();
      queue->state.is_refusing = false;
    }
    if (!monitor.is_standing() || std::max(active_count_, previous_active_count_) < kMinActiveCount) continue;
    queue->state.is_refusing = true;
    queue_target_ =
        std::max(queue_target_, encode_queue_target(monitor.get_target_delay_ns() - monitor.get_unloaded_delay_ns()));
  }
}

bool OverloadController::measure_queue(Queue& queue, const QueueProgress& progress, Nanoseconds now_ns) {
  auto& [probes, state] = queue;
  if (progress.admitted_count > state.last_probe.number && (probes.empty() || now_ns >= state.next_probe_ns) &&
      probes.size() < kMaxProbeCount) {
    state.last_probe = {progress.admitted_count, now_ns - std::exchange(state.input_delay, {}).get_value()};
    state.next_probe_ns = now_ns + kProbeIntervalNs;
    probes.push(state.last_probe);
  }
  while (!probes.empty() && probes.front().number <= progress.served_count) {
    state.delay.add_value(now_ns - probes.pop().arrival_time_ns);
  }
  if (state.delay.count == 0 || now_ns < state.next_sample_ns) return false;
  take_sample(state, progress, now_ns);
  return true;
}

void OverloadController::take_sample(QueueState& queue, const QueueProgress& progress, Nanoseconds now_ns) {
  QueueMonitor& monitor = queue.monitor;
  const Nanoseconds delay_ns = std::exchange(queue.delay, {}).get_value();
  queue.next_sample_ns = now_ns + kSampleIntervalNs;
  monitor.record_completions(now_ns, delay_ns,
                             progress.served_count - std::exchange(queue.sampled_count, progress.served_count));

  const double rate = monitor.get_usual_rate();
  queue.max_rate = monitor.is_standing() ? std::max(queue.max_rate, rate) : rate;
  queue.expected_rate = monitor.is_standing() ? std::max(queue.expected_rate, rate) : rate;
  if (rate < kMinRateFraction * queue.expected_rate && monitor.try_accept_delay()) queue.expected_rate = rate;

  if (delay_ns <= monitor.get_target_delay_ns()) queue.growth = {};
  const std::uint64_t backlog_count = progress.get_backlog_count();
  // Only a rise of about 6% counts, which a light load beside a full window does not repeat.
  const auto backlog_level = static_cast<std::uint64_t>(16 * std::log1p(static_cast<double>(backlog_count)));
  const bool is_growing = queue.growth.record_backlog(backlog_level, now_ns) >= kMinRiseCount &&
                          static_cast<double>(backlog_count) > rate * QueueMonitor::kMaxQueueNs;
  queue.is_refusing = monitor.is_standing() && (queue.is_refusing || is_growing);
}

}  // namespace flatlog
