// What a directory knows about the start of its stream. See docs/internals/event-storage.md.
#pragma once

#include <array>
#include <filesystem>

#include "events/event_block.h"

namespace flatlog::events {

struct StreamOrigin {
  // Random, or 0 in a directory of version 0.4. Event positions count from the stream's start, so they are valid only
  // with this id.
  std::uint64_t stream_id = 0;
  // If it is not 0, a peer has reported that partition P has no event from start_offsets[P] up to this offset.
  Offset first_offset = 0;
  std::array<Offset, kMaxPartitionCount> start_offsets{};

  bool operator==(const StreamOrigin&) const = default;
};

// Durably replaces the origin of `directory` by one with a new stream_id.
StreamOrigin create_origin(const std::filesystem::path& directory);
// Replaces a damaged file, since its content can be derived again.
StreamOrigin load_origin(const std::filesystem::path& directory);
void save_origin(const std::filesystem::path& directory, const StreamOrigin& origin);

}  // namespace flatlog::events
