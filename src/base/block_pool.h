// Memory for the objects that a background thread creates and hot threads then use, such as connections.
#pragma once

#include <cstddef>
#include <map>
#include <memory_resource>
#include <mutex>
#include <utility>

namespace flatlog {

// Takes blocks from a resource that never frees them, and reuses each for the same size and alignment. So it suits few
// distinct sizes. Thread-safe, but it takes a mutex: hot threads must not call it.
class BlockPool final : public std::pmr::memory_resource {
 public:
  explicit BlockPool(std::pmr::memory_resource& upstream) : upstream_(upstream) {}

 private:
  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override;
  void do_deallocate(void* block, std::size_t size_bytes, std::size_t alignment) override;
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::pmr::memory_resource& upstream_;
  std::mutex mutex_;
  // By size and alignment. A free block starts with the address of the next.
  std::map<std::pair<std::size_t, std::size_t>, void*> free_lists_;
};

// A base class. `new (resource) Derived` allocates from `resource`, and a plain `delete` returns the memory to it.
class ResourceAllocated {
 public:
  static void* operator new(std::size_t size_bytes, std::pmr::memory_resource& resource);
  static void* operator new(std::size_t size_bytes) {
    return operator new(size_bytes, *std::pmr::new_delete_resource());
  }
  static void operator delete(void* object);
  static void operator delete(void* object, std::pmr::memory_resource& /*resource*/) { operator delete(object); }
};

}  // namespace flatlog
