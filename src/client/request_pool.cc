#include "client/request_pool.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace flatlog {
namespace {

std::size_t count_blocks(std::size_t size_bytes) {
  return round_up(size_bytes, PayloadBlock::kSizeBytes) / PayloadBlock::kSizeBytes;
}

}  // namespace

void Request::copy_payload(MutableBytes output) const {
  for (const PayloadBlock* block = first_block; block != nullptr; block = block->next) {
    const std::size_t size_bytes = std::min(output.size(), PayloadBlock::kSizeBytes);
    copy_bytes(output, Bytes(block->bytes).first(size_bytes));
    output = output.subspan(size_bytes);
  }
}

RequestPool::RequestPool(std::size_t max_requests, std::size_t payload_pool_bytes)
    : requests_(max_requests), blocks_(count_blocks(payload_pool_bytes)), free_block_count_(blocks_.size()) {
  for (Request& request : requests_) free_requests_.push_back(request);
  for (PayloadBlock& block : blocks_) block.next = std::exchange(first_free_block_, &block);
}

Request* RequestPool::allocate_request(Bytes payload) {
  const std::size_t block_count = count_blocks(payload.size());
  if (free_requests_.is_empty() || block_count > free_block_count_) return nullptr;
  free_block_count_ -= block_count;

  Request* request = free_requests_.pop_front();
  request->payload_size_bytes = payload.size();
  request->attempts = {};
  PayloadBlock** tail = &request->first_block;
  while (!payload.empty()) {
    PayloadBlock* block = std::exchange(first_free_block_, first_free_block_->next);
    const std::size_t size_bytes = std::min(payload.size(), PayloadBlock::kSizeBytes);
    copy_bytes(block->bytes, payload.first(size_bytes));
    payload = payload.subspan(size_bytes);
    *std::exchange(tail, &block->next) = block;
  }
  *tail = nullptr;
  return request;
}

// Both free lists are last in, first out, which keeps the used memory in the cache.
void RequestPool::free_request(Request& request) {
  while (request.first_block != nullptr) {
    PayloadBlock* block = std::exchange(request.first_block, request.first_block->next);
    block->next = std::exchange(first_free_block_, block);
    ++free_block_count_;
  }
  free_requests_.push_front(request);
}

}  // namespace flatlog
