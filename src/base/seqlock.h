#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/bytes.h"

namespace flatlog {

// A value that one thread stores without waiting and any thread loads. Two copies alternate, so a
// reader never waits for a writer that was preempted in the middle of a store.
template <FixedLayout T>
class Seqlock {
 public:
  Seqlock() { store(T{}); }

  void store(const T& value) {
    const auto words = std::bit_cast<Words>(value);
    const std::uint64_t version = version_.load(std::memory_order_relaxed) + 1;
    for (std::size_t index = 0; index < kWordCount; ++index) {
      copies_[version % 2][index].store(words[index], std::memory_order_release);
    }
    version_.store(version, std::memory_order_release);
  }

  [[nodiscard]] T load() const {
    Words words;
    for (;;) {
      const std::uint64_t version = get_version();
      for (std::size_t index = 0; index < kWordCount; ++index) {
        words[index] = copies_[version % 2][index].load(std::memory_order_acquire);
      }
      if (version == get_version()) return std::bit_cast<T>(words);
    }
  }

  // Increases with each store.
  [[nodiscard]] std::uint64_t get_version() const { return version_.load(std::memory_order_acquire); }

 private:
  static_assert(sizeof(T) % sizeof(std::uint64_t) == 0);
  static constexpr std::size_t kWordCount = sizeof(T) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWordCount>;

  std::atomic<std::uint64_t> version_ = 0;
  std::array<std::array<std::atomic<std::uint64_t>, kWordCount>, 2> copies_{};
};

}  // namespace flatlog
