#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Discards a snapshot, keeping its size and checksum.
class ChecksumOutput final : public SnapshotOutput {
 public:
  ChecksumOutput() { XXH3_64bits_reset(&state_); }

  void write_bytes(Bytes bytes) override {
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
    size_bytes_ += bytes.size();
  }

  [[nodiscard]] std::uint64_t get_checksum() const { return XXH3_64bits_digest(&state_); }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  XXH3_state_t state_{};
  std::uint64_t size_bytes_ = 0;
};

}  // namespace flatlog
