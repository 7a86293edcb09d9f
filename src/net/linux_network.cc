#include "net/linux_network.h"

#include <fcntl.h>
#include <openssl/crypto.h>
#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "net/acceptor.h"
#include "net/connector.h"
#include "net/udp_sockets.h"
#include "os/cpu_set.h"
#include "os/descriptor_limit.h"
#include "os/linux_clock.h"
#include "tls/openssl_cleanup.h"
#include "tls/packet_protection.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxTlsThreadCount = 4;
constexpr Nanoseconds kReloadIntervalNs = 500 * kMillisecond;

// One background thread. It alternates between one epoll event and the due work, so a new dial
// waits for at most one handshake step.
class NetworkThread final : public EventHandler {
 public:
  NetworkThread(NetworkState& state, std::size_t thread_index, std::size_t thread_count)
      : state_(state),
        closer_(state, epoll_, signal_),
        acceptor_(state, epoll_, closer_,
                  std::max<std::size_t>(state.options.max_pending_handshakes / thread_count, 1)),
        connector_(state, epoll_, closer_, signal_),
        reload_at_ns_(thread_index == 0 && state.tls != nullptr ? 0 : kNoDeadline) {
    // On a kernel that is too old, this throws here instead of on the thread.
    epoll_event event{};
    CHECK_EQ(epoll_.wait_events({&event, 1}, 1), 0);
    epoll_.add_descriptor(signal_.get_descriptor(), EPOLLIN, static_cast<EventHandler*>(this));
    thread_ = std::thread([this, thread_index] {
      configure_thread(thread_index);
      run_event_loop();
    });
  }
  ~NetworkThread() override {
    is_stopping_.store(true);
    is_stopping_.notify_one();
    wake_thread();
    thread_.join();
    destruction_guard_.emplace();
  }
  NetworkThread(const NetworkThread&) = delete;
  NetworkThread& operator=(const NetworkThread&) = delete;

  void wake_thread() { signal_.notify_consumer(); }
  std::unique_ptr<Dialer> create_dialer() { return connector_.create_dialer(); }
  void handle_event() override { signal_.clear_wakeup(); }

 private:
  static void configure_thread(std::size_t thread_index) {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    pthread_setname_np(pthread_self(), fmt::format("network-{}", thread_index).c_str());
    request_short_time_slice();  // A dial needs several wakeups on CPUs that it shares with snapshots.
  }

  void run_event_loop() {
    for (;;) {
      const Nanoseconds now_ns = read_monotonic_ns();
      signal_.finish_wait(now_ns);
      if (is_stopping_.load()) return release_openssl_thread_state();
      const Nanoseconds next_ns = run_due_work(now_ns);
      epoll_event event{};
      if (epoll_.wait_events({&event, 1}, signal_.start_wait(next_ns - now_ns)) == 1) {
        const OpensslCleanupGuard guard;
        if (has_openssl_cleanup_started()) break;
        static_cast<EventHandler*>(event.data.ptr)->handle_event();
      }
    }
    is_stopping_.wait(false);  // The end of a thread also calls OpenSSL.
  }

  // The end of the thread would do it without the guard.
  static void release_openssl_thread_state() {
    const OpensslCleanupGuard guard;
    if (!has_openssl_cleanup_started()) OPENSSL_thread_stop();
  }

  // Returns the time of the next work.
  Nanoseconds run_due_work(Nanoseconds now_ns) {
    const OpensslCleanupGuard guard;
    if (has_openssl_cleanup_started()) return kNoDeadline;
    if (reload_at_ns_ <= now_ns) {
      state_.revocations.reload_files(*state_.tls);
      reload_at_ns_ = now_ns + kReloadIntervalNs;
    }
    return std::min(
        {connector_.run_due_work(now_ns), acceptor_.run_due_work(now_ns), closer_.run_due_work(now_ns), reload_at_ns_});
  }

