// What can be wrong with a cluster, also while it serves, and what to do about it.
#pragma once

#include <set>

#include "client/status_values.h"
#include "operations/cluster_view.h"

namespace flatlog {

struct ArchiveSummary {
  Index last_index = 0;
  std::int64_t report_age_s = 0;
  std::optional<double> lag_ratio;  // Empty if no replica knows it.
  Index gap_index = 0;              // 0 if there is no gap.
};

struct CertificateExpiry {
  std::int64_t time_s = 0;
  std::string name;

  auto operator<=>(const CertificateExpiry&) const = default;
};

struct ClusterHealth {
  std::vector<NamedSetting> settings;  // Of the leader, or else of the replica that has applied the most.
  std::vector<NamedResultCount> declines;
  std::optional<ArchiveSummary> archive;  // Empty until an archiver has reported.
  std::set<CertificateExpiry> certificates;
  std::vector<std::string> warnings;  // The most urgent first, without final periods.
};

ClusterHealth assess_health(const ClusterView& view, std::int64_t now_s);

}  // namespace flatlog
