// The TCP floor: an echo over loopback with one system call per message, and no other work.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <deque>
#include <string_view>
#include <system_error>

#include "base/bytes.h"
#include "bench/floor_probes.h"
#include "bench/probe_threads.h"
#include "bench/sampling.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kReplyBytes = 64;
constexpr std::size_t kMaxEventCount = 64;
constexpr std::size_t kReadBufferBytes = 64 * kKibibyte;
// A connection has at most this many requests in flight, so that no socket buffer ever fills.
constexpr std::size_t kMaxPipelineDepth = 32;
constexpr std::string_view kCongestionControl = "reno";

int check_result(ssize_t result, const char* operation) {
  if (result < 0) throw_error("{} failed in the TCP probe: {}", operation, std::generic_category().message(errno));
  return static_cast<int>(result);
}

class Descriptor {
 public:
  Descriptor(int result, const char* operation) : value_(check_result(result, operation)) {}
  ~Descriptor() { close(value_); }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  [[nodiscard]] int get() const { return value_; }

 private:
  int value_;
};

// One thread's connections.
class Endpoint {
 public:
  void add_socket(int result) {
    const int socket = sockets_.emplace_back(result, "opening a connection").get();
    const int is_enabled = 1;
    check_result(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled), "TCP_NODELAY");
    check_result(setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size()),
                 "TCP_CONGESTION");
    epoll_event event{EPOLLIN, {.u64 = partial_bytes_.size()}};
    check_result(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
    partial_bytes_.push_back(0);
  }

  [[nodiscard]] std::size_t get_socket_count() const { return sockets_.size(); }

  void send_bytes(std::size_t socket_index, std::size_t size_bytes) {
    check_result(send(sockets_[socket_index].get(), buffer_.data(), size_bytes, MSG_NOSIGNAL), "send");
  }

  // Calls `handle_messages` with a socket's index and the number of messages that arrived on it.
  template <typename Function>
  void receive_messages(std::size_t message_bytes, Nanoseconds timeout_ns, const Function& handle_messages) {
    std::array<epoll_event, kMaxEventCount> events{};
    const timespec timeout{0, timeout_ns};
    const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    if (count < 0 && errno == EINTR) return;
    for (const epoll_event& event : std::span(events).first(check_result(count, "epoll_pwait2"))) {
      const std::size_t index = event.data.u64;
      partial_bytes_[index] += check_result(recv(sockets_[index].get(), buffer_.data(), buffer_.size(), 0), "recv");
      handle_messages(index, partial_bytes_[index] / message_bytes);
      partial_bytes_[index] %= message_bytes;
    }
  }

 private:
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC), "epoll_create1"};
  std::deque<Descriptor> sockets_;
  std::vector<std::size_t> partial_bytes_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kReadBufferBytes);
};

void connect_endpoints(std::span<Endpoint> clients, std::span<Endpoint> servers, std::size_t connection_count) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  auto address = std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}});
  socklen_t address_size = sizeof address;
  check_result(bind(listener.get(), &address, address_size), "bind");
  check_result(getsockname(listener.get(), &address, &address_size), "getsockname");
  check_result(listen(listener.get(), 1), "listen");
  for (std::size_t index = 0; index < std::max(connection_count, clients.size()); ++index) {
    const int client_socket = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    clients[index % clients.size()].add_socket(client_socket);
    check_result(connect(client_socket, &address, address_size), "connect");
    servers[index / clients.size() % servers.size()].add_socket(
        accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }
}

// Sends every `stride`-th arrival of the schedule, and records each latency.
class EchoClient {
 public:
  EchoClient(Endpoint& endpoint, const ProbeSchedule& schedule, std::size_t first_arrival, std::size_t stride)
      : endpoint_(endpoint),
        schedule_(schedule),
        pipelines_(endpoint.get_socket_count()),
        random_(first_arrival),
        next_arrival_(first_arrival),
        stride_(stride) {}

