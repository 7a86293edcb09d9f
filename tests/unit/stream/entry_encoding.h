#pragma once

#include <vector>

#include "protocol/entry.h"

namespace flatlog {

using ByteVector = std::vector<std::byte>;

inline void append_bytes(ByteVector& output, Bytes bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

// Completes `header` as the successor of `previous`, and returns the entry in wire format.
inline ByteVector encode_entry(EntryHeader header, Bytes payload, const EntryId& previous) {
  header.index = previous.index + 1;
  header.term = 1;
  header.commit_distance = 1;
  header.payload_size_bytes = static_cast<std::uint16_t>(payload.size());
  header.payload_checksum = compute_payload_checksum(payload);
  header.checksum = compute_entry_checksum(header, previous.checksum);
  ByteVector bytes(get_entry_size(payload.size()));
  store_struct(bytes, header);
  copy_bytes(MutableBytes(bytes).subspan(sizeof(EntryHeader)), payload);
  return bytes;
}

}  // namespace flatlog
