#pragma once

#include <bit>
#include <cstddef>
#include <span>

#include "base/arena.h"
#include "base/check.h"
#include "base/prefetch.h"

namespace flatlog {

// A first-in, first-out queue of fixed capacity, for one thread.
template <typename T>
class FixedQueue {
 public:
  FixedQueue(Arena& arena, std::size_t capacity) : slots_(arena.allocate_array<T>(std::bit_ceil(capacity))) {}

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] const T& front() const { return slots_[head_]; }
  [[nodiscard]] T& front() { return slots_[head_]; }
  [[nodiscard]] T& back() { return get_slot(size_ - 1); }
  const T& operator[](std::size_t offset) const { return get_slot(offset); }

  void push(const T& value) { emplace() = value; }

  // Appends an element for the caller to assign.
  T& emplace() {
    CHECK(size_ < slots_.size());
    prefetch_for_write(&get_slot(size_ + kPrefetchDistance));
    return get_slot(size_++);
  }

  T pop() {
    CHECK(size_ > 0);
    const T value = slots_[head_];
    prefetch_for_read(&get_slot(kPrefetchDistance));
    // An empty queue restarts at the first slot, which is still in the cache.
    head_ = --size_ == 0 ? 0 : (head_ + 1) & (slots_.size() - 1);
    return value;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 16;

  [[nodiscard]] T& get_slot(std::size_t offset) const { return slots_[(head_ + offset) & (slots_.size() - 1)]; }

  std::span<T> slots_;
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace flatlog
