#pragma once

#include <vector>

#include "protocol/entry.h"

namespace flatlog {

// An entry that owns its payload.
struct TestEntry {
  EntryHeader header;
  std::vector<std::byte> payload;

  // A valid command after `previous`, whose payload depends on its index and term.
  TestEntry(const EntryId& previous, Term term, std::size_t payload_size_bytes)
      : header{.index = previous.index + 1,
               .term = term,
               .sequence = 1,
               .commit_distance = 1,
               .type = EntryType::kCommand},
        payload(payload_size_bytes, static_cast<std::byte>(previous.index * 7 + term)) {
    update_checksums(previous);
  }

  void update_checksums(const EntryId& previous) {
    header.payload_size_bytes = static_cast<std::uint16_t>(payload.size());
    header.payload_checksum = compute_payload_checksum(payload);
    header.checksum = compute_entry_checksum(header, previous.checksum);
  }

  [[nodiscard]] Entry get_view() const { return {header, payload}; }

  [[nodiscard]] std::vector<std::byte> encode_bytes() const {
    std::vector<std::byte> bytes(get_entry_size(payload.size()));
    store_struct(bytes, header);
    copy_bytes(MutableBytes(bytes).subspan(sizeof(header)), payload);
    return bytes;
  }
};

}  // namespace flatlog
