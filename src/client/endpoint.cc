#include "client/endpoint.h"

namespace flatlog {

LinuxNetworkOptions make_client_network_options(const Config& config, std::string_view certificate_name) {
  LinuxNetworkOptions options{.cluster_id = config.cluster_id, .insecure = config.insecure};
  if (config.tls.is_enabled) options.tls = get_tls_files(config.tls.directory, certificate_name);
  for (const NodeConfig& node : config.nodes) options.node_directories.push_back(node.data_directory);
  return options;
}

LinuxNetworkOptions make_node_network_options(const Config& config, ReplicaId id) {
  LinuxNetworkOptions options = make_client_network_options(config, get_node_certificate_name(id));
  options.node_id = id;
  options.max_tls_session_count = config.max_connections;  // A client process needs one for all its connections.
  options.node_directories.clear();
  options.listen_address = config.get_node(id).address;
  return options;
}

}  // namespace flatlog
