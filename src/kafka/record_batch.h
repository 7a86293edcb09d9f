#pragma once

#include <string>

#include "flatlog/events.h"

namespace flatlog::kafka {

// Encodes events as uncompressed record batches of format 2. Their offsets have gaps, as in a compacted topic.
class RecordWriter {
 public:
  // Returns an upper bound on what append_record adds to get_size_bytes().
  static std::size_t get_max_record_bytes(const Event& event, std::string_view value);

  // `value` replaces the event's own.
  void append_record(const Event& event, std::string_view value);
  [[nodiscard]] std::size_t get_size_bytes() const { return bytes_.size(); }
  // Returns all batches.
  std::string_view finish_records();

 private:
  std::string bytes_;
  // Of the last batch.
  std::size_t batch_position_ = 0;
  std::int64_t record_count_ = 0;
  std::int64_t base_offset_ = 0;
  std::int64_t last_offset_ = 0;
  std::int64_t base_timestamp_ms_ = 0;
  std::int64_t last_timestamp_ms_ = 0;
};

}  // namespace flatlog::kafka
