#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <new>

#include "storage/tolerant_read.h"

namespace flatlog {

// Heap memory for direct I/O off the hot path.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(std::size_t size_bytes = 0, std::byte fill = std::byte{0})
      : data_(static_cast<std::byte*>(::operator new(size_bytes, kAlignment))), size_bytes_(size_bytes) {
    std::ranges::fill(get_bytes(), fill);
  }

  [[nodiscard]] MutableBytes get_bytes() const { return {data_.get(), size_bytes_}; }

  // Fills the buffer from `file` and returns the part that was read. Unreadable blocks are zeros.
  Bytes read_file(File& file, std::uint64_t offset) const {
    return get_bytes().first(read_or_fill_zeros(file, offset, get_bytes()));
  }

 private:
  static constexpr std::align_val_t kAlignment{kDiskBufferAlignment};

  struct Deleter {
    void operator()(std::byte* data) const { ::operator delete(data, kAlignment); }
  };

  std::unique_ptr<std::byte, Deleter> data_;
  std::size_t size_bytes_;
};

}  // namespace flatlog
