#include "net/closer.h"

#include "os/linux_clock.h"

namespace flatlog {

struct Closer::Lingering final : EventHandler {
  Lingering(Closer& owner, std::unique_ptr<LinuxConnection> closing_connection)
      : closer(owner),
        connection(std::move(closing_connection)),
        deadline_ns(read_monotonic_ns() + owner.state_.options.handshake_timeout_ns) {}

  void handle_event() override {
    const int socket = connection->get_socket();
    if (!has_unacknowledged_output(socket) || has_input_ended(socket)) close_socket();
  }

  void close_socket() {
    closer.epoll_.remove_descriptor(connection->get_socket());
    discard_input(connection->get_socket());
    closer.lingering_.erase(position);
  }

  Closer& closer;
  std::unique_ptr<LinuxConnection> connection;
  Nanoseconds deadline_ns;
  std::list<Lingering>::iterator position;
};

Closer::Closer(const NetworkState& state, const Epoll& epoll, RequestSignal& signal)
    : state_(state), epoll_(epoll), released_connections_(signal) {}

Closer::~Closer() {
  while (LinuxConnection* connection = released_connections_.pop_request()) {
    close_connection(std::unique_ptr<LinuxConnection>(connection));
  }
  while (!lingering_.empty()) lingering_.front().close_socket();
}

std::unique_ptr<LinuxConnection> Closer::create_connection(FileDescriptor socket) {
  std::pmr::memory_resource& memory = *state_.options.connection_memory;
  return std::unique_ptr<LinuxConnection>(
      new (memory) LinuxConnection(std::move(socket), released_connections_, state_.connection_count, memory));
}

void Closer::close_connection(std::unique_ptr<LinuxConnection> connection) {
  constexpr std::size_t kMaxLingeringCount = 128;
  const int socket = connection->get_socket();
  const bool must_linger = has_unacknowledged_output(socket);
  if (connection->get_tls() != nullptr) connection->get_tls()->send_close_notification();
  connection->set_tls(nullptr);
  set_close_mode(socket, CloseMode::kGraceful);
  shutdown(socket, SHUT_WR);
  if (!must_linger) return;
  if (lingering_.size() == kMaxLingeringCount) lingering_.front().close_socket();
  const auto position = lingering_.emplace(lingering_.end(), *this, std::move(connection));
  position->position = position;
  try {
    epoll_.add_descriptor(socket, EPOLLIN | EPOLLET, static_cast<EventHandler*>(&*position));
  } catch (const Error&) {
    lingering_.erase(position);
  }
}

Nanoseconds Closer::run_due_work(Nanoseconds now_ns) {
  if (LinuxConnection* connection = released_connections_.pop_request()) {
    close_connection(std::unique_ptr<LinuxConnection>(connection));
    return now_ns;
  }
  if (!lingering_.empty() && lingering_.front().deadline_ns <= now_ns) lingering_.front().close_socket();
  return lingering_.empty() ? kNoDeadline : lingering_.front().deadline_ns;
}

}  // namespace flatlog
