// The drain leases and revocations in the log. Each record is a no-op with header fields that version 0.3 ignores.
#pragma once

#include "flatlog/table.h"
#include "protocol/certificate_stamp.h"
#include "protocol/drain_lease.h"

namespace flatlog {

// A deadline of 0 ends the replica's lease.
EntryHeader encode_operator_record(const DrainLease& lease);
EntryHeader encode_operator_record(const CertificateStamp& revocation);

// The part of the replicated state that follows from these records. Only the constructor allocates.
class OperatorRecords {
 public:
  explicit OperatorRecords(TableSet& tables) : revocations_(kMaxRevocations, tables) { tables.add_value(summary_); }

  // `header` belongs to any no-op.
  void apply_no_op(const EntryHeader& header, const Membership& membership);
  void clear_records() { summary_ = {}; }

  [[nodiscard]] bool is_empty(SnapshotView& view) const { return view.read_value(summary_) == Summary(); }
  [[nodiscard]] const DrainLeases& get_drain_leases() const { return summary_.drain_leases; }
  // Later records only append a name, or raise a time.
  [[nodiscard]] std::span<const CertificateStamp> get_revocations() const {
    return revocations_.get_rows().first(summary_.revocation_count);
  }
  // Of the last revocation's entry, or 0.
  [[nodiscard]] Index get_revocation_index() const { return summary_.revocation_index; }
  [[nodiscard]] bool has_room_for(const CertificateStamp& revocation) const {
    return find_position(revocation) < kMaxRevocations;
  }

  void save_view(SnapshotView& view, SnapshotOutput& output) const;
  void load_snapshot(SnapshotInput& input);

 private:
  struct Summary {
    DrainLeases drain_leases{};
    Index revocation_index = 0;
    std::uint64_t revocation_count = 0;

    bool operator==(const Summary&) const = default;
  };

  // Returns revocation_count for a new name.
  [[nodiscard]] std::size_t find_position(const CertificateStamp& revocation) const;
  void store_lease(const DrainLease& lease, const Membership& membership);
  void store_revocation(const CertificateStamp& revocation, Index index);

  Summary summary_;
  Table<CertificateStamp> revocations_;
};

}  // namespace flatlog
