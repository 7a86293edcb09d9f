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

}  // namespace

[[gnu::flatten]] bool verify_entry(const Entry& entry, const EntryId& previous) {
  const EntryHeader& header = entry.header;
  return header.index == previous.index + 1 && header.term >= previous.term && header.commit_distance >= 1 &&
         header.commit_distance <= header.index &&
         header.checksum == compute_entry_checksum(header, previous.checksum) &&
         header.payload_checksum == compute_payload_checksum(entry.payload) && has_valid_payload(entry);
}

}  // namespace flatlog
