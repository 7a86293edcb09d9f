// A shorter encoding of the entries in a peer frame, for links between hosts. It omits padding, indexes and chained
// checksums, and has about 18 bytes of header per entry instead of 64. See docs/internals/peer-protocol.md.
#pragma once

#include <cstdint>

#include "protocol/peer_messages.h"

namespace flatlog {

// Added to the type of a frame whose entries are packed. Such a frame never reaches Raft.
inline constexpr std::uint16_t kPackedTypeFlag = 0x8000;

// Ends a packed frame.
struct PackedTrailer {
  std::uint64_t last_checksum = 0;  // Of the last entry, so it covers the unpacked headers of all.
  std::uint64_t unpacked_size_bytes = 0;
};

// Returns where the entries start in a frame of `type`, packed or not, or 0 if that type has none.
constexpr std::size_t get_entries_offset(std::uint16_t type) {
  const auto unpacked_type = static_cast<PeerMessageType>(type & ~kPackedTypeFlag);
  const bool has_entries =
      unpacked_type == PeerMessageType::kAppendRequest || unpacked_type == PeerMessageType::kRelayedEntries;
  return has_entries ? sizeof(AppendRequest) : 0;
}

// Each frame with entries has this field at the same offset.
inline EntryId load_previous_id(Bytes frame) {
  return load_struct<EntryId>(frame.subspan(offsetof(AppendRequest, previous_id)));
}

// Copies `frames` to `output`, with their entries packed, and returns the size. Precondition: `output` is at least as
// large, and the entries of each frame are whole and continue its previous id.
std::size_t pack_frames(Bytes frames, MutableBytes output);

// Returns the size of the packed `frame` after unpacking, or 0 if that is invalid.
std::size_t get_unpacked_size(Bytes frame);

// Fills `output`, which has get_unpacked_size bytes, with the original frame. Returns false if `frame` is corrupt.
[[nodiscard]] bool unpack_frame(Bytes frame, MutableBytes output);

}  // namespace flatlog
