#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <unordered_map>
#include <utility>

namespace flatlog::bench {

// A map for integer keys that come in dense runs, as each generator thread's hold ids do. Adjacent keys share
// one allocation, so that using them in order misses the cache once per line, not several times per key.
template <typename Value>
class PagedMap {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }

  // Returns null if `key` is absent.
  [[nodiscard]] const Value* find_value(std::uint64_t key) const {
    const auto match = pages_.find(key / kPageSize);
    if (match == pages_.end() || !match->second.is_used[key % kPageSize]) return nullptr;
    return &match->second.values[key % kPageSize];
  }

  // Inserts Value{} if `key` is absent.
  Value& operator[](std::uint64_t key) {
    Page& page = pages_[key / kPageSize];
    if (!page.is_used[key % kPageSize]) {
      page.is_used[key % kPageSize] = true;
      page.values[key % kPageSize] = {};
      ++size_;
    }
    return page.values[key % kPageSize];
  }

  // Precondition: `key` is present.
  void erase_key(std::uint64_t key) {
    Page& page = pages_.at(key / kPageSize);
    page.is_used[key % kPageSize] = false;
    --size_;
    if (page.is_used.none()) pages_.erase(key / kPageSize);
  }

 private:
  static constexpr std::size_t kPageSize = 128;

  struct Page {
    std::bitset<kPageSize> is_used;
    std::array<Value, kPageSize> values;
  };

  std::unordered_map<std::uint64_t, Page> pages_;
  std::size_t size_ = 0;
};

}  // namespace flatlog::bench
