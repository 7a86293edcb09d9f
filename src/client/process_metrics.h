// The metrics that nodes and event servers have in common.
#pragma once

#include "base/metrics_writer.h"
#include "protocol/host_status.h"

namespace flatlog {

void add_start_time_metric(MetricsWriter& writer);
// `local_name` is that of the process's own certificate.
void add_certificate_metrics(MetricsWriter& writer, std::string_view local_name, const CertificateStatus& status);

}  // namespace flatlog
