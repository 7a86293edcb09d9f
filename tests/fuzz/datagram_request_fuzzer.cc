// Sends edited packets to a simulated replica of the ledger, before or after their protection. Its answers must be
// valid packets, and it must go on serving another channel.
#include "flatlog/ledger.h"
#include "frame_edits.h"
#include "io/packet_batch.h"
#include "simulation/raw_datagram_client.h"

namespace flatlog {
namespace {

RawDatagramClient::Packet create_packet(RawDatagramClient& client, Bytes& input) {
  const std::uint32_t min_number = 1 + take_value<std::uint8_t>(input) % 16;
  std::vector<std::byte> bytes;
  append_bytes(bytes, view_bytes(client.create_header(min_number)));
  for (int count = take_value<std::uint8_t>(input) % 8; count > 0; --count) {
    append_bytes(bytes, client.encode_frame({.number = min_number + take_value<std::uint8_t>(input) % 8,
                                             .min_request_number = min_number,
                                             .type = static_cast<RequestType>(take_value<std::uint8_t>(input) % 4),
                                             .sequence = take_value<std::uint8_t>(input) % 16U,
                                             .mark = take_value<std::uint8_t>(input) % 4U,
                                             .payload = std::vector<std::byte>(take_value<std::uint8_t>(input))}));
  }
  edit_frame(bytes, input);
  bytes.resize(std::clamp(bytes.size(), sizeof(PacketHeader), sizeof(PacketHeader) + kMaxPacketBodyBytes));
  RawDatagramClient::Packet packet =
      client.create_packet(load_struct<PacketHeader>(bytes), Bytes(bytes).subspan(sizeof(PacketHeader)));
  if (take_value<std::uint8_t>(input) >= 224) edit_frame(packet, input);
  return packet;
}

RawDatagramClient::Packet create_datagram(RawDatagramClient& client, Bytes& input) {
  const auto choice = take_value<std::uint8_t>(input);
  if (choice < 192) return create_packet(client, input);
  RawDatagramClient::Packet bundle(sizeof(kBundleMarker));
  for (int count = choice % 4; count > 0; --count) {
    const RawDatagramClient::Packet packet = create_packet(client, input);
    append_bytes(bundle, view_bytes(static_cast<BundledPacketSize>(packet.size())));
    append_bytes(bundle, packet);
  }
  if (choice >= 224) edit_frame(bundle, input);
  return bundle;
}

void fuzz_datagram_requests(Bytes input) {
  ClusterOptions options{
      .replica_count = 1, .state_machine_type = get_ledger_type(), .node = {.client_agent_count = 2}};
  options.config.state_machine_options = {
      {"max_accounts", 16}, {"max_holds", 16}, {"max_early_releases", 16}, {"max_card_records", 32}};
  options.config.max_connections = 2;
  SimulatedCluster cluster(options);
  CHECK(cluster.wait_until([&] { return cluster.find_leader() != 0; }));
  RawDatagramClient healthy_client(cluster, 1, 300);
  RawDatagramClient fuzzed_client(cluster, 1, 301, 8);
  while (!input.empty()) {
    fuzzed_client.send_packet(create_datagram(fuzzed_client, input));
    for (const ReplyHeader& reply : fuzzed_client.collect_replies(take_value<std::uint8_t>(input) * 4 * kMicrosecond)) {
      CHECK(reply.status != Status::kNotLeader);
    }
  }
  fuzzed_client.collect_replies(5 * kMillisecond);
  healthy_client.send_request({.type = RequestType::kQuery});
  const std::vector<ReplyHeader> replies = healthy_client.collect_replies(5 * kMillisecond);
  CHECK(replies.size() == 1 && replies[0].request_number == 1 && replies[0].status == Status::kOk);
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_datagram_requests(std::as_bytes(std::span(data, size)));
  return 0;
}
