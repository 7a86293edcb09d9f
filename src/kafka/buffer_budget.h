// Bounds the memory of the requests or the responses of all connections.
#pragma once

#include <mutex>

#include "base/units.h"

namespace flatlog::kafka {

class BufferBudget {
 public:
  // A message of this size needs no reservation, so slow connections cannot stop the others.
  static constexpr std::size_t kUnreservedBytes = 128 * kKibibyte;
  // Of responses. Fetches take only the first half, since other messages cannot be shortened.
  static constexpr std::size_t kCapacityBytes = 256 * kMebibyte;
  // Requests have a budget of their own, so that incomplete ones cannot stop responses, such as those to a peer.
  static constexpr std::size_t kRequestCapacityBytes = 64 * kMebibyte;

  explicit BufferBudget(std::size_t capacity_bytes = kCapacityBytes) : capacity_bytes_(capacity_bytes) {}

 private:
  friend class BufferReservation;

  std::size_t capacity_bytes_;
  std::mutex mutex_;
  std::size_t used_bytes_ = 0;
};

// One message's part of a budget. Each call replaces the previous size, and a smaller one always succeeds.
class BufferReservation {
 public:
  explicit BufferReservation(BufferBudget& budget) : budget_(budget) {}
  ~BufferReservation();
  BufferReservation(const BufferReservation&) = delete;
  BufferReservation& operator=(const BufferReservation&) = delete;

  // Throws ProtocolError if the budget lacks the space.
  void reserve_message(std::size_t size_bytes);
  // Returns the size, at most `max_bytes`, that the records of a fetch may have.
  std::size_t reserve_records(std::size_t max_bytes);

 private:
  // Precondition: the budget's mutex is locked.
  void set_size(std::size_t size_bytes);

  BufferBudget& budget_;
  std::size_t reserved_bytes_ = 0;  // Above kUnreservedBytes.
};

}  // namespace flatlog::kafka
