#pragma once

#include "config/config.h"
#include "io/clock.h"
#include "protocol/host_status.h"
#include "tls/certificate_expiries.h"

namespace flatlog {

// Reads a node's free disk space and certificate expiries. It makes system calls, so it is for a background thread.
HostStatus read_host_status(const NodeConfig& node, CertificateExpiries& certificates, const Clock& clock);

}  // namespace flatlog
