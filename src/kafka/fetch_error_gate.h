// kafka-python raises a partition's error while it collects the buffered records of other partitions. It discards those
// records, but commits their offsets. So a fetch gets such an error only when the client has no records buffered.
#pragma once

#include <cstdint>
#include <map>

namespace flatlog::kafka {

enum class FetchContent : std::uint8_t { kRecords, kErrors, kNothing };

// Decides for the fetches of one connection.
class FetchErrorGate {
 public:
  // Call it for each partition of a fetch, and then select_content.
  void add_partition(std::int32_t partition, std::uint64_t record_count, bool has_error) {
    buffered_counts_.erase(partition);  // The client fetches a partition again only after its last record.
    if (record_count != 0) new_counts_[partition] = record_count;
    has_error_ |= has_error;
  }

  // While an error persists, it alternates with the records of the other partitions.
  FetchContent select_content() {
    // A partition may be paused or revoked. The client takes at least one buffered record between two fetches.
    for (auto item = buffered_counts_.begin(); item != buffered_counts_.end();) {
      item = --item->second == 0 ? buffered_counts_.erase(item) : std::next(item);
    }
    FetchContent content = FetchContent::kRecords;
    if (has_error_ && (new_counts_.empty() || previous_content_ != FetchContent::kErrors)) {
      content = buffered_counts_.empty() ? FetchContent::kErrors : FetchContent::kNothing;
    } else {
      buffered_counts_.merge(new_counts_);
    }
    new_counts_.clear();
    has_error_ = false;
    previous_content_ = content;
    return content;
  }

 private:
  std::map<std::int32_t, std::uint64_t> buffered_counts_;  // By partition: a bound on the client's buffered records.
  std::map<std::int32_t, std::uint64_t> new_counts_;
  bool has_error_ = false;
  FetchContent previous_content_ = FetchContent::kRecords;
};

}  // namespace flatlog::kafka
