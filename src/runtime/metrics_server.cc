#include "runtime/metrics_server.h"

#include <fmt/format.h>
#include <microhttpd.h>
#include <netdb.h>
#include <sys/socket.h>

#include <deque>

#include "base/check.h"
#include "runtime/metrics_text.h"

namespace flatlog {
namespace {

constexpr unsigned kMaxConnectionCount = 64;
constexpr std::size_t kMaxHttpRequestBytes = 16 * kKibibyte;
constexpr unsigned kIdleTimeoutSeconds = 10;

struct Response {
  unsigned status = MHD_HTTP_OK;
  std::string body;
  const char* content_type = "text/plain";
};

std::string describe_readiness(const ReplicaMetrics& metrics) {
  if (is_node_ready(metrics)) return "ready\n";
  const ReplicaStatus& status = metrics.status;
  if (status.id == 0) return "not ready: recovering from disk\n";
  if (has_stalled_disk(status)) return "not ready: a log write has exceeded disk_stall_timeout_ms\n";
  if (status.role == Role::kObserver) {
    return fmt::format(
        "not ready: the log has not been current for {} ms; see `flatlog status` and this observer's log\n",
        metrics.details.source_age_ns / kMillisecond);
  }
  return fmt::format("not ready: role={} recovery_state={} leader_id={}. {}\n", get_name(status.role),
                     get_name(status.recovery_state), status.leader_id, get_explanation(status.wait_reason));
}

MHD_Result send_response(MHD_Connection* connection, Response response) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> message(
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  MHD_add_response_header(message.get(), MHD_HTTP_HEADER_CONTENT_TYPE, response.content_type);
  MHD_add_response_header(message.get(), MHD_HTTP_HEADER_CONNECTION, "close");
  return MHD_queue_response(connection, response.status, message.get());
}

}  // namespace

// One thread serves all connections without blocking, so a slow client delays no other.
class MetricsServer::Endpoint {
 public:
  Endpoint(NodeConfig node, StateMachineType type, std::function<ReplicaMetrics()> get_metrics)
      : node_(std::move(node)), type_(std::move(type)), get_metrics_(std::move(get_metrics)) {}

  // Returns false if no address of `host` can be bound.
  bool start_listening(const std::string& host, std::uint16_t port) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* addresses = nullptr;
    if (getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &addresses) != 0) return false;
    for (const addrinfo* address = addresses; address != nullptr && !daemon_; address = address->ai_next) {
      const unsigned flags = MHD_USE_EPOLL_INTERNAL_THREAD | (address->ai_family == AF_INET6 ? MHD_USE_DUAL_STACK : 0);
      // The library stops accepting at its own limit, which leaves room for the connections that are being closed.
      daemon_.reset(MHD_start_daemon(flags, port, nullptr, nullptr, handle_request, this,       //
                                     MHD_OPTION_SOCK_ADDR, address->ai_addr,                    //
                                     MHD_OPTION_CONNECTION_LIMIT, 2 * kMaxConnectionCount,      //
                                     MHD_OPTION_CONNECTION_MEMORY_LIMIT, kMaxHttpRequestBytes,  //
                                     MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,        //
                                     MHD_OPTION_NOTIFY_CONNECTION, track_connection, this, MHD_OPTION_END));
    }
    freeaddrinfo(addresses);
    return daemon_ != nullptr;
  }

 private:
  // It answers after the headers, so a request's body is never read.
  static MHD_Result handle_request(void* endpoint, MHD_Connection* connection, const char* path, const char* method,
                                   const char* /*version*/, const char* /*body*/, std::size_t* /*body_size_bytes*/,
                                   void** /*request_state*/) noexcept {
    return send_response(connection, static_cast<Endpoint*>(endpoint)->create_response(method, path));
  }

  // A client that sends a byte now and then never times out, so a new connection replaces the oldest.
  static void track_connection(void* endpoint, MHD_Connection* connection, void** /*connection_state*/,
                               MHD_ConnectionNotificationCode event) noexcept {
    std::deque<MHD_Connection*>& connections = static_cast<Endpoint*>(endpoint)->connections_;
    if (event == MHD_CONNECTION_NOTIFY_CLOSED) {
      std::erase(connections, connection);
      return;
    }
    connections.push_back(connection);
    if (connections.size() <= kMaxConnectionCount) return;
    shutdown(MHD_get_connection_info(connections.front(), MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd, SHUT_RDWR);
    connections.pop_front();
  }

  [[nodiscard]] Response create_response(std::string_view method, std::string_view path) const {
    if (method != MHD_HTTP_METHOD_GET && method != MHD_HTTP_METHOD_HEAD) return {MHD_HTTP_NOT_IMPLEMENTED, "use GET\n"};
    if (path == "/livez") return {MHD_HTTP_OK, "live\n"};
    if (path == "/metrics")
      return {MHD_HTTP_OK, format_metrics(get_metrics_(), node_, type_), "text/plain; version=0.0.4"};
    if (path != "/readyz") return {MHD_HTTP_NOT_FOUND, "the paths are /metrics, /livez and /readyz\n"};
    const ReplicaMetrics metrics = get_metrics_();
    Response response{.body = describe_readiness(metrics)};
    if (!is_node_ready(metrics)) response.status = MHD_HTTP_SERVICE_UNAVAILABLE;
    return response;
  }

  NodeConfig node_;
  StateMachineType type_;
  std::function<ReplicaMetrics()> get_metrics_;
  std::deque<MHD_Connection*> connections_;  // Oldest first.
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_{nullptr, MHD_stop_daemon};
};

MetricsServer::MetricsServer(const Config& config, ReplicaId id, const StateMachineType& type,
                             std::function<ReplicaMetrics()> get_metrics) {
  const std::uint16_t port = config.get_node(id).metrics_port;
  if (port == 0) return;
  endpoint_ = std::make_unique<Endpoint>(config.get_node(id), type, std::move(get_metrics));
  if (!endpoint_->start_listening(config.metrics_host, port)) {
    throw_error(
        "cannot listen on {}:{} for metrics: the port is in use, or the address is not this host's; stop the "
        "process that uses it, or change metrics_port or metrics_host",
        config.metrics_host, port);
  }
}

MetricsServer::~MetricsServer() = default;

}  // namespace flatlog
