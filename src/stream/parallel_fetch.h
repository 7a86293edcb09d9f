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

  // Returns the next entries, or none. Does not block. The first entry of a range is not verified against its
  // predecessor. Throws like EntryStream::read_entries.
  EntryBatch read_entries(Index commit_index);

  // True once it has returned all but a few of the committed entries.
  [[nodiscard]] bool is_finished() const { return ranges_.empty(); }
  // True if the connections together are hardly faster than one.
  [[nodiscard]] bool is_ineffective() const { return is_ineffective_; }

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
  std::list<Range> ranges_;
  StoredBatch returned_batch_;
  Nanoseconds interval_start_ns_;
  std::size_t interval_bytes_ = 0;
  bool is_ineffective_ = false;
};

}  // namespace flatlog
