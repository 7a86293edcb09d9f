#include "replica/connection_balancer.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

constexpr Nanoseconds kPeriodNs = 5 * kMillisecond;
constexpr double kPeriodWeight = 0.25;  // In the moving average of the busy fraction.
// A less busy agent has no queue worth shortening.
constexpr double kMinBusyFraction = 0.3;
// An agent moves one connection per period for each such difference from the least busy agent.
constexpr double kBusyFractionPerMove = 0.06;

}  // namespace

void ConnectionBalancer::record_poll(Nanoseconds start_ns, std::size_t work_count) {
  if (work_start_ns_ != 0) busy_ns_ += start_ns - work_start_ns_;
  work_start_ns_ = work_count > 0 ? start_ns : 0;
  if (start_ns - period_start_ns_ >= kPeriodNs) plan_moves(start_ns);
}

void ConnectionBalancer::plan_moves(Nanoseconds now_ns) {
  const auto duration_ns = static_cast<double>(now_ns - std::exchange(period_start_ns_, now_ns));
  double busy_fraction = own_.busy_fraction.load(std::memory_order_relaxed);
  busy_fraction += kPeriodWeight * ((static_cast<double>(std::exchange(busy_ns_, 0)) / duration_ns) - busy_fraction);
  own_.busy_fraction.store(busy_fraction, std::memory_order_relaxed);
  planned_move_count_ = 0;
  if (busy_fraction < kMinBusyFraction) return;

  std::size_t min_count = SIZE_MAX;
  for (const AgentShare& share : shares_) min_count = std::min(min_count, share.connection_count.load());
  target_count_limit_ = std::min(min_count + (max_connections_ / 4), max_connections_);
  double lowest_fraction = busy_fraction;
  for (AgentShare& share : shares_) {
    const double fraction = share.busy_fraction.load(std::memory_order_relaxed);
    if (fraction >= lowest_fraction || share.connection_count >= target_count_limit_) continue;
    lowest_fraction = fraction;
    target_ = &share;
  }
  planned_move_count_ = static_cast<std::size_t>((busy_fraction - lowest_fraction) / kBusyFractionPerMove);
}

bool ConnectionBalancer::reserve_move() {
  return planned_move_count_ > 0 && target_->connection_count < target_count_limit_ &&
         !target_->is_inbox_reserved.exchange(true, std::memory_order_acquire);
}

void ConnectionBalancer::move_connection(ConnectionPointer connection) {
  --planned_move_count_;
  target_->inbox.store(connection.release(), std::memory_order_release);
}

ConnectionPointer ConnectionBalancer::take_connection() {
  if (own_.inbox.load(std::memory_order_relaxed) == nullptr) return nullptr;
  ConnectionPointer connection(own_.inbox.exchange(nullptr, std::memory_order_acquire));
  own_.is_inbox_reserved.store(false, std::memory_order_release);
  return connection;
}

}  // namespace flatlog
