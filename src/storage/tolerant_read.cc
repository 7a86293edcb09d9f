#include "storage/tolerant_read.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/logging.h"
#include "storage/aligned_buffer.h"

namespace flatlog {
namespace {

// A device can take seconds for each failure, so the blocks after this many in one read are not tried.
constexpr std::size_t kMaxFailureCount = 4;

std::size_t read_block_by_block(File& file, std::uint64_t offset, MutableBytes buffer) {
  const std::uint64_t file_size_bytes = file.get_size_bytes();
  const std::size_t size_bytes = std::min(buffer.size(), file_size_bytes - std::min(offset, file_size_bytes));
  std::ranges::fill(buffer, std::byte{0});
  std::size_t failure_count = 0;
  const AlignedBuffer block(file.get_block_size_bytes());
  const MutableBytes block_bytes = block.get_bytes();
  for (std::size_t start = 0; start < size_bytes && failure_count < kMaxFailureCount; start += block_bytes.size()) {
    try {
      copy_bytes(buffer.subspan(start), block_bytes.first(file.read_at(offset + start, block_bytes)));
    } catch (const UnreadableBlock& error) {
      log_message(LogLevel::kWarning, "{}; the block counts as corrupt", error.what());
      ++failure_count;
    }
  }
  return size_bytes;
}

}  // namespace

std::size_t read_or_fill_zeros(File& file, std::uint64_t offset, MutableBytes buffer) {
  try {
    return file.read_at(offset, buffer);
  } catch (const UnreadableBlock&) {
    return read_block_by_block(file, offset, buffer);
  }
}

}  // namespace flatlog
