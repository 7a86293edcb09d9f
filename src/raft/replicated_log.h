#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "protocol/entry_ring.h"
#include "protocol/incarnation_table.h"
#include "protocol/membership.h"

namespace flatlog {

// What consensus needs from the entries that a snapshot replaces.
struct SnapshotBase {
  EntryId last_id;
  Nanoseconds timestamp_ns = 0;
  Membership membership;
  IncarnationTable incarnations;
};

// The log as consensus sees it: the ring, the commit index, and the membership and incarnations that the entries
// define.
class ReplicatedLog {
 public:
  explicit ReplicatedLog(EntryRing& ring) : ring_(ring) {}

  [[nodiscard]] const EntryRing& get_ring() const { return ring_; }
  [[nodiscard]] const EntryId& get_last_id() const { return ring_.get_last_id(); }
  [[nodiscard]] Index get_last_index() const { return ring_.get_last_index(); }
  // The lowest index whose id is known. It is committed.
  [[nodiscard]] Index get_base_index() const { return ring_.get_first_index() - 1; }
  [[nodiscard]] std::size_t get_bytes_in_ring_after(Index index) const {
    return ring_.get_bytes_after(std::max(index, get_base_index()));
  }
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  // No later leader lacks the entries up to here. It exceeds the commit index only while limit_commit_index delays
  // that.
  [[nodiscard]] Index get_final_index() const { return std::max(commit_index_, incarnations_index_); }
  [[nodiscard]] Nanoseconds get_last_timestamp_ns() const { return last_timestamp_ns_; }
  [[nodiscard]] bool contains_entry(const EntryId& id) const {
    return id.index >= get_base_index() && id.index <= get_last_index() && ring_.get_entry_id(id.index) == id;
  }

  // The latest membership applies from the moment it is appended.
  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] const Membership& get_committed_membership() const {
    return has_uncommitted_membership() ? previous_membership_ : membership_;
  }
  // The last members that a later membership lacked, since the start of this process. That one may be uncommitted.
  [[nodiscard]] const Membership& get_former_members() const { return former_members_; }
  [[nodiscard]] bool may_be_voter(ReplicaId id) const {
    return membership_.has_voter(id) || get_committed_membership().has_voter(id);
  }
  [[nodiscard]] bool has_uncommitted_membership() const { return membership_index_ > commit_index_; }
  [[nodiscard]] std::uint64_t get_membership_version() const { return membership_version_; }

  // The latest incarnation record of a replica also applies from the moment it is appended. Returns 0 without one.
  [[nodiscard]] std::uint64_t find_incarnation_id(ReplicaId id) const;
  [[nodiscard]] bool has_incarnation_records() const { return recent_count_ > 0 || !incarnations_.is_empty(); }
  [[nodiscard]] bool has_uncommitted_incarnation(ReplicaId id) const;
  // Returns whether the latest committed record of `id`, or a later one, has another location id.
  [[nodiscard]] bool has_other_location(ReplicaId id, std::uint64_t incarnation_id) const;
  // No incarnation record follows this index.
  [[nodiscard]] Index get_last_record_index() const {
    return recent_count_ > 0 ? recent_records_[recent_count_ - 1].index : incarnations_index_;
  }
  // Increases whenever find_incarnation_id may change.
  [[nodiscard]] std::uint64_t get_incarnation_version() const { return incarnation_version_; }

  // Precondition: `entry` follows the last one and fits in the ring.
  void append_entry(const EntryHeader& header, Bytes payload) {
    ring_.append_entry(header, payload);
    advance_commit(header.index - header.commit_distance);
    last_timestamp_ns_ = header.timestamp_ns;
    if (header.type != EntryType::kCommand) apply_control_entry(header, payload);
  }
  // The same for one or more commands of one term, as in EntryRing::append_entries. None of them states a higher commit
  // index than the last.
  template <typename Function>
  void append_commands(Bytes entries, Function edit_header) {
    ring_.append_entries(entries, edit_header);
    const EntryHeader& last = ring_.get_header(get_last_index());
    advance_commit(last.index - last.commit_distance);
    last_timestamp_ns_ = last.timestamp_ns;
  }
  void advance_commit(Index index) {
    if (index > commit_index_) commit_index_ = index;
  }
  // Precondition: last_index >= get_final_index().
  void truncate_entries(Index last_index);
  // Replaces the log by a snapshot.
  void reset_to_snapshot(const SnapshotBase& base);
  // Sets the membership that applies while neither a snapshot nor an entry defines one.
  void set_founding_membership(const Membership& membership);

 private:
  struct RecentRecord {
    Index index = 0;
    IncarnationRecord record;
  };

  // `header` is passed by value, so that the caller's copy can stay in registers.
  void apply_control_entry(EntryHeader header, Bytes payload);
  void replace_membership(const Membership& membership);
  void add_incarnation_record(Index index, const IncarnationRecord& record);
  [[nodiscard]] std::span<const RecentRecord> get_recent_records() const {
    return std::span(recent_records_).first(recent_count_);
  }

  EntryRing& ring_;
  Index commit_index_ = 0;
  Nanoseconds last_timestamp_ns_ = 0;
  // A membership entry is created only after the previous one is committed, and its commit_distance
  // says so. At most one is therefore not known to be committed.
  Membership membership_;
  Membership previous_membership_;
  Membership former_members_;
  Index membership_index_ = 0;
  std::uint64_t membership_version_ = 0;
  // A leader appends at most one record per member at a time, and only after a round has completed that follows all
  // earlier ones. So a record that kMaxMembers others follow is final, and counts as committed.
  IncarnationTable incarnations_;                           // Committed records only.
  Index incarnations_index_ = 0;                            // None of those has a higher index.
  std::array<RecentRecord, kMaxMembers> recent_records_{};  // The later ones, in index order.
  std::size_t recent_count_ = 0;
  std::uint64_t incarnation_version_ = 0;
};

}  // namespace flatlog
