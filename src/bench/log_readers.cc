#include "bench/log_readers.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/verifier.h"
#include "os/linux_clock.h"
#include "stream/entry_stream.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kReadTimeoutNs = 100 * kMillisecond;
constexpr Nanoseconds kUnavailableTimeoutNs = 120 * kSecond;

}  // namespace

LogFollower::LogFollower(const Config& config, Network& network, LogFollowerOptions options)
    : options_(std::move(options)), next_index_(options_.first_index) {
  thread_.start_thread("bench-log", {}, [this, &config, &network](const std::stop_token& stop) {
    try {
      read_log(config, network, stop);
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex_);
      failure_ = error.what();
    }
  });
}

void LogFollower::read_log(const Config& config, Network& network, const std::stop_token& stop) {
  LinuxClock clock;
  EntryStream stream(config, network, clock,
                     {.sources = get_subscriber_sources(config, 0, options_.source_seed),
                      .first_index = options_.first_index,
                      .unavailable_timeout_ns = kUnavailableTimeoutNs,
                      .on_disconnect = [this](const Disconnect& /*disconnect*/) { ++disconnect_count_; }});
  while (!stop.stop_requested()) {
    Bytes entries = stream.read_entries(kReadTimeoutNs).entries;
    const Nanoseconds wall_time_ns = clock.get_wall_ns();
    while (const std::optional<Entry> entry = take_entry(entries)) {
      options_.handle_entry(*entry, wall_time_ns);
      if (entry->header.type != EntryType::kCheckpoint) continue;
      const std::scoped_lock lock(mutex_);
      checkpoint_checksums_[entry->header.index] = entry->header.checksum;
    }
    next_index_ = stream.get_next_index();
  }
}

std::optional<std::string> LogFollower::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

std::optional<std::uint64_t> LogFollower::find_checkpoint_checksum(Index index) const {
  const std::scoped_lock lock(mutex_);
  const auto match = checkpoint_checksums_.find(index);
  return match == checkpoint_checksums_.end() ? std::nullopt : std::optional(match->second);
}

SubscriberGroup::SubscriberGroup(const Config& config, Network& network, std::size_t subscriber_count,
                                 Index first_index)
    : lags_(subscriber_count) {
  for (Histogram& lag : lags_) {
    const auto record_lag = [this, &lag](const Entry& entry, Nanoseconds wall_time_ns) {
      if (entry.header.type != EntryType::kCommand || !is_measuring_) return;
      lag.record_duration(wall_time_ns - entry.header.timestamp_ns);
    };
    followers_.emplace_back(config, network, LogFollowerOptions{first_index, followers_.size() + 1, record_lag});
  }
}

bool SubscriberGroup::has_finished(Index last_index) const {
  return std::ranges::all_of(followers_,
                             [&](const LogFollower& follower) { return follower.has_finished(last_index); });
}

Json SubscriberGroup::finish_subscribers(Index checkpoint_index, std::optional<std::uint64_t> expected_checksum,
                                         Verification& verification) {
  for (LogFollower& follower : followers_) follower.request_stop();
  Histogram total_lag;
  std::size_t matching_count = 0;
  std::uint64_t disconnect_count = 0;
  for (std::size_t index = 0; index < followers_.size(); ++index) {
    LogFollower& follower = followers_[index];
    follower.stop_reading();
    total_lag.merge_histogram(lags_[index]);
    disconnect_count += follower.get_disconnect_count();
    if (expected_checksum && follower.find_checkpoint_checksum(checkpoint_index) == expected_checksum) {
      ++matching_count;
    } else {
      verification.add_error(fmt::format("subscriber {} lacks the log's checksum at index {}: {}", index,
                                         checkpoint_index, follower.get_failure().value_or("it differs or is behind")));
    }
  }
  return {{"count", followers_.size()},
          {"matching_checksum_count", matching_count},
          {"disconnect_count", disconnect_count},
          {"lag_us", total_lag.format_percentiles()}};
}

}  // namespace flatlog::bench
