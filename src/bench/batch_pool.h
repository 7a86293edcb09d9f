#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "base/arena.h"

namespace flatlog::bench {

// Recycles arrays of kBatchSize elements, and grows when none is free. Thread-safe.
template <typename T>
class BatchPool {
 public:
  static constexpr std::size_t kBatchSize = 4096;

  // Pre-touches memory for `initial_element_count` elements.
  explicit BatchPool(std::size_t initial_element_count) {
    arena_.request_huge_pages();
    while (free_batches_.size() * kBatchSize < initial_element_count) add_batch();
    arena_.commit_memory();
  }

  // Returns kBatchSize elements with unspecified values.
  std::span<T> take_batch() {
    const std::scoped_lock lock(mutex_);
    if (free_batches_.empty()) add_batch();
    const std::span<T> batch(free_batches_.back(), kBatchSize);
    free_batches_.pop_back();
    return batch;
  }

  // `batch` is a prefix of a result of take_batch.
  void release_batch(std::span<T> batch) {
    const std::scoped_lock lock(mutex_);
    free_batches_.push_back(batch.data());
  }

 private:
  void add_batch() { free_batches_.push_back(arena_.allocate_array<T>(kBatchSize).data()); }

  std::mutex mutex_;
  Arena arena_{1024 * kGibibyte};
  std::vector<T*> free_batches_;
};

}  // namespace flatlog::bench
