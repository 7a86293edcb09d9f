#include "base/block_pool.h"

#include <algorithm>

#include "base/units.h"

namespace flatlog {
namespace {

// Precedes each ResourceAllocated object, and aligns it to a cache line.
struct alignas(kCacheLineBytes) AllocationHeader {
  std::pmr::memory_resource* resource;
  std::size_t size_bytes;  // With this header.
};

}  // namespace

void* BlockPool::do_allocate(std::size_t size_bytes, std::size_t alignment) {
  const std::scoped_lock lock(mutex_);
  void*& first_block = free_lists_[{size_bytes, alignment}];
  if (first_block != nullptr) return std::exchange(first_block, *static_cast<void**>(first_block));
  // Different hot threads write neighboring blocks.
  return upstream_.allocate(std::max(size_bytes, sizeof(void*)), std::max(alignment, kCacheLineBytes));
}

void BlockPool::do_deallocate(void* block, std::size_t size_bytes, std::size_t alignment) {
  const std::scoped_lock lock(mutex_);
  *static_cast<void**>(block) = std::exchange(free_lists_.at({size_bytes, alignment}), block);
}

void* ResourceAllocated::operator new(std::size_t size_bytes, std::pmr::memory_resource& resource) {
  const std::size_t total_bytes = sizeof(AllocationHeader) + size_bytes;
  return new (resource.allocate(total_bytes, alignof(AllocationHeader))) AllocationHeader{&resource, total_bytes} + 1;
}

void ResourceAllocated::operator delete(void* object) {
  AllocationHeader* header = static_cast<AllocationHeader*>(object) - 1;
  header->resource->deallocate(header, header->size_bytes, alignof(AllocationHeader));
}

}  // namespace flatlog