  void run_client(Histogram& latencies, Nanoseconds max_wait_ns, const std::stop_token& stop) {
    while ((next_arrival_ < schedule_.get_count() || unanswered_count_ > 0) && !stop.stop_requested()) {
      send_due_requests();
      const Nanoseconds wait_ns = schedule_.get_due_time_ns(next_arrival_) - read_monotonic_ns();
      endpoint_.receive_messages(
          kReplyBytes, std::clamp<Nanoseconds>(wait_ns, 0, max_wait_ns), [&](std::size_t index, std::size_t count) {
            Pipeline& pipeline = pipelines_[index];
            for (const Nanoseconds now_ns = read_monotonic_ns(); count > 0; --count, --unanswered_count_) {
              latencies.record_duration(now_ns - pipeline.due_times_ns.at(pipeline.head++ % kMaxPipelineDepth));
            }
          });
    }
  }

 private:
  struct Pipeline {
    std::array<Nanoseconds, kMaxPipelineDepth> due_times_ns{};
    std::size_t head = 0;
    std::size_t tail = 0;
  };

  void send_due_requests() {
    const std::size_t due_count = std::min(schedule_.count_due(read_monotonic_ns()), schedule_.get_count());
    for (std::size_t count = 0; count < kMaxEventCount && next_arrival_ < due_count; ++count) {
      const std::size_t index = random_.draw_below(pipelines_.size());
      Pipeline& pipeline = pipelines_[index];
      if (pipeline.tail - pipeline.head == kMaxPipelineDepth) return;
      pipeline.due_times_ns.at(pipeline.tail++ % kMaxPipelineDepth) = schedule_.get_due_time_ns(next_arrival_);
      endpoint_.send_bytes(index, kProbeCommandBytes);
      next_arrival_ += stride_;
      ++unanswered_count_;
    }
  }

  Endpoint& endpoint_;
  const ProbeSchedule& schedule_;
  std::vector<Pipeline> pipelines_;
  FastRandom random_;
  std::size_t next_arrival_;
  std::size_t stride_;
  std::size_t unanswered_count_ = 0;
};

}  // namespace

Histogram measure_network_floor(const ProbeOptions& options) {
  const bool is_spinning = !options.spinning_cpus.empty();
  const std::size_t thread_count = is_spinning ? std::min(options.spinning_cpus.size(), kMaxEchoThreadCount) : 2;
  std::vector<Endpoint> servers(std::max<std::size_t>(thread_count * 3 / 8, 1));
  std::vector<Endpoint> clients(thread_count - servers.size());
  connect_endpoints(clients, servers, options.connection_count);

  const Nanoseconds max_wait_ns = is_spinning ? 0 : 10 * kMillisecond;
  std::vector<Histogram> latencies(clients.size());
  std::atomic<std::size_t> running_client_count = clients.size();
  ProbeSchedule schedule(options.rate, options.duration_ns);
  const auto run_endpoint = [&](std::size_t thread_index, const std::stop_token& stop) {
    if (thread_index < clients.size()) {
      Histogram client_latencies;
      EchoClient(clients[thread_index], schedule, thread_index, clients.size())
          .run_client(client_latencies, max_wait_ns, stop);
      latencies[thread_index] = client_latencies;
      --running_client_count;
      return;
    }
    Endpoint& server = servers[thread_index - clients.size()];
    while (running_client_count > 0 && !stop.stop_requested()) {
      server.receive_messages(kProbeCommandBytes, max_wait_ns, [&](std::size_t index, std::size_t count) {
        server.send_bytes(index, count * kReplyBytes);
      });
    }
  };
  schedule.start_schedule();
  run_probe_threads("Measuring TCP", schedule, thread_count, options.spinning_cpus, run_endpoint);
  Histogram total;
  for (const Histogram& histogram : latencies) total.merge_histogram(histogram);
  return total;
}

}  // namespace flatlog::bench
