#include "runtime/metrics_server.h"

#include <fmt/format.h>
#include <httplib.h>

#include <chrono>
#include <future>

#include "base/check.h"
#include "runtime/metrics_text.h"

namespace flatlog {
namespace {

constexpr std::size_t kWorkerCount = 4;
constexpr std::time_t kRequestTimeoutSeconds = 1;
constexpr int kServiceUnavailable = 503;

std::string describe_readiness(const ReplicaStatus& status) {
  if (is_node_ready(status)) return "ready\n";
  if (status.id == 0) return "not ready: recovering from disk\n";
  return fmt::format("not ready: role={} recovery_state={} leader_id={}. {}\n", get_name(status.role),
                     get_name(status.recovery_state), status.leader_id, get_explanation(status.wait_reason));
}

void configure_server(httplib::Server& server) {
  server.new_task_queue = [] { return new httplib::ThreadPool(kWorkerCount); };
  // The library's default is SO_REUSEPORT, with which a second process would share the port silently.
  server.set_socket_options([](socket_t descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  // An idle connection would hold a worker, and delay shutdown.
  server.set_keep_alive_max_count(1);
  server.set_keep_alive_timeout(kRequestTimeoutSeconds);
  server.set_read_timeout(kRequestTimeoutSeconds);
  server.set_payload_max_length(0);
}

}  // namespace

struct MetricsServer::Endpoint {
  httplib::Server server;
  std::future<bool> listener;
};

MetricsServer::MetricsServer(const Config& config, ReplicaId id, const StateMachineType& type,
                             std::function<ReplicaMetrics()> get_metrics) {
  const std::uint16_t port = config.get_node(id).metrics_port;
  if (port == 0) return;
  endpoint_ = std::make_unique<Endpoint>();
  httplib::Server& server = endpoint_->server;
  configure_server(server);
  server.Get("/livez", [](const httplib::Request& /*request*/, httplib::Response& response) {
    response.set_content("live\n", "text/plain");
  });
  server.Get("/metrics", [get_metrics, type](const httplib::Request& /*request*/, httplib::Response& response) {
    response.set_content(format_metrics(get_metrics(), type), "text/plain; version=0.0.4");
  });
  server.Get("/readyz",
             [get_metrics = std::move(get_metrics)](const httplib::Request& /*request*/, httplib::Response& response) {
               const ReplicaStatus status = get_metrics().status;
               if (!is_node_ready(status)) response.status = kServiceUnavailable;
               response.set_content(describe_readiness(status), "text/plain");
             });
  if (!server.bind_to_port(config.metrics_host, port)) {
    throw_error(
        "cannot listen on {}:{} for metrics: the port is in use, or the address is not this host's; stop the "
        "process that uses it, or change metrics_port or metrics_host",
        config.metrics_host, port);
  }
  endpoint_->listener = std::async(std::launch::async, [&server] { return server.listen_after_bind(); });
  // Server::stop has no effect until the server runs.
  while (!server.is_running() &&
         endpoint_->listener.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
  }
}

MetricsServer::~MetricsServer() {
  if (endpoint_) endpoint_->server.stop();
}

}  // namespace flatlog
