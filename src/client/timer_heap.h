#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <vector>

#include "flatlog/state_machine.h"

namespace flatlog {

// Returns now_ns + timeout_ns. A negative timeout counts as 0, and the sum saturates.
inline Nanoseconds compute_deadline(Nanoseconds now_ns, Nanoseconds timeout_ns) {
  return now_ns + std::clamp<Nanoseconds>(timeout_ns, 0, kNoDeadline - now_ns);
}

// The base class of an element of a TimerHeap.
struct TimerNode {
  static constexpr std::size_t kNotScheduled = std::numeric_limits<std::size_t>::max();
  std::size_t heap_index = kNotScheduled;
};

// A binary min-heap that, unlike std::priority_queue, can cancel an element.
template <typename T>
class TimerHeap {
 public:
  // Up to `timer_count` timers can then be scheduled without allocating.
  void reserve_timers(std::size_t timer_count) {
    if (timer_count > entries_.size()) entries_.resize(timer_count);
  }

  [[nodiscard]] Nanoseconds get_next_deadline() const { return size_ == 0 ? kNoDeadline : entries_[0].deadline_ns; }

  // Keeps the element's current deadline if it is earlier.
  void schedule_no_later_than(T& element, Nanoseconds deadline_ns) {
    if (element.heap_index == TimerNode::kNotScheduled) {
      sift_up(size_++, {deadline_ns, &element});
    } else if (deadline_ns < entries_[element.heap_index].deadline_ns) {
      sift_up(element.heap_index, {deadline_ns, &element});
    }
  }

  void cancel_timer(T& element) {
    const std::size_t index = element.heap_index;
    if (index == TimerNode::kNotScheduled) return;
    element.heap_index = TimerNode::kNotScheduled;
    const HeapEntry last = entries_[--size_];
    if (index < size_) sift_up(sift_down(index, last.deadline_ns), last);
  }

  // Removes and returns an element whose deadline is at most `now_ns`, or returns null.
  T* pop_expired(Nanoseconds now_ns) {
    if (get_next_deadline() > now_ns) return nullptr;
    T* element = entries_[0].element;
    cancel_timer(*element);
    return element;
  }

 private:
  struct HeapEntry {
    Nanoseconds deadline_ns = 0;
    T* element = nullptr;
  };

  void store_entry(std::size_t index, const HeapEntry& entry) {
    entries_[index] = entry;
    entry.element->heap_index = index;
  }

  // Stores `entry` at the vacant `index` or above it.
  void sift_up(std::size_t index, const HeapEntry& entry) {
    while (index > 0 && entries_[(index - 1) / 2].deadline_ns > entry.deadline_ns) {
      store_entry(index, entries_[(index - 1) / 2]);
      index = (index - 1) / 2;
    }
    store_entry(index, entry);
  }

  // Moves the vacancy at `index` below all earlier deadlines, and returns its new index.
  std::size_t sift_down(std::size_t index, Nanoseconds deadline_ns) {
    for (std::size_t child = 2 * index + 1; child < size_; child = 2 * index + 1) {
      if (child + 1 < size_ && entries_[child + 1].deadline_ns < entries_[child].deadline_ns) ++child;
      if (entries_[child].deadline_ns >= deadline_ns) break;
      store_entry(index, entries_[child]);
      index = child;
    }
    return index;
  }

  std::vector<HeapEntry> entries_;
  std::size_t size_ = 0;
};

}  // namespace flatlog
