#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "service/service_connection.h"

namespace flatlog::service {

// kAllInterfaces applies only to a host that is not loopback.
enum class ListenScope : std::uint8_t { kAllInterfaces, kHostOnly };

// Serves each connection of one port on a thread of its own.
class ConnectionServer {
 public:
  // Called once the connection is authenticated. It must return soon after is_closed(). Errors other than
  // ConnectionFailure are logged.
  using Handler = std::function<void(ServiceConnection&)>;

  // Replaced connections that may be open beyond `max_connection_count`, until their threads have ended.
  static constexpr std::size_t kMaxClosingCount = 32;

  // `transport` outlives it. Throws Error if it cannot listen.
  ConnectionServer(std::string name, const Address& address, const Transport& transport,
                   std::size_t max_connection_count, Handler handler, ListenScope scope = ListenScope::kAllInterfaces);
  ~ConnectionServer();
  ConnectionServer(const ConnectionServer&) = delete;
  ConnectionServer& operator=(const ConnectionServer&) = delete;

  [[nodiscard]] std::size_t get_connection_count() const { return connection_count_; }
  // Those that were refused, or closed for an error.
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  struct Worker {
    std::unique_ptr<ServiceConnection> connection;  // Null once it has ended.
    bool is_replaceable = true;                     // Until it has proven a right of access, or was replaced.
    std::jthread thread;
  };

  void accept_connections(const std::stop_token& stop_token);
  void start_worker(FileDescriptor socket);
  void run_worker(Worker& worker);
  void report_refusal(std::string_view host, std::string_view cause);

  std::string name_;
  const Transport& transport_;
  std::size_t max_connection_count_;
  Handler handler_;
  FileDescriptor listener_;
  std::atomic<std::size_t> connection_count_ = 0;
  std::atomic<std::uint64_t> refusal_count_ = 0;
  std::atomic<Nanoseconds> next_log_time_ns_ = 0;
  std::mutex mutex_;           // For the fields of the workers.
  std::list<Worker> workers_;  // Oldest first. Only the accepting thread changes the list.
  std::jthread acceptor_;
};

}  // namespace flatlog::service
