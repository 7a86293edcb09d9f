#include "net/connector.h"

#include <poll.h>

#include <algorithm>

#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxActivePerDestination = 16;
constexpr Nanoseconds kBacklogDurationNs = 20 * kMillisecond;
constexpr Nanoseconds kResolverPollIntervalNs = kMillisecond;
constexpr Nanoseconds kConnectStaggerNs = 100 * kMillisecond;
constexpr Nanoseconds kConnectRepeatIntervalNs = 2 * kConnectStaggerNs;

bool has_connect_ended(const std::pair<const std::size_t, FileDescriptor>& entry) {
  pollfd request{.fd = entry.second.get(), .events = POLLOUT};
  return poll(&request, 1, 0) == 1;
}

}  // namespace

struct Connector::Outgoing final : EventHandler {
  Outgoing(Connector& owner, DialRequest& dial_attempt, Destination& target, Nanoseconds now_ns)
      : connector(owner),
        attempt(dial_attempt),
        destination(target),
        deadline_ns(now_ns + owner.state_.options.handshake_timeout_ns),
        handshake(owner.state_, dial_attempt.channel, dial_attempt.recipient_id) {}

  void handle_event() override {
    if (connection == nullptr) {
      connector.handle_connect_results(*this);
    } else {
      connector.advance_attempt(*this);
    }
  }

  // A refusal outranks other errors, because a name may also have addresses that have no route.
  void record_connect_error(int error_number) {
    if (failure.status == DialStatus::kRefused) return;
    failure = {error_number == ECONNREFUSED ? DialStatus::kRefused : DialStatus::kFailed, describe_errno(error_number)};
  }

  Connector& connector;
  DialRequest& attempt;
  Destination& destination;
  Nanoseconds deadline_ns;
  bool is_active = false;
  std::vector<SocketAddress> addresses;
  std::size_t next_address_index = 0;
  Nanoseconds next_connect_ns = 0;
  Nanoseconds next_repeat_ns = kNoDeadline;
  // By address index: the first connect, and then its latest repeat, if any. All are in the epoll.
  std::multimap<std::size_t, FileDescriptor> connecting_sockets;
  std::size_t connected_address_index = 0;
  HandshakeResult failure;                      // The result if no address accepts the connection.
  std::unique_ptr<LinuxConnection> connection;  // In the epoll unless null.
  DialingHandshake handshake;
  std::list<Outgoing>::iterator position;
};

Connector::Connector(NetworkState& state, const Epoll& epoll, Closer& closer, RequestSignal& signal)
    : state_(state), epoll_(epoll), closer_(closer), requests_(signal) {}

Connector::~Connector() {
  while (DialRequest* attempt = requests_.pop_request()) enqueue_attempt(*attempt, 0);
  while (!pending_.empty()) finish_attempt(pending_.front(), {DialStatus::kFailed, "the network stopped"});
}

Nanoseconds Connector::run_due_work(Nanoseconds now_ns) {
  while (DialRequest* attempt = requests_.pop_request()) enqueue_attempt(*attempt, now_ns);
  while (!pending_.empty() && pending_.front().deadline_ns <= now_ns) {
    finish_attempt(pending_.front(),
                   {DialStatus::kFailed, fmt::format("the connection timed out after {} ms",
                                                     state_.options.handshake_timeout_ns / kMillisecond)});
  }
  Nanoseconds next_ns = connect_due_addresses(now_ns);
  for (auto& [key, destination] : destinations_)
    next_ns = std::min(next_ns, start_waiting_attempt(destination, now_ns));
  std::erase_if(destinations_,
                [](const auto& entry) { return entry.second.active_count == 0 && entry.second.waiting.empty(); });
  return pending_.empty() ? next_ns : std::min(next_ns, pending_.front().deadline_ns);
}

void Connector::enqueue_attempt(DialRequest& attempt, Nanoseconds now_ns) {
  Destination& destination =
      destinations_[{std::string(attempt.address.get_host()), attempt.address.port, attempt.channel}];
  const auto position = pending_.emplace(pending_.end(), *this, attempt, destination, now_ns);
  position->position = position;
  destination.waiting.push_back(&*position);
}

Nanoseconds Connector::start_waiting_attempt(Destination& destination, Nanoseconds now_ns) {
  if (destination.waiting.empty() || destination.active_count == kMaxActivePerDestination) return kNoDeadline;
  Outgoing& outgoing = *destination.waiting.front();
  if (std::string cause = state_.check_transport(outgoing.attempt.address.get_host()); !cause.empty()) {
    finish_attempt(outgoing, {DialStatus::kRejected, std::move(cause)});
    return now_ns;
  }
  std::optional<Resolution> resolution = state_.resolver.poll_resolution(outgoing.attempt.address);
  if (!resolution) return now_ns + kResolverPollIntervalNs;
  destination.waiting.pop_front();
  ++destination.active_count;
  outgoing.is_active = true;
  if (outgoing.attempt.channel == Channel::kClient) outgoing.next_repeat_ns = now_ns + kConnectRepeatIntervalNs;
  outgoing.addresses = std::move(resolution->addresses);
  outgoing.failure = {DialStatus::kFailed, std::move(resolution->error)};
  connect_next_address(outgoing);
  return now_ns;
}

Nanoseconds Connector::connect_due_addresses(Nanoseconds now_ns) {
  while (!staggered_.empty() && staggered_.front()->next_connect_ns <= now_ns) {
    repeat_connects(*staggered_.front(), now_ns);
    add_new_addresses(*staggered_.front());
    connect_next_address(*staggered_.front());
  }
  return staggered_.empty() ? kNoDeadline : staggered_.front()->next_connect_ns;
}

