#include "bench/abusive_clients.h"

#include <array>

#include "base/check.h"
#include "bench/polled_connection.h"
#include "bench/progress.h"
#include "flatlog/ledger.h"
#include "os/linux_clock.h"
#include "protocol/client_messages.h"

namespace flatlog::bench {

void flood_leader(Client& client, const StopCondition& is_finished) {
  const std::unique_ptr<EventLoop> loop = client.create_event_loop({.max_requests = kMaxWindowSize});
  const SessionHandle session = loop->open_session({.window_size = kMaxWindowSize, .waits_in_overload = true});
  std::array<std::byte, ledger::kMaxRequestBytes> command{};
  ledger::encode_request(ledger::make_settle({.high = ~std::uint64_t{0}}, 0, 0),
                         command);  // Declined: the hold is unknown.
  while (!is_finished()) {
    while (loop->submit_command(session, command, {.defers_send = true}).is_accepted()) {
    }
    loop->poll(kMillisecond);
  }
  loop->close_all_sessions(kSecond);
}

Nanoseconds run_session_storm(Client& client, std::size_t session_count) {
  constexpr Nanoseconds kTimeoutNs = 30 * kSecond;
  const std::unique_ptr<EventLoop> loop = client.create_event_loop({.uses_standby_connections = false});
  const Nanoseconds start_ns = read_monotonic_ns();
  for (std::size_t index = 0; index < session_count; ++index) loop->open_session({.window_size = 1});
  if (!loop->wait_until_ready(kTimeoutNs)) {
    throw_error("session_storm cannot open {} sessions in {} s: {}", session_count, kTimeoutNs / kSecond,
                loop->describe_replicas());
  }
  const Nanoseconds duration_ns = read_monotonic_ns() - start_ns;
  loop->close_all_sessions(kSecond);
  return duration_ns;
}

void send_without_reading(Network& network, const NodeConfig& node, const StopCondition& is_finished) {
  const ledger::Request query{.operation = ledger::Operation::kBalance};
  const RequestHeader header{make_frame_header(RequestType::kQuery, sizeof(RequestHeader) + sizeof query)};
  PolledConnection dialed(network, node, 64 * kKibibyte);
  for (; !is_finished(); sleep_for(kMillisecond)) {
    FrameConnection* connection = dialed.poll_connection();
    if (connection == nullptr) continue;
    while (connection->append_frame(header, ledger::get_bytes(query))) {
    }
    if (!connection->write_output()) dialed.close_connection();
  }
}

}  // namespace flatlog::bench
