#include "stream/source_rates.h"

#include <algorithm>

namespace flatlog {

std::optional<SlowRate> RateMeter::find_slow_rate(const StreamConnection& connection, Nanoseconds log_time_ns,
                                                  Nanoseconds now_ns) {
  const Sample end{now_ns, log_time_ns, connection.get_wait_duration_ns(), connection.get_received_bytes()};
  if (!start_) start_ = end;
  const Sample start = *start_;
  const Nanoseconds duration_ns = now_ns - start.time_ns;
  if (duration_ns < interval_ns_) return std::nullopt;
  start_ = end;
  const double bytes_per_s =
      static_cast<double>(end.received_bytes - start.received_bytes) * kSecond / static_cast<double>(duration_ns);
  if (2 * (end.wait_duration_ns - start.wait_duration_ns) <= duration_ns || bytes_per_s >= min_bytes_per_s_) {
    return std::nullopt;
  }
  return SlowRate{std::max(bytes_per_s, 1.0), log_time_ns / 2 - start.log_time_ns / 2 >= duration_ns};
}

ReplicaId SourceRates::select_source(SourceList sources, ReplicaId leader_id, ReplicaId current_id, double bytes_per_s,
                                     Nanoseconds now_ns) {
  std::erase_if(rates_, [&](const auto& pair) { return now_ns - pair.second.time_ns >= lifetime_ns_; });
  rates_[current_id] = {bytes_per_s, now_ns};
  std::ranges::stable_partition(sources, [&](const StreamSource& source) { return source.id != leader_id; });
  double max_bytes_per_s = 0;
  for (const StreamSource& source : sources) {
    const auto [rate, is_new] = rates_.try_emplace(source.id, Rate{.time_ns = now_ns});
    if (is_new) return source.id;
    max_bytes_per_s = std::max(max_bytes_per_s, rate->second.bytes_per_s);
  }
  const auto is_fast = [&](const StreamSource& source) { return 2 * rates_[source.id].bytes_per_s >= max_bytes_per_s; };
  return std::ranges::find_if(sources, is_fast)->id;
}

void SourceRates::discard_attempt(ReplicaId id) {
  if (const auto rate = rates_.find(id); rate != rates_.end() && rate->second.bytes_per_s == 0) rates_.erase(rate);
}

bool SourceRates::is_slow(ReplicaId id, Nanoseconds now_ns) const {
  const auto rate = rates_.find(id);
  return rate != rates_.end() && rate->second.bytes_per_s > 0 && now_ns - rate->second.time_ns < lifetime_ns_;
}

}  // namespace flatlog
