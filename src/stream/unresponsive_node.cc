#include "stream/unresponsive_node.h"

#include <algorithm>
#include <utility>

namespace flatlog {

void UnresponsiveNode::add_connection(std::unique_ptr<StreamConnection> connection, bool has_timed_out,
                                      Nanoseconds now_ns) {
  CHECK(connection != nullptr && now_ns >= first_timeout_ns_);
  has_attempt_timed_out_ = has_timed_out;
  attempt_time_ns_ = now_ns;
  poll_count_ = 0;
  poll_times_ns_[0] = now_ns;
  connection_ = std::move(connection);
}

void UnresponsiveNode::record_empty_poll(const StreamTiming& timing, Nanoseconds now_ns) {
  if (now_ns - poll_times_ns_[poll_count_ % kRoundTripCount] < timing.heartbeat_interval_ns / 2) return;
  const Nanoseconds oldest_time_ns = std::exchange(poll_times_ns_[++poll_count_ % kRoundTripCount], now_ns);
  if (poll_count_ >= kRoundTripCount) last_failure_time_ns_ = oldest_time_ns;
}

UnresponsiveNode::PollResult UnresponsiveNode::poll_connection(const StreamTiming& timing, Nanoseconds now_ns) {
  if (!connection_) return PollResult::kNoInput;
  const Nanoseconds age_ns = now_ns - attempt_time_ns_;
  try {
    if (connection_->poll_input()) return PollResult::kHasInput;
  } catch (const StreamFailure&) {
    connection_.reset();
    last_failure_time_ns_ = std::max(last_failure_time_ns_, attempt_time_ns_);
    // A late failure may be the timeout of the handshake or of ARP, and the next pass would time out again before it.
    return !has_attempt_timed_out_ && age_ns < timing.idle_timeout_ns ? PollResult::kRefused : PollResult::kNoInput;
  }
  record_empty_poll(timing, now_ns);
  // A new dial ends TCP's backoff, so the first ones are short. A new request would only add to a slow disk's load.
  const Nanoseconds dial_timeout_ns = std::max(2 * (attempt_time_ns_ - first_timeout_ns_), timing.max_staleness_ns);
  if (poll_count_ >= kRoundTripCount &&
      (age_ns >= timing.max_idle_timeout_ns || (age_ns >= dial_timeout_ns && !connection_->is_connected()))) {
    connection_.reset();
  }
  return PollResult::kNoInput;
}

}  // namespace flatlog
