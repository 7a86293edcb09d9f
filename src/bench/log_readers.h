// The consumers of the committed log during a run.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "bench/histogram.h"
#include "bench/thread_group.h"
#include "config/config.h"
#include "io/network.h"
#include "protocol/entry.h"

namespace flatlog::bench {

struct LogFollowerOptions {
  Index first_index = 1;
  std::uint64_t source_seed = 0;  // Selects the order in which it tries the nodes.
  // Runs on the follower's thread.
  std::function<void(const Entry&, Nanoseconds wall_time_ns)> handle_entry;
};

// Follows the log on a thread of its own. Thread-safe.
class LogFollower {
 public:
  // `config` and `network` outlive the follower.
  LogFollower(const Config& config, Network& network, LogFollowerOptions options);

  // The first index that it has not read.
  [[nodiscard]] const std::atomic<Index>& get_next_index() const { return next_index_; }
  // Returns why it cannot continue, such as an index that is no longer retained.
  [[nodiscard]] std::optional<std::string> get_failure() const;
  // Returns the chained checksum of the log at a checkpoint entry that it has read.
  [[nodiscard]] std::optional<std::uint64_t> find_checkpoint_checksum(Index index) const;
  [[nodiscard]] std::uint64_t get_disconnect_count() const { return disconnect_count_; }
  [[nodiscard]] bool has_finished(Index last_index) const { return next_index_ > last_index || get_failure(); }

  void request_stop() { thread_.request_stop(); }
  void stop_reading() { thread_.stop_threads(); }

 private:
  void read_log(const Config& config, Network& network, const std::stop_token& stop);

  LogFollowerOptions options_;
  std::atomic<Index> next_index_;
  std::atomic<std::uint64_t> disconnect_count_ = 0;
  mutable std::mutex mutex_;
  std::optional<std::string> failure_;
  std::map<Index, std::uint64_t> checkpoint_checksums_;
  ThreadGroup thread_;
};

struct Verification;

// The workload's full-stream subscribers.
class SubscriberGroup {
 public:
  SubscriberGroup(const Config& config, Network& network, std::size_t subscriber_count, Index first_index);

  // Lag is measured for the commands that are received from now on.
  void start_measuring() { is_measuring_ = true; }
  [[nodiscard]] bool has_finished(Index last_index) const;

  // Stops the subscribers, adds an error for each whose log checksum at `checkpoint_index` is not
  // `expected_checksum`, and returns the report's `subscribers` object.
  Json finish_subscribers(Index checkpoint_index, std::optional<std::uint64_t> expected_checksum,
                          Verification& verification);

 private:
  std::atomic<bool> is_measuring_ = false;
  std::vector<Histogram> lags_;
  std::deque<LogFollower> followers_;
};

}  // namespace flatlog::bench
