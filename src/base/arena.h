// All memory of a replica's hot path.
#pragma once

#include <cstddef>
#include <map>
#include <memory_resource>
#include <mutex>
#include <span>
#include <string>
#include <type_traits>

#include "base/units.h"

namespace flatlog {

// A bump allocator over reserved address space. Memory is zero-filled, never freed before the arena,
// and not touched until commit_memory, so that the budget is known before any of it is used.
// Only allocation is thread-safe: both instances of a state machine may allocate while they load a snapshot.
class Arena final : public std::pmr::memory_resource {
 public:
  explicit Arena(std::size_t address_space_bytes = 4096 * kGibibyte);
  ~Arena() override;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // Returns `count` elements whose bytes are zero. Constructors do not run.
  template <typename T>
  std::span<T> allocate_array(std::size_t count, std::size_t alignment = kCacheLineBytes) {
    static_assert(std::is_trivially_destructible_v<T>);
    return {static_cast<T*>(allocate(count * sizeof(T), std::max(alignment, alignof(T)))), count};
  }

  // Attributes later allocations to `name` in get_budget.
  void set_category(std::string name) { category_ = std::move(name); }
  [[nodiscard]] const std::map<std::string, std::size_t>& get_budget() const { return budget_; }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

  // Asks for huge pages. Call before the memory is touched.
  void request_huge_pages();

  // Keeps only some GiB of the unused address space, so that one process can hold many arenas.
  void shrink_address_space();

  // Pre-touches all allocated memory. Returns whether the resource limits allowed locking it too.
  // From then on, a child of fork() does not inherit the arena.
  bool commit_memory();

 private:
  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override;
  void do_deallocate(void* /*pointer*/, std::size_t /*size_bytes*/, std::size_t /*alignment*/) override {}
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::mutex allocation_mutex_;
  std::byte* base_;
  std::size_t address_space_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t accessible_bytes_ = 0;
  std::string category_ = "other";
  std::map<std::string, std::size_t> budget_;
};

}  // namespace flatlog
