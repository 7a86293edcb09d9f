// Sends edited requests to a simulated replica of the ledger, which must go on serving another connection.
#include "flatlog/ledger.h"
#include "frame_edits.h"
#include "simulation/raw_client.h"

namespace flatlog {
namespace {

std::vector<std::byte> create_request(SessionId session_id, Bytes& input) {
  const auto type = take_value<std::uint8_t>(input) % 40;
  const Sequence sequence = take_value<std::uint8_t>(input);
  const Sequence mark = take_value<std::uint8_t>(input);
  const auto size_choice = take_value<std::uint8_t>(input);
  const std::size_t payload_size_bytes = size_choice < 224 ? size_choice : kMaxCommandBytes + size_choice - 240;
  const RequestHeader header{make_frame_header(type, sizeof(RequestHeader) + payload_size_bytes), session_id, sequence,
                             mark};
  std::vector<std::byte> frame(header.frame.size_bytes);
  store_struct(frame, header);
  edit_frame(frame, input);
  return frame;
}

void fuzz_client_requests(Bytes input) {
  ClusterOptions options{.replica_count = 1, .state_machine_type = get_ledger_type()};
  options.config.state_machine_options = {
      {"max_accounts", 16}, {"max_holds", 16}, {"max_early_releases", 16}, {"max_card_records", 32}};
  options.config.max_connections = 2;
  options.config.max_in_flight_bytes = 4 * kKibibyte;
  options.network.short_transfer_probability = 0.2;
  SimulatedCluster cluster(options);
  CHECK(cluster.wait_until([&] { return cluster.find_leader() != 0; }));
  RawClient healthy_client(cluster, 1);
  RawClient fuzzed_client(cluster, 1);
  const SessionId session_id = fuzzed_client.register_session();
  CHECK(session_id != 0);
  while (!input.empty()) {
    fuzzed_client.send_bytes(create_request(session_id, input));
    cluster.advance_time(take_value<std::uint8_t>(input) * 4 * kMicrosecond);
  }
  while (const auto reply = fuzzed_client.try_receive_reply(5 * kMillisecond)) {
    CHECK(reply->header.status != Status::kNotLeader && reply->header.status != Status::kOutcomeUnknown);
  }
  healthy_client.send_request(RequestType::kQuery, {});
  CHECK(healthy_client.receive_reply().header.status == Status::kOk);
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_client_requests(std::as_bytes(std::span(data, size)));
  return 0;
}
