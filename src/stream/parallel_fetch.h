#pragma once

#include <deque>
#include <list>
#include <vector>

#include "stream/entry_stream.h"

namespace flatlog {

// Reads consecutive ranges of committed entries over several connections at once. Packet loss limits the rate of each
// TCP connection, whatever the link could carry.
class ParallelFetch {
 public:
  // It starts at options.first_index. One connection has carried `single_bytes_per_s`, in entries of about
  // `entry_size_bytes`. The first three parameters outlive it.
  ParallelFetch(const Config& config, Network& network, Clock& clock, EntryStreamOptions options,
                double single_bytes_per_s, std::size_t entry_size_bytes);

  // Each range has a new connection. Returns whether they can be faster than an established one, whose
  // StreamConnection::get_startup_duration_ns is `startup_duration_ns`.
  static bool can_exceed_rate(double single_bytes_per_s, Nanoseconds startup_duration_ns);

  // Returns the next entries, or none. Does not block. The first entry of a range is not verified against its
  // predecessor. Throws like EntryStream::read_entries, and StreamFailure if the source exits or is silent.
  EntryBatch read_entries(Index commit_index);

  // True once it has returned all but a few of the committed entries, or is ineffective and has no range left.
  [[nodiscard]] bool is_finished() const { return ranges_.empty(); }
  // True if the connections together are hardly faster than one. It then starts no further range.
  [[nodiscard]] bool is_ineffective() const { return is_ineffective_; }
  // It covers everything that a leader had committed at get_commit_time_ns().
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  // Monotonic, or 0 before the source's first heartbeat.
  [[nodiscard]] Nanoseconds get_commit_time_ns() const { return commit_time_ns_; }

 private:
  struct StoredBatch {
    EntryBatch batch;
    std::vector<std::byte> entries;
  };

  struct Range {
    EntryStream stream;
    std::deque<StoredBatch> batches;
    std::size_t stored_bytes = 0;
  };

  void receive_heartbeats();
  void start_ranges();
  void receive_entries(Range& range);
  void check_rate();

  const Config& config_;
  Network& network_;
  Clock& clock_;
  EntryStreamOptions options_;  // Of the next range.
  double single_bytes_per_s_;
  Index max_range_entry_count_;
  Index commit_index_ = 0;
  Nanoseconds commit_time_ns_ = 0;
  // Under packet loss, the timeout of a range's new connection does not show that the source has failed.
  StreamConnection heartbeat_connection_;
  std::list<Range> ranges_;
  StoredBatch returned_batch_;
  Nanoseconds interval_start_ns_;
  std::size_t interval_bytes_ = 0;
  bool is_ineffective_ = false;
};

}  // namespace flatlog