  std::optional<OpensslCleanupGuard> destruction_guard_;  // Held while the other members free their handshakes.
  NetworkState& state_;
  Epoll epoll_;
  RequestSignal signal_;
  Closer closer_;
  Acceptor acceptor_;
  Connector connector_;
  Nanoseconds reload_at_ns_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

std::size_t choose_thread_count(const LinuxNetworkOptions& options) {
  if (!options.tls) return 1;
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::clamp<std::size_t>(static_cast<std::size_t>(CPU_COUNT(&cpus)), 1, kMaxTlsThreadCount);
}

class LinuxNetwork final : public Network {
 public:
  explicit LinuxNetwork(const LinuxNetworkOptions& options) : state_(options) {
    const std::size_t thread_count = choose_thread_count(options);
    for (std::size_t index = 0; index < thread_count; ++index) {
      threads_.push_back(std::make_unique<NetworkThread>(state_, index, thread_count));
    }
  }

  std::unique_ptr<Poller> create_poller() override {
    return std::make_unique<LinuxPoller>(*state_.options.connection_memory);
  }

  std::unique_ptr<Dialer> create_dialer() override {
    return threads_[dialer_count_.fetch_add(1) % threads_.size()]->create_dialer();
  }

  [[nodiscard]] bool has_dial_backlog(ReplicaId recipient_id) const override {
    const auto& end_times_ns = state_.dial_backlog_end_times_ns;
    return read_monotonic_ns() < end_times_ns[recipient_id % end_times_ns.size()].load(std::memory_order_relaxed);
  }

  std::unique_ptr<Listener> create_listener(std::span<const Channel> channels) override {
    return state_.listeners.create_listener(channels);
  }

  std::unique_ptr<DatagramSockets> create_node_sockets(std::size_t socket_count) override {
    return UdpSockets::bind_beside(state_.listen_socket.get(), socket_count);
  }

  std::unique_ptr<DatagramSockets> create_client_sockets(std::size_t socket_count) override {
    return UdpSockets::create_unbound(socket_count);
  }

  std::unique_ptr<PacketCipher> create_packet_cipher() override {
    return state_.tls == nullptr ? nullptr : std::make_unique<AesGcmPacketCipher>();
  }

  void set_revocations(std::vector<CertificateStamp> revocations) override {
    state_.revocations.add_revocations(revocations);
    if (CertificateExpiries* expiries = state_.options.certificate_expiries) expiries->apply_revocations(revocations);
  }

  void start_listening() override {
    if (!state_.options.listen_address) throw_error("start_listening needs a listen_address");
    listen_on_socket(state_.listen_socket.get(), *state_.options.listen_address);
    state_.is_listening.store(true, std::memory_order_release);
    for (const auto& thread : threads_) thread->wake_thread();
  }

 private:
  NetworkState state_;
  std::vector<std::unique_ptr<NetworkThread>> threads_;
  std::atomic<std::size_t> dialer_count_ = 0;
};

}  // namespace

std::unique_ptr<Network> create_linux_network(const LinuxNetworkOptions& options) {
  return std::make_unique<LinuxNetwork>(options);
}

std::size_t compute_max_tls_bytes(const LinuxNetworkOptions& options, std::size_t client_count,
                                  std::size_t bulk_count) {
  // OpenSSL 3.0 takes 12 KiB for a session with one P-256 certificate. This leaves room for an intermediate.
  constexpr std::size_t kSessionBytes = 24 * kKibibyte;
  constexpr std::size_t kHandshakeBytes = 128 * kKibibyte;
  if (!options.tls) return 0;
  return (options.max_tls_session_count * kSessionBytes) + (options.max_pending_handshakes * kHandshakeBytes) +
         TlsStream::compute_memory_bytes(client_count + bulk_count, bulk_count);
}

std::size_t reserve_descriptors(std::size_t descriptor_count) {
  const std::size_t limit = raise_descriptor_limit(descriptor_count, "max_connections");
  // The table grows to hold the highest descriptor, and never shrinks.
  const EventSemaphore source;
  const int highest_descriptor = static_cast<int>(std::max<std::size_t>(descriptor_count, 1) - 1);
  const FileDescriptor duplicate(fcntl(source.get_descriptor(), F_DUPFD_CLOEXEC, highest_descriptor));
  constexpr int kTopDescriptorCount = 64;  // The listener and the peer connections.
  set_top_descriptor(std::max(highest_descriptor - kTopDescriptorCount, 0));
  return limit;
}

}  // namespace flatlog
