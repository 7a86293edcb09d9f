// The traffic of a commit between machines, without flatlog: a datagram to the leader, TCP to each writer, a durable
// write, and a reply once a majority has written. It has no order, TLS, checksum, session or retry, so it shows what
// the machines and their network allow. See docs/operations/scaling.md.
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <deque>
#include <thread>
#include <vector>

#include "base/units.h"
#include "bench/histogram.h"
#include "bench/sampling.h"
#include "os/linux_clock.h"
#include "os/socket.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kCommandBytes = 288;
constexpr std::size_t kReplyBytes = 64;
constexpr std::size_t kBatchSize = 256;
constexpr std::size_t kMaxGroupSize = 32;
constexpr std::size_t kMaxPendingCount = 16384;  // Per leader thread. Further commands are dropped.
constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kWriteBytes = 4 * kMebibyte;
constexpr std::size_t kFileBytes = 256 * kMebibyte;
constexpr Nanoseconds kWarmupNs = 2 * kSecond;

struct Options {
  std::vector<std::string> hosts;  // The leader's first.
  std::uint16_t port = 7600;
  std::string path;
  std::size_t thread_count = 2;
  std::size_t connection_count = 1000;
  std::size_t group_size = 1;  // Commands in one datagram.
  std::uint64_t rate = 0;
  std::uint64_t duration_s = 10;
};

struct Command {
  Nanoseconds due_ns = 0;
  std::array<std::byte, kCommandBytes - sizeof(Nanoseconds)> payload{};
};

void check_call(ssize_t result, const char* call_name) {
  if (result < 0) throw_system_error("{} failed", call_name);
}

// Ends the process if `run` throws, since the other threads never return.
template <typename Function>
void run_or_exit(const Function& run) {
  try {
    run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    _exit(1);
  }
}

