#pragma once

#include <cstdint>

#include "protocol/entry.h"
#include "protocol/membership.h"

namespace flatlog {

// What a replica stores outside its data volume about the latest membership that it knows to be committed. After a
// rollback of the volume, it keeps the replica from electing a leader of an earlier membership.
struct MembershipRecord {
  // Below that of every membership.
  static constexpr std::uint64_t kInitialRank = 1;

  // Membership::get_rank. 0 if the replica keeps no record, as with version 0.3.0.
  std::uint64_t rank = 0;
  // An entry at or after that membership, which was committed in its own term. So every later leader has it.
  EntryId committed_id;

  bool operator==(const MembershipRecord&) const = default;
};

}  // namespace flatlog