// A node's name may get a new address while its previous one drops packets.
void Connector::add_new_addresses(Outgoing& outgoing) const {
  const Resolution resolution = state_.resolver.poll_resolution(outgoing.attempt.address).value_or(Resolution());
  for (const SocketAddress& address : resolution.addresses) {
    if (std::ranges::count(outgoing.addresses, format_numeric_host(address), format_numeric_host) == 0)
      outgoing.addresses.push_back(address);
  }
}

// The kernel retransmits a SYN only after a second or more, which a command's timeout may not leave after an outage.
// The first connect continues, because the round trip may exceed kConnectRepeatIntervalNs.
void Connector::repeat_connects(Outgoing& outgoing, Nanoseconds now_ns) {
  if (now_ns < outgoing.next_repeat_ns) return;
  outgoing.next_repeat_ns = now_ns + kConnectRepeatIntervalNs;
  for (std::size_t address_index = 0; address_index < outgoing.next_address_index; ++address_index) {
    const auto [first, last] = outgoing.connecting_sockets.equal_range(address_index);
    if (first == last || std::any_of(first, last, has_connect_ended)) continue;
    close_connects(outgoing, address_index, 1);
    start_connect(outgoing, address_index);
  }
}

bool Connector::start_connect(Outgoing& outgoing, std::size_t address_index) {
  const SocketAddress& address = outgoing.addresses[address_index];
  FileDescriptor socket = create_socket(address.storage.ss_family);
  if (!socket.is_open() ||
      (connect(socket.get(), address.get_pointer(), address.size_bytes) != 0 && errno != EINPROGRESS)) {
    outgoing.record_connect_error(errno);
    return false;
  }
  try {
    epoll_.add_descriptor(socket.get(), kHandshakeEvents, static_cast<EventHandler*>(&outgoing));
  } catch (const Error& error) {
    outgoing.failure = {DialStatus::kFailed, error.what()};
    return false;
  }
  outgoing.connecting_sockets.emplace(address_index, std::move(socket));
  return true;
}

void Connector::close_connects(Outgoing& outgoing, std::size_t address_index, std::size_t retained_count) {
  while (outgoing.connecting_sockets.count(address_index) > retained_count) {
    const auto newest = std::prev(outgoing.connecting_sockets.upper_bound(address_index));
    epoll_.remove_descriptor(newest->second.get());
    outgoing.connecting_sockets.erase(newest);
  }
}

void Connector::connect_next_address(Outgoing& outgoing) {
  staggered_.remove(&outgoing);
  while (outgoing.next_address_index < outgoing.addresses.size()) {
    if (start_connect(outgoing, outgoing.next_address_index++)) break;
  }
  if (outgoing.connecting_sockets.empty()) return finish_attempt(outgoing, outgoing.failure);
  outgoing.next_connect_ns = read_monotonic_ns() + kConnectStaggerNs;
  staggered_.push_back(&outgoing);
}

void Connector::handle_connect_results(Outgoing& outgoing) {
  const auto finished = std::ranges::find_if(outgoing.connecting_sockets, has_connect_ended);
  if (finished == outgoing.connecting_sockets.end()) return;
  outgoing.connected_address_index = finished->first;
  FileDescriptor socket = std::move(finished->second);
  outgoing.connecting_sockets.erase(finished);
  if (const int error_number = get_connect_error(socket.get()); error_number != 0) {
    outgoing.record_connect_error(error_number);
    epoll_.remove_descriptor(socket.get());
    close_connects(outgoing, outgoing.connected_address_index, 0);
    connect_next_address(outgoing);
    return;
  }
  cancel_connects(outgoing);
  outgoing.connection = closer_.create_connection(std::move(socket));
  advance_attempt(outgoing);
}

void Connector::cancel_connects(Outgoing& outgoing) {
  staggered_.remove(&outgoing);
  for (const auto& [address_index, socket] : outgoing.connecting_sockets) epoll_.remove_descriptor(socket.get());
  outgoing.connecting_sockets.clear();
}

void Connector::advance_attempt(Outgoing& outgoing) {
  const HandshakeResult result = advance_safely(outgoing.handshake, *outgoing.connection);
  if (result.status != DialStatus::kPending) finish_attempt(outgoing, result);
}

void Connector::finish_attempt(Outgoing& outgoing, const HandshakeResult& result) {
  cancel_connects(outgoing);
  std::unique_ptr<LinuxConnection> connection = std::move(outgoing.connection);
  if (connection != nullptr) epoll_.remove_descriptor(connection->get_socket());
  if (connection != nullptr && outgoing.addresses.size() > 1) {
    const std::size_t first_index =
        outgoing.connected_address_index + (result.status == DialStatus::kConnected ? 0 : 1);
    state_.resolver.set_first_address(outgoing.attempt.address,
                                      outgoing.addresses[first_index % outgoing.addresses.size()]);
  }
  if (result.status == DialStatus::kConnected) {
    if (!outgoing.destination.waiting.empty()) {
      auto& end_times_ns = state_.dial_backlog_end_times_ns;
      end_times_ns[outgoing.attempt.recipient_id % end_times_ns.size()].store(read_monotonic_ns() + kBacklogDurationNs,
                                                                              std::memory_order_relaxed);
    }
    connection->finish_setup(state_.revocations);
    outgoing.attempt.finish_attempt(result.status, std::move(connection), {});
  } else {
    outgoing.attempt.finish_attempt(result.status, nullptr, result.error);
    if (connection != nullptr && result.status == DialStatus::kRejected)
      closer_.close_connection(std::move(connection));
  }
  Destination& destination = outgoing.destination;
  if (outgoing.is_active) {
    --destination.active_count;
  } else {
    CHECK(destination.waiting.front() == &outgoing);
    destination.waiting.pop_front();
  }
  pending_.erase(outgoing.position);
}

}  // namespace flatlog
