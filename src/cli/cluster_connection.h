// Status and admin requests over real sockets.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/admin_client.h"
#include "operations/node_statuses.h"
#include "operations/refusal.h"
#include "os/linux_clock.h"

namespace flatlog {

class ClusterConnection {
 public:
  ClusterConnection(const Config& config, std::string_view certificate_name, Channel channel);

  AdminClient& get_client() { return client_; }
  Network& get_network() { return *network_; }
  Clock& get_clock() { return clock_; }

  // Polls all nodes until `is_done` accepts their statuses or `timeout_ns` passes, and returns the last ones.
  NodeStatuses wait_for_statuses(Nanoseconds timeout_ns, const std::function<bool(const NodeStatuses&)>& is_done);

 private:
  LinuxClock clock_;
  std::unique_ptr<Network> network_;
  AdminClient client_;
};

}  // namespace flatlog