// Returns a blocking socket after `attach`, which is bind or connect.
FileDescriptor open_socket(int type, const std::string& host, std::uint16_t port, decltype(&connect) attach) {
  const std::optional<SocketAddress> address = parse_numeric_address(host, port);
  if (!address) throw_error("{} is not a numeric address", host);
  FileDescriptor result = adopt_descriptor(socket(address->storage.ss_family, type, 0), "socket");
  if (attach == &bind) set_option(result.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (type == SOCK_STREAM) set_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (type == SOCK_DGRAM) set_option(result.get(), SOL_SOCKET, SO_RCVBUF, 8 * kMebibyte);
  check_call(attach(result.get(), address->get_pointer(), address->size_bytes), "bind or connect");
  return result;
}

// A connection, and the bytes that its writer has made durable.
struct Link {
  FileDescriptor socket;
  std::uint64_t durable_bytes = 0;
};

// Writes what all connections have delivered with one durable write, and acknowledges it.
[[noreturn]] void run_writer(const Options& options) {
  alignas(kBlockBytes) static std::array<std::byte, kWriteBytes> buffer;
  const FileDescriptor file =
      adopt_descriptor(open(options.path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_DIRECT | O_DSYNC, S_IWUSR), "open");
  check_call(unlink(options.path.c_str()), "unlink");
  for (std::size_t offset = 0; offset < kFileBytes; offset += kWriteBytes)
    check_call(write(file.get(), buffer.data(), kWriteBytes), "write");
  const FileDescriptor listener = open_socket(SOCK_STREAM, "0.0.0.0", options.port, &bind);
  check_call(listen(listener.get(), SOMAXCONN), "listen");
  const Epoll epoll;
  std::vector<Link> links(options.thread_count);
  for (Link& link : links) {
    link.socket = adopt_descriptor(accept(listener.get(), nullptr, nullptr), "accept");
    epoll.add_descriptor(link.socket.get(), EPOLLIN, &link);
  }
  std::vector<epoll_event> events(links.size());
  for (std::size_t offset = 0;;) {
    const auto ready_events = std::span(events).first(epoll.wait_events(events, kSecond));
    std::size_t size_bytes = 0;
    for (const epoll_event& event : ready_events) {
      Link& link = *static_cast<Link*>(event.data.ptr);
      const ssize_t result = recv(link.socket.get(), &buffer[size_bytes], kWriteBytes / links.size(), 0);
      if (result <= 0) throw_error("the leader has closed its connection");
      link.durable_bytes += result;
      size_bytes += result;
    }
    size_bytes = (size_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
    if (offset + size_bytes > kFileBytes) offset = 0;
    check_call(pwrite(file.get(), buffer.data(), size_bytes, static_cast<off_t>(offset)), "pwrite");
    offset += size_bytes;
    for (const epoll_event& event : ready_events) {
      const Link& link = *static_cast<Link*>(event.data.ptr);
      check_call(send(link.socket.get(), &link.durable_bytes, sizeof(link.durable_bytes), 0), "send");
    }
  }
}

// Shares nothing with the leader's other threads.
class LeaderThread {
 public:
  explicit LeaderThread(const Options& options)
      : group_size_(options.group_size),
        socket_(open_socket(SOCK_DGRAM, "0.0.0.0", options.port, &bind)),
        links_(options.hosts.size()) {
    epoll_.add_descriptor(socket_.get(), EPOLLIN, nullptr);
    for (std::size_t index = 0; index < links_.size(); ++index) {
      links_[index].socket = open_socket(SOCK_STREAM, options.hosts[index], options.port, &connect);
      epoll_.add_descriptor(links_[index].socket.get(), EPOLLIN, &links_[index]);
    }
  }

  [[noreturn]] void serve_commands() {
    std::vector<epoll_event> events(links_.size() + 1);
    for (;;) {
      for (const epoll_event& event : std::span(events).first(epoll_.wait_events(events, kSecond))) {
        if (event.data.ptr == nullptr) {
          forward_commands();
        } else {
          read_acknowledgements(*static_cast<Link*>(event.data.ptr));
        }
      }
      send_replies();
    }
  }

 private:
  struct PendingGroup {
    sockaddr_in client{};
    std::array<Nanoseconds, kMaxGroupSize * kReplyBytes / sizeof(Nanoseconds)> reply{};
  };

  [[nodiscard]] std::size_t get_group_bytes() const { return group_size_ * kCommandBytes; }

  void set_message(std::size_t index, sockaddr_in& client, void* data, std::size_t size_bytes) {
    vectors_[index] = {data, size_bytes};
    messages_[index].msg_hdr = {
        .msg_name = &client, .msg_namelen = sizeof(client), .msg_iov = &vectors_[index], .msg_iovlen = 1};
  }

  void forward_commands() {
    for (std::size_t index = 0; index < kBatchSize; ++index)
      set_message(index, clients_[index], &commands_[index * group_size_], get_group_bytes());
    const int count = recvmmsg(socket_.get(), messages_.data(), kBatchSize, MSG_DONTWAIT, nullptr);
    if (count <= 0 || pending_.size() >= kMaxPendingCount) return;
    for (int index = 0; index < count; ++index)
      pending_.push_back({clients_[index], {commands_[index * group_size_].due_ns}});
    for (const Link& link : links_)
      check_call(send(link.socket.get(), commands_.data(), count * get_group_bytes(), 0), "send");
  }

  static void read_acknowledgements(Link& link) {
    // Each acknowledgement is one send of 8 bytes, so a read ends between two of them.
    std::array<std::uint64_t, kBatchSize> values{};
    const ssize_t size_bytes = recv(link.socket.get(), values.data(), sizeof(values), 0);
    if (size_bytes <= 0) throw_error("a writer has closed its connection");
    CHECK_EQ(size_bytes % sizeof(std::uint64_t), 0);
    link.durable_bytes = values[(size_bytes / sizeof(std::uint64_t)) - 1];
  }

  void send_replies() {
    durable_bytes_.clear();
    for (const Link& link : links_) durable_bytes_.push_back(link.durable_bytes);
    std::ranges::sort(durable_bytes_, std::greater{});
    const std::uint64_t committed_count = durable_bytes_[links_.size() / 2] / get_group_bytes();
    while (replied_count_ < committed_count) {
      const std::size_t count = std::min(committed_count - replied_count_, kBatchSize);
      for (std::size_t index = 0; index < count; ++index)
        set_message(index, pending_[index].client, pending_[index].reply.data(), group_size_ * kReplyBytes);
      const int sent_count = sendmmsg(socket_.get(), messages_.data(), count, 0);
      check_call(sent_count, "sendmmsg");
      pending_.erase(pending_.begin(), pending_.begin() + sent_count);
      replied_count_ += sent_count;
    }
  }

  std::size_t group_size_;
  FileDescriptor socket_;
  std::vector<Link> links_;
  Epoll epoll_;
  std::deque<PendingGroup> pending_;
  std::uint64_t replied_count_ = 0;
  std::vector<std::uint64_t> durable_bytes_;
  std::vector<Command> commands_{kBatchSize * kMaxGroupSize};
  std::array<sockaddr_in, kBatchSize> clients_{};
  std::array<iovec, kBatchSize> vectors_{};
  std::array<mmsghdr, kBatchSize> messages_{};
};

void run_leader(const Options& options) {
  std::vector<std::jthread> threads;
  while (threads.size() < options.thread_count)
    threads.emplace_back([&] { run_or_exit([&] { LeaderThread(options).serve_commands(); }); });
}

// Sends one thread's share of the commands open loop, and returns the times from their due times to their replies.
Histogram measure_commands(const Options& options, std::uint64_t seed) {
  const Epoll epoll;
  std::vector<FileDescriptor> sockets(options.connection_count / options.thread_count);
  for (FileDescriptor& socket : sockets) {
    socket = open_socket(SOCK_DGRAM, options.hosts.front(), options.port, &connect);
    epoll.add_descriptor(socket.get(), EPOLLIN, &socket);
  }
  FastRandom random(seed);
  Histogram latencies;
  std::vector<Command> group(options.group_size);
  Command& command = group.front();  // Its due time is that of the group's last command.
  command.due_ns = read_monotonic_ns();
  const Nanoseconds start_ns = command.due_ns + kWarmupNs;
  const Nanoseconds end_ns = start_ns + (static_cast<Nanoseconds>(options.duration_s) * kSecond);
  const auto interval_ns = static_cast<Nanoseconds>(kSecond * options.thread_count / options.rate);
  std::array<epoll_event, kBatchSize> events{};
  for (Nanoseconds now_ns = 0; (now_ns = read_monotonic_ns()) < end_ns + kSecond;) {
    for (std::size_t count = 0; count < kBatchSize / 4 && command.due_ns <= std::min(now_ns, end_ns); ++count) {
      check_call(send(sockets[random.draw_below(sockets.size())].get(), group.data(), group.size() * kCommandBytes, 0),
                 "send");
      command.due_ns += interval_ns * std::ssize(group);
    }
    const Nanoseconds timeout_ns =
        command.due_ns > end_ns ? kMillisecond : std::max<Nanoseconds>(command.due_ns - now_ns, 0);
    for (const epoll_event& event : std::span(events).first(epoll.wait_events(events, timeout_ns))) {
      Nanoseconds due_ns = 0;
      check_call(recv(static_cast<FileDescriptor*>(event.data.ptr)->get(), &due_ns, sizeof(due_ns), 0), "recv");
      const Nanoseconds latency_ns = read_monotonic_ns() - due_ns;
      for (std::int64_t index = 0; due_ns >= start_ns && index < std::ssize(group); ++index)
        latencies.record_duration(latency_ns + (index * interval_ns));
    }
  }
  return latencies;
}

void run_gateway(const Options& options) {
  std::vector<Histogram> histograms(options.thread_count);
  {
    std::vector<std::jthread> threads;
    threads.reserve(histograms.size());
    for (std::size_t index = 0; index < histograms.size(); ++index)
      threads.emplace_back([&, index] { run_or_exit([&] { histograms[index] = measure_commands(options, index); }); });
  }
  Histogram total;
  for (const Histogram& histogram : histograms) total.merge_histogram(histogram);
  fmt::print("replies_per_s={} p50_us={} p99_us={} p9999_us={}\n", total.get_count() / options.duration_s,
             total.get_quantile_ns(0.5) / kMicrosecond, total.get_quantile_ns(0.99) / kMicrosecond,
             total.get_quantile_ns(0.9999) / kMicrosecond);
}

int run_probe(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures replication between machines without flatlog. Start the writers, the leader, then gateways.");
  const auto add_role = [&](const char* name, const char* description, void (*run)(const Options&)) {
    CLI::App* role = app.add_subcommand(name, description)->callback([&options, run] { run(options); });
    role->add_option("--port", options.port, "For TCP and UDP")->capture_default_str();
    role->add_option("--threads", options.thread_count, "A writer needs the leader's value")
        ->capture_default_str()
        ->check(CLI::PositiveNumber);
    return role;
  };
  const auto add_hosts = [&](CLI::App* role) {
    role->add_option("--hosts", options.hosts, "IPv4 addresses, the leader's first")->delimiter(',')->required();
    role->add_option("--group-size", options.group_size, "Commands in one datagram; the same for leader and gateways")
        ->capture_default_str()
        ->check(CLI::Range(std::size_t{1}, kMaxGroupSize));
  };
  add_role("writer", "Runs on every replica's host", run_writer)
      ->add_option("--file", options.path, "A new file on the log's disk")
      ->required();
  add_hosts(add_role("leader", "Runs on the first host", run_leader));
  CLI::App* gateway = add_role("gateway", "Sends commands, and prints the latency", run_gateway);
  add_hosts(gateway);
  gateway->add_option("--rate", options.rate, "Commands per second")->required()->check(CLI::Range(1, 100'000'000));
  gateway->add_option("--connections", options.connection_count)->capture_default_str()->check(CLI::Range(64, 60'000));
  gateway->add_option("--duration-s", options.duration_s)->capture_default_str()->check(CLI::PositiveNumber);
  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace flatlog::bench

int main(int argument_count, char** arguments) {
  int exit_status = 0;
  flatlog::bench::run_or_exit([&] { exit_status = flatlog::bench::run_probe(argument_count, arguments); });
  return exit_status;
}
