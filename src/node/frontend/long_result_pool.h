#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "base/arena.h"
#include "base/bytes.h"

namespace flatlog {

// A query result above kMaxResultBytes, on its way from the sequencer to a client agent.
struct alignas(kCacheLineBytes) LongResult {
  // Called once, by whichever of the two is the last to use it.
  void release_buffer() { is_used.store(false, std::memory_order_release); }

  std::atomic<bool> is_used = false;
  MutableBytes buffer;
  Bytes bytes;  // A prefix of the buffer.
};

// For the sequencer only. The buffers are mostly released in the order of their use, so the search is short.
class LongResultPool {
 public:
  static constexpr std::size_t kMaxCount = 4096;

  // It is empty unless `max_result_bytes` is above kMaxResultBytes.
  LongResultPool(Arena& arena, std::size_t max_result_bytes, std::size_t pool_size_bytes)
      : results_(arena.allocate_array<LongResult>(
            max_result_bytes > kMaxResultBytes ? std::min(pool_size_bytes / max_result_bytes, kMaxCount) : 0)) {
    for (LongResult& result : results_) result.buffer = arena.allocate_array<std::byte>(max_result_bytes);
  }

  // Copies `bytes`, and returns the index of their LongResult, or nullopt if all are in use.
  std::optional<std::size_t> store_result(Bytes bytes) {
    for (std::size_t count = 0; count < results_.size(); ++count) {
      last_index_ = (last_index_ + 1) % results_.size();
      LongResult& result = results_[last_index_];
      if (result.is_used.load(std::memory_order_acquire)) continue;
      result.is_used.store(true, std::memory_order_relaxed);
      copy_bytes(result.buffer, bytes);
      result.bytes = result.buffer.first(bytes.size());
      return last_index_;
    }
    return std::nullopt;
  }

  [[nodiscard]] LongResult& get_result(std::size_t index) { return results_[index]; }

 private:
  std::span<LongResult> results_;
  std::size_t last_index_ = 0;
};

}  // namespace flatlog
