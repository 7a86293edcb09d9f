#include "stream/silent_nodes.h"

#include <algorithm>
#include <utility>

namespace flatlog {

void SilentNodes::add_connection(std::unique_ptr<StreamConnection> connection, Nanoseconds now_ns) {
  const auto [iterator, is_new] = nodes_.try_emplace(connection->get_source().id, Node{.first_timeout_ns = now_ns});
  Node& node = iterator->second;
  node.has_attempt_timed_out = is_new;
  node.attempt_time_ns = now_ns;
  node.poll_count = 0;
  node.poll_times_ns[0] = now_ns;
  node.connection = std::move(connection);
}

void SilentNodes::record_empty_poll(Node& node, Nanoseconds now_ns) const {
  if (now_ns - node.poll_times_ns[node.poll_count % kRoundTripCount] < timing_.heartbeat_interval_ns / 2) return;
  const Nanoseconds oldest_time_ns = std::exchange(node.poll_times_ns[++node.poll_count % kRoundTripCount], now_ns);
  if (node.poll_count >= kRoundTripCount) node.last_failure_time_ns = oldest_time_ns;
}

std::unique_ptr<StreamConnection> SilentNodes::take_ready_connection(Nanoseconds now_ns) {
  for (auto next = nodes_.begin(); next != nodes_.end();) {
    const auto current = next++;
    Node& node = current->second;
    if (!node.connection) continue;
    const Nanoseconds age_ns = now_ns - node.attempt_time_ns;
    try {
      if (node.connection->poll_input()) return std::move(node.connection);
      record_empty_poll(node, now_ns);
      if (node.poll_count < kRoundTripCount) continue;
      // A new dial ends TCP's backoff, so the first ones are short. A new request would only add to a slow disk's load.
      const Nanoseconds dial_timeout_ns =
          std::max(2 * (node.attempt_time_ns - node.first_timeout_ns), timing_.max_staleness_ns);
      if (age_ns >= timing_.max_silence_timeout_ns || (age_ns >= dial_timeout_ns && !node.connection->is_connected())) {
        node.connection.reset();
      }
    } catch (const StreamFailure&) {
      node.connection.reset();
      node.last_failure_time_ns = std::max(node.last_failure_time_ns, node.attempt_time_ns);
      // A prompt failure is an answer, which the next pass reports. A late one may be the timeout of the handshake
      // or of ARP, and that pass would time out again before it.
      if (!node.has_attempt_timed_out && age_ns < timing_.silence_timeout_ns) nodes_.erase(current);
    }
  }
  return nullptr;
}

void SilentNodes::remove_all_nodes() {
  nodes_.clear();
  gap_answer_ = {};
}

bool SilentNodes::record_failure(const StreamFailure& failure, Nanoseconds now_ns) {
  using enum DisconnectReason;
  const ReplicaId id = failure.get_disconnect().node_id;
  const DisconnectReason reason = failure.get_reason();
  if (id == gap_answer_.node_id && (reason == kTimeout || reason == kUnreachable || reason == kClosed)) {
    gap_answer_.has_node_failed = true;
  }
  if (reason != kNotRetained) return false;
  const GapAnswer previous = gap_answer_;
  const bool was_interrupted = previous.has_node_failed && now_ns - previous.time_ns >= previous.min_interruption_ns;
  gap_answer_ = {id, now_ns, previous.min_interruption_ns * (was_interrupted ? 2 : 1)};
  if (previous.node_id != 0 && !was_interrupted) return false;
  for (auto& [silent_id, node] : nodes_) node = Node{.first_timeout_ns = now_ns};
  return true;
}

void SilentNodes::close_connections() {
  for (auto& [id, node] : nodes_) node.connection.reset();
}

}  // namespace flatlog
