#include "protocol/entry.h"

#include "protocol/membership.h"

namespace flatlog {
namespace {

bool has_valid_payload(const Entry& entry) {
  const std::size_t size_bytes = entry.payload.size();
  switch (entry.header.type) {
    case EntryType::kCommand:
      return entry.header.mark_distance < entry.header.sequence;
    case EntryType::kNoOp:
    case EntryType::kCloseSession:
      return size_bytes == 0;
    case EntryType::kMembership:
      return size_bytes == sizeof(Membership) && load_struct<Membership>(entry.payload).member_count <= kMaxMembers;
    case EntryType::kSettings:
      return size_bytes == sizeof(ClusterSettings);
    case EntryType::kRegisterSession:
      return size_bytes == sizeof(SessionRegistration);
    case EntryType::kCheckpoint:
      return size_bytes == sizeof(CheckpointRequest);
  }
  return false;
}

// `header_checksum` is computed from the header and the checksum of `previous`.
bool is_intact_successor(const Entry& entry, const EntryId& previous, std::uint64_t header_checksum) {
  const EntryHeader& header = entry.header;
  return header.index == previous.index + 1 && header.term >= previous.term && header.commit_distance >= 1 &&
         header.commit_distance <= header.index && header.checksum == header_checksum &&
         header.payload_checksum == compute_payload_checksum(entry.payload) && has_valid_payload(entry);
}

// `bytes` is one entry.
bool has_zero_padding(Bytes bytes, std::size_t payload_size_bytes) {
  const std::size_t used_bit_count = payload_size_bytes % 8 * 8;
  return used_bit_count == 0 || load_struct<std::uint64_t>(bytes.last(8)) >> used_bit_count == 0;
}

}  // namespace

[[gnu::flatten]] bool verify_entry(const Entry& entry, const EntryId& previous) {
  return is_intact_successor(entry, previous, compute_entry_checksum(entry.header, previous.checksum));
}

[[gnu::flatten]] Bytes find_verified_commands(Bytes entries, EntryId previous) {
  for (Bytes rest = entries;;) {
    const Bytes start = rest;
    const std::optional<Entry> entry = take_entry(rest);
    if (!entry || entry->header.type != EntryType::kCommand || entry->header.term != previous.term ||
        !has_zero_padding(start.first(start.size() - rest.size()), entry->payload.size()) ||
        !is_intact_successor(
            *entry, previous,
            compute_checksum(start.first(sizeof(EntryHeader)).subspan(sizeof(previous.checksum)), previous.checksum))) {
      return entries.first(entries.size() - start.size());
    }
    previous = entry->get_id();
  }
}

}  // namespace flatlog
