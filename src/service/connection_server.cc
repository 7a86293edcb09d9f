#include "service/connection_server.h"

#include <poll.h>

#include "base/logging.h"
#include "os/linux_clock.h"

namespace flatlog::service {
namespace {

constexpr int kAcceptTimeoutMs = 100;
constexpr Nanoseconds kLogIntervalNs = 200 * kMillisecond;

}  // namespace

ConnectionServer::ConnectionServer(std::string name, const Address& address, const Transport& transport,
                                   std::size_t max_connection_count, Handler handler, ListenScope scope)
    : name_(std::move(name)),
      transport_(transport),
      max_connection_count_(max_connection_count),
      handler_(std::move(handler)) {
  transport.check_server_address(address);
  listener_ = scope == ListenScope::kHostOnly ? bind_socket(address, resolve_host(address)) : bind_socket(address);
  listen_on_socket(listener_.get(), address);
  acceptor_ = std::jthread([this](const std::stop_token& stop_token) { accept_connections(stop_token); });
}

ConnectionServer::~ConnectionServer() {
  acceptor_ = {};
  std::unique_lock lock(mutex_);
  for (const Worker& worker : workers_) {
    if (worker.connection) worker.connection->interrupt_connection();
  }
  lock.unlock();
  workers_.clear();
}

void ConnectionServer::accept_connections(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), name_.c_str());
  while (!stop_token.stop_requested()) {
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    const bool has_connection = poll(&request, 1, kAcceptTimeoutMs) == 1;
    {
      const std::scoped_lock lock(mutex_);
      workers_.remove_if([](const Worker& worker) { return !worker.connection; });
    }
    if (!has_connection) continue;
    if (workers_.size() >= max_connection_count_ + kMaxClosingCount) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      continue;
    }
    try {
      FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_open()) {
        start_worker(std::move(socket));
      } else if (errno != EAGAIN && errno != ECONNABORTED) {
        throw_system_error("accept4 failed");
      }
    } catch (const std::exception& error) {
      report_refusal("a client", error.what());
      std::this_thread::sleep_for(std::chrono::milliseconds(kAcceptTimeoutMs));
    }
  }
}

void ConnectionServer::start_worker(FileDescriptor socket) {
  set_close_mode(socket.get(), CloseMode::kGraceful);
  allow_stalled_reader(socket.get());
  auto connection = std::make_unique<ServiceConnection>(std::move(socket));
  const std::scoped_lock lock(mutex_);
  if (workers_.size() >= max_connection_count_) {
    // A host without a certificate must not be able to hold all slots.
    const auto replaced =
        std::ranges::find_if(workers_, [](const Worker& worker) { return worker.connection && worker.is_replaceable; });
    if (replaced == workers_.end()) {
      return report_refusal(connection->get_remote_host(),
                            fmt::format("the limit of {} connections is reached", max_connection_count_));
    }
    replaced->is_replaceable = false;
    replaced->connection->interrupt_connection();
  }
  Worker& worker = workers_.emplace_back();
  worker.thread = std::jthread([this, &worker] { run_worker(worker); });
  worker.connection = std::move(connection);
}

void ConnectionServer::run_worker(Worker& worker) {
  std::unique_lock lock(mutex_);
  ServiceConnection& connection = *worker.connection;
  lock.unlock();
  const std::string host = connection.get_remote_host();
  ++connection_count_;
  try {
    transport_.authenticate_client(connection);
    lock.lock();
    worker.is_replaceable = !transport_.has_access_control();
    lock.unlock();
    handler_(connection);
  } catch (const ConnectionFailure&) {  // NOLINT(bugprone-empty-catch): clients leave at any time.
  } catch (const std::exception& error) {
    report_refusal(host, error.what());
  }
  --connection_count_;
  lock.lock();
  worker.connection.reset();
}

void ConnectionServer::report_refusal(std::string_view host, std::string_view cause) {
  ++refusal_count_;
  const Nanoseconds now_ns = read_monotonic_ns();
  if (now_ns < next_log_time_ns_) return;
  next_log_time_ns_ = now_ns + kLogIntervalNs;
  log_message(LogLevel::kWarning, "closed the {} connection of {}: {}", name_, host, cause);
}

}  // namespace flatlog::service
