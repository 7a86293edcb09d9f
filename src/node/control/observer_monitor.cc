#include "node/control/observer_monitor.h"

#include "base/logging.h"
#include "protocol/capacities.h"
#include "protocol/state_machine_id.h"
#include "stream/stream_connection.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollLifetimeNs = 500 * kMillisecond;

NodeLimits intersect_limits(NodeLimits limits, const NodeLimits& other) {
  combine_capacities(limits.settings, other.settings, limits.has_extra_capacity != 0, std::ranges::min);
  limits.max_state_machine_version = std::min(limits.max_state_machine_version, other.max_state_machine_version);
  limits.feature_level = std::min(limits.feature_level, other.feature_level);
  return limits;
}

}  // namespace

bool ObserverMonitor::is_needed(const ReplicaView& replica) {
  return !replica.config.get_node(replica.id).is_observer &&
         std::ranges::any_of(replica.config.nodes, &NodeConfig::is_observer);
}

std::optional<NodeLimits> ObserverMonitor::request_limits(const ReplicaView& replica, Nanoseconds now_ns) {
  if (!is_needed(replica)) return replica.published.local_limits;
  // The task stores a poll only while one is requested, so the load does not wait for it.
  if (replica.tasks.observer_poll.is_requested) return std::nullopt;
  const ObserverPoll poll = replica.tasks.observer_poll.result.load();
  if (poll.time_ns != 0 && now_ns - poll.time_ns < kPollLifetimeNs) return poll.limits;
  replica.tasks.observer_poll.is_requested = true;
  return std::nullopt;
}

void ObserverMonitor::run_step() {
  const PublishedState& published = replica_.published;
  if (!replica_.tasks.observer_poll.is_requested) return replica_.clock.sleep_for(replica_.config.election_timeout_ns);
  NodeLimits lowest = published.local_limits;
  for (const NodeConfig& node : replica_.config.nodes) {
    if (!node.is_observer) continue;
    const NodeLimits limits = fetch_limits(node);
    if (intersect_limits(published.local_limits, limits) == published.local_limits) {
      limiting_ids_.erase(node.id);
      continue;
    }
    lowest = intersect_limits(lowest, limits);
    if (limiting_ids_.insert(node.id).second) {
      log_message(LogLevel::kWarning,
                  "replica {} postpones a higher version or capacity, which could stop observer {}; run that observer "
                  "with the executable and the capacities of the members, or restart them without its table",
                  replica_.id, node.id);
    }
    if (limits == NodeLimits()) break;  // No other answer can lower the result.
  }
  replica_.tasks.observer_poll.result.store({lowest, replica_.clock.get_monotonic_ns()});
  replica_.tasks.observer_poll.is_requested = false;
}

NodeLimits ObserverMonitor::fetch_limits(const NodeConfig& observer) const {
  try {
    StreamConnection connection(
        replica_.network, replica_.clock, {.id = observer.id, .address = observer.address},
        {.type = StreamFrameType::kReadUncommitted, .idle_timeout_ns = replica_.config.recovery_timeout_ns});
    const Bytes payload = connection.wait_for_frame(StreamFrameType::kLogEnd).payload;
    return load_extended_struct<NodeLimits>(payload.subspan(std::min(payload.size(), kNodeLimitsOffset)));
  } catch (const Error&) {
    return {};
  }
}

ClusterSettings limit_settings(ClusterSettings proposed, const ClusterSettings& current, const NodeLimits& limits) {
  combine_capacities(proposed, limits.settings, limits.has_extra_capacity != 0, std::ranges::min);
  combine_capacities(proposed, current, limits.has_extra_capacity != 0, std::ranges::max);
  if (decode_version(limits.settings.state_machine_id, proposed.state_machine_id) > limits.max_state_machine_version) {
    proposed.state_machine_id = current.state_machine_id;
  }
  return proposed;
}

}  // namespace flatlog
