#include "raft/replicated_log.h"

namespace flatlog {

void ReplicatedLog::change_membership(Index index, Bytes payload) {
  previous_membership_ = membership_;
  membership_ = load_struct<Membership>(payload);
  membership_index_ = index;
  ++membership_version_;
}

void ReplicatedLog::truncate_entries(Index last_index) {
  CHECK(last_index >= commit_index_);
  ring_.truncate_entries(last_index);
  if (membership_index_ <= last_index) return;
  membership_ = previous_membership_;
  membership_index_ = 0;
  ++membership_version_;
}

void ReplicatedLog::reset_to_snapshot(const EntryId& last_id, Nanoseconds timestamp_ns, const Membership& membership) {
  ring_.reset_entries(last_id);
  commit_index_ = last_id.index;
  last_timestamp_ns_ = timestamp_ns;
  membership_ = membership;
  membership_index_ = 0;
  ++membership_version_;
}

void ReplicatedLog::set_founding_membership(const Membership& membership) {
  if (previous_membership_.member_count == 0) previous_membership_ = membership;
  if (membership_.member_count == 0) membership_ = membership;
  ++membership_version_;
}

}  // namespace flatlog
