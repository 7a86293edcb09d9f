#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "base/arena.h"

namespace flatlog {

// The connection slots that watch the leader, and those of them that still need the latest notice.
class WatcherSet {
 public:
  static constexpr std::size_t kSlotsPerWord = 64;
  // Of one visit_due_watchers. A word of the bitmap and a watcher are one step each, and a word is never split.
  static constexpr std::size_t kMaxStepCount = 256;

  WatcherSet(Arena& arena, std::size_t slot_count)
      : bitmap_(arena.allocate_array<std::uint64_t>(slot_count / kSlotsPerWord + 1)), next_word_(bitmap_.size()) {}

  void add_watcher(std::size_t slot_index) { bitmap_[slot_index / kSlotsPerWord] |= get_bit(slot_index); }
  void remove_watcher(std::size_t slot_index) { bitmap_[slot_index / kSlotsPerWord] &= ~get_bit(slot_index); }

  void mark_all_due() { next_word_ = 0; }
  [[nodiscard]] bool may_have_due_watchers() const { return next_word_ < bitmap_.size(); }

  // Calls `visit` with the next slot indexes, in ascending order. A watcher that was added since mark_all_due may be
  // among them, and then gets the notice twice.
  template <typename Visitor>
  void visit_due_watchers(const Visitor& visit) {
    for (std::size_t step_count = 0; step_count < kMaxStepCount && may_have_due_watchers(); ++next_word_) {
      step_count += 1 + std::popcount(bitmap_[next_word_]);
      for (std::uint64_t bits = bitmap_[next_word_]; bits != 0; bits &= bits - 1) {
        visit(next_word_ * kSlotsPerWord + std::countr_zero(bits));
      }
    }
  }

 private:
  static std::uint64_t get_bit(std::size_t slot_index) { return std::uint64_t{1} << (slot_index % kSlotsPerWord); }

  std::span<std::uint64_t> bitmap_;
  std::size_t next_word_;
};

}  // namespace flatlog
