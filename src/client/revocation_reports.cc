#include "client/revocation_reports.h"

#include <algorithm>

#include "net/revocation_file.h"

namespace flatlog {
namespace {

bool reports_revocation(const ReplicaWatch& watch, const CertificateStamp& certificate) {
  return watch.get_notice() != nullptr && is_revoked(watch.get_revocations(), certificate);
}

// A stolen key can invent a membership in which it is the majority, so one report never suffices.
bool is_reported_by_majority(std::span<const ReplicaWatch> watches, const Membership& membership,
                             const CertificateStamp& revocation) {
  const std::size_t report_count = std::ranges::count_if(watches, [&](const ReplicaWatch& watch) {
    return membership.has_voter(watch.get_id()) && reports_revocation(watch, revocation);
  });
  return report_count >= std::max<std::size_t>(membership.get_quorum_size(), 2);
}

}  // namespace

void RevocationReports::enforce_reports(std::span<ReplicaWatch> watches, ReplicaWatch& sender, Nanoseconds now_ns) {
  if (const LeaderNotice* notice = sender.get_notice()) {
    for (const CertificateStamp& revocation : sender.get_revocations()) {
      if (is_revoked(revocations_, revocation) || !is_reported_by_majority(watches, notice->membership, revocation))
        continue;
      merge_revocations(revocations_, {&revocation, 1});
      network_.set_revocations(revocations_);
    }
  }
  for (ReplicaWatch& watch : watches) watch.discard_revoked_notice(revocations_, now_ns);
}

bool has_reported_certificate(std::span<const ReplicaWatch> watches) {
  return std::ranges::any_of(watches, [&](const ReplicaWatch& watch) {
    return watch.get_notice() != nullptr && std::ranges::any_of(watches, [&](const ReplicaWatch& reporter) {
             return reports_revocation(reporter, watch.get_certificate());
           });
  });
}

}  // namespace flatlog
