#pragma once

#include <atomic>

#include "base/seqlock.h"
#include "storage/disk_format.h"

namespace flatlog {

struct LogTail {
  LogPosition end_position = 0;
  LogPosition run_position = 0;
};

inline void raise_atomic(std::atomic<Index>& value, Index minimum) {
  Index current = value.load();
  while (current < minimum && !value.compare_exchange_weak(current, minimum)) {
  }
}

// What the log writer publishes to the log readers.
struct LogState {
  StorageStatistics statistics;
  Seqlock<LogTail> durable_tail;

  void publish_tail(const BatchHeader& last_batch) {
    durable_tail.store({last_batch.get_end_position(), last_batch.run_position});
  }
};

}  // namespace flatlog
