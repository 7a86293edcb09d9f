#include "cli/cluster_connection.h"

#include "client/endpoint.h"

namespace flatlog {

ClusterConnection::ClusterConnection(const Config& config, std::string_view certificate_name, Channel channel)
    : network_(create_client_network(config, certificate_name)), client_(config, *network_, clock_, channel) {}

NodeStatuses ClusterConnection::wait_for_statuses(Nanoseconds timeout_ns,
                                                  const std::function<bool(const NodeStatuses&)>& is_done) {
  return client_.wait_for_statuses(timeout_ns, timeout_ns / 4, is_done);
}

}  // namespace flatlog
