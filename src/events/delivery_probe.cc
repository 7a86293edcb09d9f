#include "events/delivery_probe.h"

namespace flatlog::events {
namespace {

constexpr auto kProbeInterval = std::chrono::seconds(1);

}  // namespace

DeliveryProbe::DeliveryProbe(Config config, std::string_view certificate_name)
    : log_(std::move(config), certificate_name),
      thread_([this](const std::stop_token& stop_token) { run_probes(stop_token); }) {}

Nanoseconds DeliveryProbe::get_max_up_to_date_time_ns(ReplicaId source_id, Index last_index) {
  const std::scoped_lock lock(mutex_);
  if (source_id != 0 && std::exchange(source_id_, source_id) != source_id) unanswered_time_ns_ = kNoDeadline;
  while (!samples_.empty() && samples_.front().commit_index <= last_index) samples_.pop_front();
  return samples_.empty() ? unanswered_time_ns_ : std::min(samples_.front().time_ns, unanswered_time_ns_);
}

void DeliveryProbe::run_probes(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "delivery-probe");
  const std::vector<NodeConfig>& nodes = log_.get_config().nodes;
  for (std::condition_variable_any condition;;) {
    std::unique_lock lock(mutex_);
    condition.wait_for(lock, stop_token, kProbeInterval, [] { return false; });
    if (stop_token.stop_requested()) return;
    const auto node = std::ranges::find(nodes, source_id_, &NodeConfig::id);
    if (node == nodes.end()) continue;
    unanswered_time_ns_ = std::min(unanswered_time_ns_, read_monotonic_ns());
    lock.unlock();
    probe_node(*node);
  }
}

void DeliveryProbe::probe_node(const NodeConfig& node) {
  std::optional<LogEnd> log_end;
  try {
    log_end = log_.query_node(node);
  } catch (const StreamFailure& failure) {
    // A refusal has arrived in time, and says nothing about the stream.
    if (failure.get_reason() == DisconnectReason::kTimeout) return;
  }
  const std::scoped_lock lock(mutex_);
  const Nanoseconds time_ns = std::exchange(unanswered_time_ns_, kNoDeadline);
  if (!log_end || !StreamTiming(log_.get_config()).is_current(log_end->staleness_ns)) return;
  // No single node's answer outlasts a later one.
  while (!samples_.empty() && samples_.back().commit_index > log_end->commit_index) samples_.pop_back();
  if (time_ns != kNoDeadline && (samples_.empty() || samples_.back().commit_index < log_end->commit_index)) {
    samples_.push_back({time_ns, log_end->commit_index});
  }
}

}  // namespace flatlog::events
