#pragma once

#include "protocol/entry.h"

namespace flatlog {

// Returns whether `id` has only an index. No entry has term 0, and the id before entry 1 is all zeros.
inline bool is_index_only(const EntryId& id) { return id.index > 0 && id.term == 0; }

// Compares two logs by their last entries.
inline bool is_more_up_to_date(const EntryId& left, const EntryId& right) {
  return std::pair(left.term, left.index) > std::pair(right.term, right.index);
}

// Like verify_entry. If `previous` has only an index, it verifies everything except the header's checksum.
inline bool verify_successor(Entry entry, const EntryId& previous) {
  if (is_index_only(previous)) entry.header.checksum = compute_entry_checksum(entry.header, previous.checksum);
  return verify_entry(entry, previous);
}

}  // namespace flatlog
