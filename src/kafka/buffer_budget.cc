#include "kafka/buffer_budget.h"

#include <algorithm>

#include "kafka/wire.h"

namespace flatlog::kafka {
namespace {

constexpr std::size_t kFetchHeaderBytes = 16 * kKibibyte;  // Suffices for kMaxPartitionCount.
constexpr std::size_t kFetchCapacityBytes = BufferBudget::kCapacityBytes / 2;
// A fetch gets this fraction of the free space, so fetches shrink gradually as slow consumers accumulate.
constexpr std::size_t kFetchShareDivisor = 8;

}  // namespace

BufferReservation::~BufferReservation() {
  const std::scoped_lock lock(budget_.mutex_);
  set_size(0);
}

void BufferReservation::reserve_message(std::size_t size_bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  const std::size_t free_bytes = budget_.capacity_bytes_ - budget_.used_bytes_;
  if (size_bytes > BufferBudget::kUnreservedBytes + reserved_bytes_ + free_bytes) {
    throw ProtocolError(fmt::format("a message has size_bytes={}, but those of other connections leave free_bytes={}",
                                    size_bytes, free_bytes));
  }
  set_size(size_bytes);
}

std::size_t BufferReservation::reserve_records(std::size_t max_bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  const std::size_t free_bytes = kFetchCapacityBytes - std::min(budget_.used_bytes_, kFetchCapacityBytes);
  const std::size_t size_bytes =
      std::min(kFetchHeaderBytes + max_bytes,
               BufferBudget::kUnreservedBytes + reserved_bytes_ + (free_bytes / kFetchShareDivisor));
  set_size(size_bytes);
  return size_bytes - kFetchHeaderBytes;
}

void BufferReservation::set_size(std::size_t size_bytes) {
  budget_.used_bytes_ -= reserved_bytes_;
  reserved_bytes_ = size_bytes - std::min(size_bytes, BufferBudget::kUnreservedBytes);
  budget_.used_bytes_ += reserved_bytes_;
}

}  // namespace flatlog::kafka
