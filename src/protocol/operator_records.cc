#include "protocol/operator_records.h"

#include "base/check.h"

namespace flatlog {
namespace {

// The values of EntryHeader::mark_distance.
constexpr std::uint16_t kDrainRecordKind = 16;
constexpr std::uint16_t kRevocationRecordKind = 17;

EntryHeader encode_record(std::uint16_t kind, std::uint64_t key, std::int64_t time) {
  return {.session_id = key,
          .sequence = static_cast<Sequence>(time),
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = kind,
          .type = EntryType::kNoOp};
}

}  // namespace

EntryHeader encode_operator_record(const DrainLease& lease) {
  return encode_record(kDrainRecordKind, lease.replica_id, lease.deadline_ns);
}

EntryHeader encode_operator_record(const CertificateStamp& revocation) {
  return encode_record(kRevocationRecordKind, revocation.name_hash, revocation.start_time_s);
}

void OperatorRecords::apply_no_op(const EntryHeader& header, const Membership& membership) {
  const auto time = static_cast<std::int64_t>(header.sequence);
  if (header.mark_distance == kDrainRecordKind) store_lease({header.session_id, time}, membership);
  if (header.mark_distance == kRevocationRecordKind) store_revocation({header.session_id, time}, header.index);
}

std::size_t OperatorRecords::find_position(const CertificateStamp& revocation) const {
  const std::span revocations = get_revocations();
  return std::ranges::find(revocations, revocation.name_hash, &CertificateStamp::name_hash) - revocations.begin();
}

void OperatorRecords::store_lease(const DrainLease& lease, const Membership& membership) {
  const auto is_member = [&](const DrainLease& other) {
    return membership.find_member(static_cast<ReplicaId>(other.replica_id)) != nullptr;
  };
  DrainLeases& leases = summary_.drain_leases;
  for (DrainLease& other : leases) {
    if (other.replica_id == lease.replica_id || !is_member(other)) other = {};
  }
  if (lease.deadline_ns == 0 || !is_member(lease)) return;
  auto* const slot = std::ranges::find(leases, DrainLease());
  CHECK(slot != leases.end());
  *slot = lease;
}

void OperatorRecords::store_revocation(const CertificateStamp& revocation, Index index) {
  const std::size_t position = find_position(revocation);
  CHECK_LT(position, kMaxRevocations);
  if (position == summary_.revocation_count) revocations_.edit_row(summary_.revocation_count++) = revocation;
  if (revocation.covers(revocations_[position])) revocations_.edit_row(position) = revocation;
  summary_.revocation_index = index;
}

void OperatorRecords::save_view(SnapshotView& view, SnapshotOutput& output) const {
  const Summary summary = view.read_value(summary_);
  std::vector<CertificateStamp> revocations(summary.revocation_count);
  view.read_rows(revocations_, 0, std::span(revocations));
  output.write_bytes(view_bytes(summary));
  output.write_bytes(std::as_bytes(std::span(revocations)));
}

void OperatorRecords::load_snapshot(SnapshotInput& input) {
  Summary summary;
  input.read_bytes(view_mutable_bytes(summary));
  if (summary.revocation_count > kMaxRevocations) {
    throw_error("the snapshot has revocation_count={}, above the limit of {}", summary.revocation_count,
                kMaxRevocations);
  }
  summary_ = summary;
  input.read_bytes(std::as_writable_bytes(revocations_.edit_rows(0, summary_.revocation_count)));
}

}  // namespace flatlog
