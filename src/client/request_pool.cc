#include "client/request_pool.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace flatlog {
namespace {

// A pool with many requests in flight is accessed at random, so small pages would add a page walk to each miss.
// A small pool uses the heap, since a huge page would multiply its size.
std::pmr::memory_resource* select_memory(std::optional<Arena>& arena, std::size_t size_bytes) {
  if (size_bytes < kMebibyte) return std::pmr::new_delete_resource();
  arena.emplace(2 * size_bytes).request_huge_pages();  // Also holds the links and the padding.
  return &*arena;
}

}  // namespace

RequestPool::RequestPool(std::size_t max_requests, std::size_t payload_pool_bytes)
    : requests_(max_requests, select_memory(arena_, (max_requests * sizeof(Request)) + payload_pool_bytes)),
      blocks_(count_blocks(payload_pool_bytes), requests_.get_allocator()),
      next_blocks_(blocks_.size(), requests_.get_allocator()),
      free_block_count_(blocks_.size()) {
  for (Request& request : requests_) free_requests_.push_back(request);
  std::iota(next_blocks_.begin(), next_blocks_.end(), 1);
}

Request* RequestPool::allocate_request(Bytes payload) {
  const std::size_t block_count = count_blocks(payload.size());
  if (free_requests_.is_empty() || block_count > free_block_count_) return nullptr;
  free_block_count_ -= block_count;
  ++allocated_count_;

  Request* request = free_requests_.pop_front();
  request->payload_size_bytes = payload.size();
  request->attempts = {};
  request->first_block = first_free_block_;
  for (; !payload.empty(); first_free_block_ = next_blocks_[first_free_block_]) {
    const std::size_t size_bytes = std::min(payload.size(), kBlockBytes);
    copy_bytes(blocks_[first_free_block_], payload.first(size_bytes));
    payload = payload.subspan(size_bytes);
  }
  // With thousands of requests in flight, the free ones have left the cache.
  if (const Request* next_request = free_requests_.get_first()) prefetch_request(*next_request);
  if (free_block_count_ > 0) prefetch_for_write(&next_blocks_[first_free_block_]);
  return request;
}

// Both free lists are last in, first out, which keeps the used memory in the cache.
void RequestPool::free_request(Request& request) {
  free_requests_.push_front(request);
  --allocated_count_;
  const std::size_t block_count = count_blocks(request.payload_size_bytes);
  if (block_count == 0) return;
  std::size_t last_block = request.first_block;
  for (std::size_t count = 1; count < block_count; ++count) last_block = next_blocks_[last_block];
  next_blocks_[last_block] = std::exchange(first_free_block_, request.first_block);
  free_block_count_ += block_count;
}

void RequestPool::copy_payload(const Request& request, MutableBytes output) const {
  for (std::size_t block = request.first_block; !output.empty(); block = next_blocks_[block]) {
    const std::size_t size_bytes = std::min(output.size(), kBlockBytes);
    copy_bytes(output, Bytes(blocks_[block]).first(size_bytes));
    output = output.subspan(size_bytes);
  }
}

}  // namespace flatlog
