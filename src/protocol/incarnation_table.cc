#include "protocol/incarnation_table.h"

#include <algorithm>

namespace flatlog {

std::uint64_t IncarnationTable::find_incarnation_id(ReplicaId replica_id) const {
  const auto* record = std::ranges::find(records_, replica_id, &IncarnationRecord::replica_id);
  return record == records_.end() ? 0 : record->incarnation_id;
}

void IncarnationTable::store_record(const IncarnationRecord& record, const Membership& membership) {
  auto* slot = std::ranges::find(records_, record.replica_id, &IncarnationRecord::replica_id);
  if (slot == records_.end()) {
    slot = std::ranges::find_if(records_, [&](const IncarnationRecord& other) {
      return membership.find_member(static_cast<ReplicaId>(other.replica_id)) == nullptr;
    });
  }
  // If members occupy all slots, `record` is that of a removed replica.
  if (slot != records_.end()) *slot = record;
}

}  // namespace flatlog
