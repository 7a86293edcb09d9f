// The kernel interfaces for durable writes.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "flatlog/types.h"

namespace flatlog {

enum class WriteOperation : std::uint8_t {
  kDurableWrite,   // With RWF_DSYNC, the per-request form of O_DSYNC.
  kVolatileWrite,  // Durable only after a kSync that starts after its completion.
  kSync,           // fdatasync. `bytes` is empty, and the result is 0.
};

struct WriteRequest {
  int descriptor = -1;
  std::uint64_t offset = 0;
  Bytes bytes;
  std::size_t slot_index = 0;
  Nanoseconds yield_timeout_ns = 0;  // For the splitting back end.
  WriteOperation operation = WriteOperation::kDurableWrite;
};

struct WriteCompletion {
  std::size_t slot_index = 0;
  std::int64_t result = 0;  // The number of bytes written, or a negated errno.
};

// The destructor waits for the writes in flight.
class WriteBackend {
 public:
  virtual ~WriteBackend() = default;
  // Returns the result if the write has already finished or failed. Otherwise reap_completion will.
  virtual std::optional<std::int64_t> start_write(const WriteRequest& request) = 0;
  virtual std::optional<WriteCompletion> reap_completion() = 0;
  // Readable when reap_completion has a result, or -1.
  [[nodiscard]] virtual int get_wait_descriptor() const = 0;
};

enum class CompletionSignal : std::uint8_t { kNone, kDescriptor };

std::unique_ptr<WriteBackend> create_aio_backend(std::size_t depth, CompletionSignal signal);
std::unique_ptr<WriteBackend> create_io_uring_backend(std::size_t depth, std::span<const int> worker_cpus);
std::unique_ptr<WriteBackend> create_blocking_backend();

// Repeats a request once, with a blocking call, if it was short, interrupted or not started. io_uring cancels a request
// for which it cannot create a worker thread.
std::unique_ptr<WriteBackend> create_retrying_backend(std::unique_ptr<WriteBackend> backend, std::size_t depth);

// Turns a write of over twice `part_size_bytes` that has a yield_timeout_ns into volatile writes of that size, one at a
// time, and a sync. Other users of the device then wait for one part at most. After the timeout, the remainder is one
// part. See journal/follower-faults.md.
std::unique_ptr<WriteBackend> create_splitting_backend(std::unique_ptr<WriteBackend> backend, std::size_t depth,
                                                       std::size_t part_size_bytes);

}  // namespace flatlog
