#include "raft/replicated_log.h"

#include <algorithm>

namespace flatlog {

void ReplicatedLog::apply_control_entry(EntryHeader header, Bytes payload) {
  if (const auto record = decode_incarnation_record(header)) add_incarnation_record(header.index, *record);
  if (header.type != EntryType::kMembership) return;
  previous_membership_ = membership_;
  replace_membership(load_struct<Membership>(payload));
  membership_index_ = header.index;
  ++membership_version_;
}

void ReplicatedLog::replace_membership(const Membership& membership) {
  for (const Member& member : membership_.get_members()) {
    if (membership.find_member(member.id) != nullptr) continue;
    if (former_members_.member_count == kMaxMembers) former_members_.remove_member(former_members_.members[0].id);
    former_members_.add_member(member);
  }
  membership_ = membership;
}

void ReplicatedLog::add_incarnation_record(Index index, const IncarnationRecord& record) {
  std::size_t uncommitted_count = 0;
  const bool is_full = recent_count_ == recent_records_.size();
  const Index final_index = std::max(commit_index_, is_full ? recent_records_.front().index : 0);
  for (const RecentRecord& recent : get_recent_records()) {
    if (recent.index <= final_index) {
      incarnations_.store_record(recent.record, get_committed_membership());
      incarnations_index_ = recent.index;
    } else {
      recent_records_[uncommitted_count++] = recent;
    }
  }
  CHECK_LT(uncommitted_count, recent_records_.size());
  recent_records_[uncommitted_count] = {index, record};
  recent_count_ = uncommitted_count + 1;
  ++incarnation_version_;
}

std::uint64_t ReplicatedLog::find_incarnation_id(ReplicaId id) const {
  for (std::size_t count = recent_count_; count > 0; --count) {
    const IncarnationRecord& record = recent_records_[count - 1].record;
    if (record.replica_id == id) return record.incarnation_id;
  }
  return incarnations_.find_incarnation_id(id);
}

bool ReplicatedLog::has_other_location(ReplicaId id, std::uint64_t incarnation_id) const {
  const std::uint64_t committed_id = incarnations_.find_incarnation_id(id);
  bool has_other = committed_id != 0 && !is_same_location(committed_id, incarnation_id);
  for (const RecentRecord& recent : get_recent_records()) {
    if (recent.record.replica_id != id) continue;
    has_other =
        !is_same_location(recent.record.incarnation_id, incarnation_id) || (has_other && recent.index > commit_index_);
  }
  return has_other;
}

bool ReplicatedLog::has_uncommitted_incarnation(ReplicaId id) const {
  return std::ranges::any_of(get_recent_records(), [&](const RecentRecord& recent) {
    return recent.record.replica_id == id && recent.index > commit_index_;
  });
}

void ReplicatedLog::truncate_entries(Index last_index) {
  CHECK_GE(last_index, get_final_index());
  CHECK_LE(last_index, get_last_index());
  ring_.truncate_entries(last_index);
  while (recent_count_ > 0 && recent_records_[recent_count_ - 1].index > last_index) --recent_count_;
  ++incarnation_version_;
  if (membership_index_ <= last_index) return;
  membership_ = previous_membership_;
  membership_index_ = 0;
  ++membership_version_;
}

void ReplicatedLog::reset_to_snapshot(const SnapshotBase& base) {
  ring_.reset_entries(base.last_id);
  commit_index_ = base.last_id.index;
  last_timestamp_ns_ = base.timestamp_ns;
  incarnations_ = base.incarnations;
  incarnations_index_ = base.last_id.index;
  recent_count_ = 0;
  ++incarnation_version_;
  replace_membership(base.membership);
  membership_index_ = 0;
  ++membership_version_;
}

void ReplicatedLog::set_founding_membership(const Membership& membership) {
  if (previous_membership_.member_count == 0) previous_membership_ = membership;
  if (membership_.member_count == 0) membership_ = membership;
  ++membership_version_;
}

}  // namespace flatlog
