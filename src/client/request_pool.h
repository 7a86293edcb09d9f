// The memory of an event loop's unfinished requests.
#pragma once

#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "base/arena.h"
#include "base/bytes.h"
#include "base/prefetch.h"
#include "client/intrusive_list.h"
#include "client/timer_heap.h"
#include "flatlog/client.h"
#include "protocol/client_messages.h"

namespace flatlog {

class ClientSession;

// What the attempts of one request have shown so far.
struct AttemptState {
  std::uint32_t unsent_count = 1;
  std::uint32_t unanswered_count = 0;  // On the session's current connection or datagram channel.
  bool may_be_appended = false;        // No later refusal clears it.
  bool has_long_result = false;        // An attempt of this query got kResultTooLarge.
};

struct Request : ListNode, TimerNode {
  ClientSession* session = nullptr;
  std::uint64_t submit_number = 0;  // Orders the session's commands and queries together.
  Nanoseconds submit_time_ns = 0;
  std::size_t first_block = 0;
  std::size_t payload_size_bytes = 0;
  AttemptState attempts;
  Completion completion;  // Its status is that of the latest reply, and stays kOk once it is.
};

// `mark` is the session's lowest unfinished command.
inline RequestHeader make_request_header(const Request& request, Sequence mark) {
  const Completion& completion = request.completion;
  return {.frame = make_frame_header(completion.is_query ? RequestType::kQuery : RequestType::kCommand,
                                     sizeof(RequestHeader) + request.payload_size_bytes),
          .session_id = completion.session_id,
          .sequence = completion.sequence,
          .mark = completion.is_query ? 0 : mark};
}

inline void prefetch_request(const Request& request) {
  const Bytes bytes = std::as_bytes(std::span(&request, 1));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) prefetch_for_write(&bytes[offset]);
  prefetch_for_write(&bytes.back());
}

// Payloads are chains of equal blocks, so that no mix of sizes fragments the pool. The links are in a
// separate array, so that following a chain does not wait for the cache miss of each block.
class RequestPool {
 public:
  RequestPool(std::size_t max_requests, std::size_t payload_pool_bytes);

  // Returns an unlinked request that holds a copy of `payload`, or null if the pool is full.
  Request* allocate_request(Bytes payload);
  // Precondition: `request` is unlinked.
  void free_request(Request& request);
  [[nodiscard]] std::size_t get_allocated_count() const { return allocated_count_; }
  // `output` has request.payload_size_bytes.
  void copy_payload(const Request& request, MutableBytes output) const;

 private:
  static constexpr std::size_t kBlockBytes = 128;
  struct alignas(kCacheLineBytes) Block : std::array<std::byte, kBlockBytes> {};

  static std::size_t count_blocks(std::size_t size_bytes) { return round_up(size_bytes, kBlockBytes) / kBlockBytes; }

  std::optional<Arena> arena_;
  IntrusiveList<Request> free_requests_;
  std::pmr::vector<Request> requests_;
  std::pmr::vector<Block> blocks_;
  std::pmr::vector<std::size_t> next_blocks_;  // By block index: the next one of its payload or of the free list.
  std::size_t first_free_block_ = 0;
  std::size_t free_block_count_;
  std::size_t allocated_count_ = 0;
};

// Numbers requests from 1, and finds the unfinished ones by number.
class RequestWindow {
 public:
  explicit RequestWindow(std::size_t window_size) : window_size_(window_size), slots_(std::bit_ceil(window_size)) {}

  [[nodiscard]] bool is_full() const { return next_sequence_ - mark_ >= window_size_; }
  [[nodiscard]] std::size_t count_free_slots() const { return window_size_ - (next_sequence_ - mark_); }
  // The lowest unfinished number.
  [[nodiscard]] Sequence get_mark() const { return mark_; }

  Sequence insert_request(Request& request) {
    if (mark_ == next_sequence_) first_slot_sequence_ = mark_;
    slots_[get_slot_index(next_sequence_)] = &request;
    return next_sequence_++;
  }

  [[nodiscard]] Request* find_request(Sequence sequence) const {
    return sequence >= mark_ && sequence < next_sequence_ ? slots_[get_slot_index(sequence)] : nullptr;
  }

  void remove_request(Sequence sequence) {
    slots_[get_slot_index(sequence)] = nullptr;
    while (mark_ < next_sequence_ && slots_[get_slot_index(mark_)] == nullptr) ++mark_;
  }

 private:
  [[nodiscard]] std::size_t get_slot_index(Sequence sequence) const {
    return (sequence - first_slot_sequence_) & (slots_.size() - 1);
  }

  std::size_t window_size_;
  std::vector<Request*> slots_;
  Sequence mark_ = 1;
  Sequence next_sequence_ = 1;
  Sequence first_slot_sequence_ = 1;  // An empty window restarts at its first slot, which is still in the cache.
};

}  // namespace flatlog
