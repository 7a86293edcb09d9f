#pragma once

#include <span>
#include <vector>

#include "client/replica_watch.h"

namespace flatlog {

// Decides which of the revocations in the replicas' notices a client enforces.
class RevocationReports {
 public:
  explicit RevocationReports(Network& network) : network_(network) {}

  // Call after `sender`, one of `watches`, has read notices. Allocates only when it adopts a revocation.
  void enforce_reports(std::span<ReplicaWatch> watches, ReplicaWatch& sender, Nanoseconds now_ns);

 private:
  Network& network_;
  std::vector<CertificateStamp> revocations_;
};

// Returns whether any notice reports the revocation of the certificate with which another one arrived.
bool has_reported_certificate(std::span<const ReplicaWatch> watches);

}  // namespace flatlog
