#include "client/process_metrics.h"

#include <chrono>

#include "protocol/status_details.h"

namespace flatlog {
namespace {

const std::chrono::duration<double> start_time_s = std::chrono::system_clock::now().time_since_epoch();

}  // namespace

void add_start_time_metric(MetricsWriter& writer) {
  writer.add_gauge("start_timestamp_seconds", start_time_s.count(), "When this process started.");
}

void add_certificate_metrics(MetricsWriter& writer, std::string_view local_name, const CertificateStatus& status) {
  writer.start_family("certificate_expiry_timestamp_seconds", "gauge",
                      "When this process's certificate, its CA, or the earliest of its clients' certificates expires.");
  const auto add_expiry = [&](std::string_view kind, std::string_view name, std::int64_t expiry_s) {
    if (expiry_s != 0) writer.add_sample(format_label("kind", kind) + "," + format_label("name", name), expiry_s);
  };
  add_expiry("node", local_name, status.node_expiry_s);
  add_expiry("ca", "ca", status.authority_expiry_s);
  add_expiry("client", decode_text(status.client_name), status.client_expiry_s);
}

}  // namespace flatlog
