#include "bench/abusive_clients.h"

#include <array>

#include "bench/polled_connection.h"
#include "bench/progress.h"
#include "flatlog/ledger.h"
#include "protocol/client_messages.h"

namespace flatlog::bench {

void flood_leader(Client& client, const StopCondition& is_finished) {
  const std::unique_ptr<EventLoop> loop = client.create_event_loop({.max_requests = kMaxWindowSize});
  const SessionHandle session = loop->open_session({.window_size = kMaxWindowSize});
  std::array<std::byte, ledger::kMaxRequestBytes> command{};
  ledger::encode_request({.operation = ledger::Operation::kSettle}, command);  // Declined: the hold is unknown.
  while (!is_finished()) {
    while (loop->submit_command(session, command, {.defers_send = true}).is_accepted()) {
    }
    loop->poll(kMillisecond);
  }
  loop->close_all_sessions(kSecond);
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
