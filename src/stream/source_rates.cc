#include "stream/source_rates.h"

#include <algorithm>
#include <set>
#include <utility>

namespace flatlog {
namespace {

constexpr double kMinRateGrowthFactor = 1.25;
// If this many sources are slow, the consumer's own link is the likely limit, and each trial costs a slow start.
constexpr std::size_t kMaxTrialCount = 3;

}  // namespace

std::optional<SlowRate> RateMeter::find_slow_rate(const StreamConnection& connection, Nanoseconds log_time_ns,
                                                  Nanoseconds now_ns) {
  const Sample end{now_ns, log_time_ns, connection.get_wait_duration_ns(), connection.get_received_bytes()};
  if (!start_) {
    start_ = middle_ = end;
    max_bytes_per_s_ = 0;
  }
  if (2 * (now_ns - middle_.time_ns) < interval_ns_) return std::nullopt;
  const auto compute_rate = [&](const Sample& first) {
    return static_cast<double>(end.received_bytes - first.received_bytes) * kSecond /
           static_cast<double>(now_ns - first.time_ns);
  };
  const bool is_rising = compute_rate(middle_) > kMinRateGrowthFactor * max_bytes_per_s_;
  max_bytes_per_s_ = std::max(max_bytes_per_s_, compute_rate(middle_));
  const Sample start = std::exchange(*start_, std::exchange(middle_, end));
  const Nanoseconds duration_ns = now_ns - start.time_ns;
  if (is_rising || duration_ns < interval_ns_) return std::nullopt;
  const double bytes_per_s = compute_rate(start);
  if (2 * (end.wait_duration_ns - start.wait_duration_ns) <= duration_ns || bytes_per_s >= min_bytes_per_s_) {
    return std::nullopt;
  }
  const double log_duration_ns = static_cast<double>(log_time_ns) - static_cast<double>(start.log_time_ns);
  return SlowRate{std::max(bytes_per_s, 1.0), log_duration_ns / static_cast<double>(duration_ns)};
}

ReplicaId SourceRates::select_source(SourceList sources, ReplicaId leader_id, ReplicaId current_id, double bytes_per_s,
                                     Nanoseconds now_ns) {
  std::erase_if(rates_, [&](const auto& pair) { return now_ns - pair.second.time_ns >= lifetime_ns_; });
  rates_[current_id] = {bytes_per_s, now_ns};
  std::ranges::stable_partition(sources, [&](const StreamSource& source) { return source.id != leader_id; });
  double max_bytes_per_s = 0;
  std::set<std::size_t> measured_ranks;
  for (const StreamSource& source : sources) {
    if (!is_slow(source.id, now_ns)) continue;
    max_bytes_per_s = std::max(max_bytes_per_s, rates_[source.id].bytes_per_s);
    if (source.id != leader_id) measured_ranks.insert(source.rank);
  }
  auto selected = std::ranges::find_if(sources, [&](const StreamSource& source) {
    return !rates_.contains(source.id) &&
           (rates_.size() < kMaxTrialCount || source.id == leader_id || !measured_ranks.contains(source.rank));
  });
  if (selected == sources.end()) {
    selected = std::ranges::find_if(sources, [&](const StreamSource& source) {
      return is_slow(source.id, now_ns) && 2 * rates_[source.id].bytes_per_s >= max_bytes_per_s;
    });
  }
  if (selected->id != current_id) rates_[selected->id] = {.time_ns = now_ns};
  return selected->id;
}

void SourceRates::renew_rates(Nanoseconds now_ns) {
  for (auto& [id, rate] : rates_) {
    if (rate.bytes_per_s > 0) rate.time_ns = now_ns;
  }
}

void SourceRates::discard_attempt(ReplicaId id) {
  if (const auto rate = rates_.find(id); rate != rates_.end() && rate->second.bytes_per_s == 0) rates_.erase(rate);
}

double SourceRates::get_bytes_per_s(ReplicaId id, Nanoseconds now_ns) const {
  const auto rate = rates_.find(id);
  return rate != rates_.end() && now_ns - rate->second.time_ns < lifetime_ns_ ? rate->second.bytes_per_s : 0;
}

}  // namespace flatlog
