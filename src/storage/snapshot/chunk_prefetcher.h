#pragma once

#include <array>
#include <future>

#include "storage/aligned_buffer.h"

namespace flatlog {

// Reads consecutive chunks of a file in large groups, the next of which is read while the caller uses the present one.
class ChunkPrefetcher {
 public:
  ChunkPrefetcher(File& file, std::uint64_t offset, std::size_t chunk_size_bytes)
      : file_(file), next_offset_(offset), chunk_size_bytes_(chunk_size_bytes) {
    for (Group& group : groups_) {
      group.buffer = AlignedBuffer(round_up(kGroupBytes, chunk_size_bytes));
      start_read(group);
    }
  }
  ~ChunkPrefetcher() {
    for (const Group& group : groups_) {
      if (group.read.valid()) group.read.wait();
    }
  }
  ChunkPrefetcher(const ChunkPrefetcher&) = delete;
  ChunkPrefetcher& operator=(const ChunkPrefetcher&) = delete;

  // As AlignedBuffer::read_file for the next chunk. The result is valid until the next call.
  Bytes read_chunk() {
    if (position_ == groups_.front().buffer.get_bytes().size()) {
      start_read(groups_.front());
      std::ranges::rotate(groups_, groups_.begin() + 1);
      position_ = 0;
    }
    Group& group = groups_.front();
    if (group.read.valid()) finish_read(group);
    const Bytes rest = group.content.subspan(std::min(position_, group.content.size()));
    position_ += chunk_size_bytes_;
    return rest.first(std::min(rest.size(), chunk_size_bytes_));
  }

  static constexpr std::size_t kGroupBytes = 4 * kMebibyte;

 private:
  struct Group {
    AlignedBuffer buffer;
    std::uint64_t offset = 0;
    std::future<std::size_t> read;
    Bytes content;
  };

  void start_read(Group& group) {
    group.offset = std::exchange(next_offset_, next_offset_ + group.buffer.get_bytes().size());
    group.read = file_.start_read(group.offset, group.buffer.get_bytes());
  }
  void finish_read(Group& group) {
    try {
      group.content = group.buffer.get_bytes().first(group.read.get());
    } catch (const UnreadableBlock&) {
      group.content = group.buffer.read_file(file_, group.offset);
    }
  }

  File& file_;
  std::uint64_t next_offset_;
  std::size_t chunk_size_bytes_;
  std::array<Group, 3> groups_;
  std::size_t position_ = 0;  // In the first group.
};

}  // namespace flatlog
