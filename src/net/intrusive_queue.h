#pragma once

#include <atomic>
#include <utility>

namespace flatlog {

// An unbounded, lock-free, multi-producer, single-consumer FIFO queue that never allocates. `Node`
// has a member `Node* next_in_queue`, and is in one queue at a time.
template <typename Node>
class IntrusiveQueue {
 public:
  // Any thread. Returns whether `node` starts a batch, in which case the consumer needs a wakeup.
  bool push_node(Node* node) {
    Node* newest = newest_.load(std::memory_order_relaxed);
    for (;;) {
      node->next_in_queue = newest;
      if (newest_.compare_exchange_weak(newest, node, std::memory_order_release, std::memory_order_relaxed)) {
        return newest == nullptr;
      }
    }
  }

  // Consumer. Returns null if the queue is empty.
  Node* pop_node() {
    if (batch_ == nullptr) take_batch();
    return batch_ == nullptr ? nullptr : std::exchange(batch_, batch_->next_in_queue);
  }

  // Consumer. Returns whether the next pop_node needs a new batch.
  [[nodiscard]] bool is_batch_finished() const { return batch_ == nullptr; }

 private:
  void take_batch() {
    if (newest_.load(std::memory_order_relaxed) == nullptr) return;
    Node* node = newest_.exchange(nullptr, std::memory_order_acquire);
    while (node != nullptr) {
      Node* older = std::exchange(node->next_in_queue, batch_);
      batch_ = std::exchange(node, older);
    }
  }

  std::atomic<Node*> newest_ = nullptr;
  Node* batch_ = nullptr;  // Oldest first.
};

}  // namespace flatlog
