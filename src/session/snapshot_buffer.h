#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// A snapshot in memory, which is read once. Reading frees it, so it shrinks while the state that is loaded grows.
class SnapshotBuffer final : public SnapshotOutput, public SnapshotInput {
 public:
  SnapshotBuffer() = default;

  // Reads all `size_bytes` of `input`. A node disconnects a consumer that pauses, and a state machine's load_snapshot
  // may compute for any time between two reads, so it must not read from the connection itself.
  SnapshotBuffer(SnapshotInput& input, std::uint64_t size_bytes) {
    for (; unread_bytes_ < size_bytes; unread_bytes_ += chunks_.back().size()) {
      input.read_bytes(chunks_.emplace_back(std::min<std::uint64_t>(kChunkSizeBytes, size_bytes - unread_bytes_)));
    }
  }

  void write_bytes(Bytes bytes) override {
    unread_bytes_ += bytes.size();
    while (!bytes.empty()) {
      if (chunks_.empty() || chunks_.back().size() == kChunkSizeBytes) chunks_.emplace_back();
      std::vector<std::byte>& chunk = chunks_.back();
      const Bytes part = bytes.first(std::min(bytes.size(), kChunkSizeBytes - chunk.size()));
      chunk.insert(chunk.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
    }
  }

  void read_bytes(MutableBytes bytes) override {
    if (bytes.size() > unread_bytes_) {
      throw_error("load_snapshot reads {} bytes, but only {} remain of the snapshot", bytes.size(), unread_bytes_);
    }
    unread_bytes_ -= bytes.size();
    while (!bytes.empty()) {
      const Bytes unread = Bytes(chunks_.front()).subspan(offset_);
      const Bytes part = unread.first(std::min(bytes.size(), unread.size()));
      copy_bytes(bytes, part);
      bytes = bytes.subspan(part.size());
      offset_ += part.size();
      if (offset_ < chunks_.front().size()) continue;
      chunks_.pop_front();
      offset_ = 0;
    }
  }

  [[nodiscard]] std::uint64_t get_unread_bytes() const { return unread_bytes_; }

 private:
  // glibc returns an allocation of this size to the kernel when it is freed.
  static constexpr std::size_t kChunkSizeBytes = 32 * kMebibyte;

  std::deque<std::vector<std::byte>> chunks_;
  std::size_t offset_ = 0;  // In the first chunk.
  std::uint64_t unread_bytes_ = 0;
};

}  // namespace flatlog
