// Books a clearing file as one batch, from the row at which the cluster has it.
#pragma once

#include <functional>

#include "cli/clearing_file.h"
#include "flatlog/client.h"

namespace flatlog {

// The file's name or rows conflict with an earlier load. Nothing was booked.
class RefusedFileError : public Error {
 public:
  using Error::Error;
};

struct BatchLoaderOptions {
  std::uint32_t window_size = 0;
  std::uint32_t origin_time_s = 0;
  bool repeats_earlier_rows = false;
  Nanoseconds timeout_ns = 0;           // For how long the load may make no progress.
  std::uint64_t shared_rows_per_s = 0;  // The limit while other clients are active.
  std::function<void(const ClearingRow&, ledger::ResultCode)> on_decline;
  std::function<void(std::uint64_t booked_row_count)> on_progress;
};

struct BatchLoadResult {
  std::uint64_t earlier_row_count = 0;  // The rows that the batch had before this load.
  ledger::card::BatchResult batch;
};

// Throws RefusedFileError, and Error if the load cannot continue. It can always be repeated.
BatchLoadResult load_batch(EventLoop& loop, const ClearingFile& file, const BatchLoaderOptions& options);

}  // namespace flatlog
