#include "net/acceptor.h"

#include <algorithm>

#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPauseNs = 2 * kMillisecond;
constexpr int kEvictionAgeDivisor = 20;
constexpr std::size_t kNonClientConnectionCount = 128;  // The part of max_connection_count that clients cannot keep.

}  // namespace

struct Acceptor::Incoming final : EventHandler {
  Incoming(Acceptor& owner, FileDescriptor socket, const SocketAddress& address)
      : acceptor(owner),
        connection(owner.closer_.create_connection(std::move(socket))),
        remote_address(address),
        handshake(owner.state_) {}

  void handle_event() override {
    const HandshakeResult result = advance_safely(handshake, *connection);
    if (result.status != DialStatus::kPending) acceptor.finish_handshake(*this, result);
  }

  Acceptor& acceptor;
  std::unique_ptr<LinuxConnection> connection;
  SocketAddress remote_address;
  AcceptingHandshake handshake;
  Nanoseconds accepted_ns = read_monotonic_ns();
  std::list<Incoming>::iterator position;
};

Acceptor::Acceptor(NetworkState& state, const Epoll& epoll, Closer& closer, std::size_t max_pending_count)
    : state_(state), epoll_(epoll), closer_(closer), max_pending_count_(max_pending_count) {}

Acceptor::~Acceptor() = default;

void Acceptor::handle_event() {
  const Nanoseconds now_ns = read_monotonic_ns();
  const bool is_full =
      pending_.size() >= max_pending_count_ || state_.connection_count >= state_.options.max_connection_count;
  if (is_full && !evict_oldest(now_ns)) {
    pause_accepting(now_ns);
    return;
  }
  SocketAddress address;
  FileDescriptor socket(
      accept4(state_.listen_socket.get(), address.get_pointer(), &address.size_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    stagger_keepalive(socket.get());
    start_handshake(std::move(socket), address);
  } else if (errno != EAGAIN && errno != ECONNABORTED) {
    state_.log.log_warning(fmt::format(
        "cannot accept a connection: {}; check the limit of open descriptors (ulimit -n)", describe_errno(errno)));
    if (!evict_oldest(now_ns)) pause_accepting(now_ns);
  }
}

Nanoseconds Acceptor::run_due_work(Nanoseconds now_ns) {
  if (!state_.is_listening.load(std::memory_order_acquire)) return kNoDeadline;
  if (!is_accepting_ && resume_at_ns_ <= now_ns) {
    is_accepting_ = epoll_.try_add_descriptor(state_.listen_socket.get(), EPOLLIN, static_cast<EventHandler*>(this));
    resume_at_ns_ = now_ns + kPauseNs;
  }
  const auto get_deadline = [this] {
    return pending_.empty() ? kNoDeadline : pending_.front().accepted_ns + state_.options.handshake_timeout_ns;
  };
  if (get_deadline() <= now_ns) {
    finish_handshake(pending_.front(), {DialStatus::kRejected, "the handshake timed out"});
  }
  return std::min(get_deadline(), is_accepting_ ? kNoDeadline : resume_at_ns_);
}

bool Acceptor::evict_oldest(Nanoseconds now_ns) {
  const Nanoseconds min_age_ns = state_.options.handshake_timeout_ns / kEvictionAgeDivisor;
  if (pending_.empty() || now_ns - pending_.front().accepted_ns < min_age_ns) return false;
  finish_handshake(pending_.front(),
                   {DialStatus::kRejected, "too many handshakes are pending, and this is the oldest"});
  return true;
}

void Acceptor::pause_accepting(Nanoseconds now_ns) {
  epoll_.remove_descriptor(state_.listen_socket.get());
  is_accepting_ = false;
  resume_at_ns_ = now_ns + kPauseNs;
}

void Acceptor::start_handshake(FileDescriptor socket, const SocketAddress& remote_address) {
  const auto position = pending_.emplace(pending_.end(), *this, std::move(socket), remote_address);
  position->position = position;
  try {
    epoll_.add_descriptor(position->connection->get_socket(), kHandshakeEvents, static_cast<EventHandler*>(&*position));
  } catch (const Error& error) {
    state_.log.log_warning(error.what());
    pending_.erase(position);
  }
}

void Acceptor::finish_handshake(Incoming& incoming, const HandshakeResult& result) {
  epoll_.remove_descriptor(incoming.connection->get_socket());
  if (result.status == DialStatus::kConnected && incoming.connection->get_info().channel == Channel::kClient &&
      state_.connection_count + kNonClientConnectionCount > state_.options.max_connection_count) {
    state_.log.log_warning(
        fmt::format("closed a client connection, because {} connections are open; raise max_connections and the limit "
                    "of open descriptors (ulimit -n)",
                    state_.connection_count.load()));
  } else if (result.status == DialStatus::kConnected) {
    incoming.connection->finish_setup(state_.revocations);
    state_.listeners.deliver_connection(std::move(incoming.connection));
  } else if (result.status == DialStatus::kRejected) {
    state_.log.log_warning(
        fmt::format("refused a connection from {}: {}", format_numeric_host(incoming.remote_address), result.error));
    closer_.close_connection(std::move(incoming.connection));
  }
  pending_.erase(incoming.position);
}

}  // namespace flatlog
