#include "cli/cluster_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/endpoint.h"
#include "client/recovery_advice.h"

namespace flatlog {

ClusterConnection::ClusterConnection(const Config& config, std::string_view certificate_name, Channel channel)
    : network_(create_client_network(config, certificate_name)), client_(config, *network_, clock_, channel) {}

NodeStatuses ClusterConnection::wait_for_statuses(Nanoseconds timeout_ns,
                                                  const std::function<bool(const NodeStatuses&)>& is_done) {
  return client_.wait_for_statuses(timeout_ns, timeout_ns / 4, is_done);
}

std::string explain_missing_leader(const NodeStatuses& nodes) {
  if (std::ranges::none_of(nodes, has_answered)) {
    return fmt::format("no node answers ({}); check that `flatlog serve` runs with this configuration",
                       nodes.front().error);
  }
  return advise_on_recovery(nodes);
}

}  // namespace flatlog
