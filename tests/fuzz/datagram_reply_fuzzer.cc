// Drops, delays and edits the packets from a simulated replica to an event loop, and protects them again. Whatever
// arrives, each accepted request completes exactly once, by its timeout.
#include "completion_checker.h"
#include "flatlog/ledger.h"
#include "frame_edits.h"
#include "io/packet.h"
#include "simulation/simulated_cluster.h"
#include "support/simulated_datagrams.h"

namespace flatlog {
namespace {

constexpr HostId kNodeHostId = 1;
constexpr HostId kClientHostId = 300;
constexpr Nanoseconds kRequestTimeoutNs = 30 * kMillisecond;

ClusterOptions create_cluster_options() {
  ClusterOptions options{.replica_count = 1, .state_machine_type = get_ledger_type()};
  options.config.state_machine_options = {
      {"max_accounts", 16}, {"max_holds", 16}, {"max_early_releases", 16}, {"max_card_records", 32}};
  options.config.max_connections = 4;
  return options;
}

class DatagramReplyFuzzer {
 public:
  explicit DatagramReplyFuzzer(Bytes input) : input_(input) {
    CHECK(cluster_.wait_until([this] { return cluster_.find_leader() != 0; }));
    loop_ = create_event_loop(cluster_.get_config(), endpoint_, clock_,
                              {.max_requests = 8, .payload_pool_bytes = 4 * kMaxCommandBytes}, 32);
    session_ = loop_->open_session({.window_size = 4});
    CHECK(loop_->wait_until_ready(kSecond));
    checker_.poll_for(*loop_, 2 * kMillisecond);
    cluster_.get_network().set_datagram_filter([this](HostId source, HostId /*destination*/, Bytes packet) {
      if (source != kNodeHostId || is_injecting_) return true;
      packets_.emplace_back(packet.begin(), packet.end() - sizeof(PacketCipher::Tag));
      return take_value<std::uint8_t>(input_) < 64;
    });
  }

  void run_steps() {
    for (int count = 0; count < 200 && !input_.empty(); ++count) {
      const auto choice = take_value<std::uint8_t>(input_);
      if (choice % 2 == 0) {
        submit_request(choice);
      } else if (!packets_.empty()) {
        inject_packet(packets_.rbegin()[choice / 2 % static_cast<int>(packets_.size())]);
      }
      checker_.poll_for(*loop_, take_value<std::uint8_t>(input_) * 4 * kMicrosecond);
    }
    checker_.poll_for(*loop_, kRequestTimeoutNs + kMillisecond);
    checker_.check_all_completed();
  }

 private:
  void submit_request(unsigned choice) {
    const std::vector<std::byte> payload(take_value<std::uint8_t>(input_) * std::size_t{6});
    const RequestOptions options{checker_.create_token(), kRequestTimeoutNs >> choice / 32, (choice & 2U) != 0};
    const SubmitResult result = (choice & 4U) != 0 ? loop_->submit_query(session_, payload, options)
                                                   : loop_->submit_command(session_, payload, options);
    if (!result.is_accepted()) return;
    checker_.expect_completion(options.token);
    if ((choice & 28U) == 24) loop_->duplicate_command(session_, result.sequence);
  }

  // `bytes` is a packet without its tag.
  void inject_packet(std::vector<std::byte> bytes) {
    const PacketKey key = get_simulated_key(load_struct<PacketHeader>(bytes).channel_id, kNodeHostId);
    edit_frame(bytes, input_);
    bytes.resize(std::clamp(bytes.size(), sizeof(PacketHeader), sizeof(PacketHeader) + kMaxPacketBodyBytes));
    PacketBuffer buffer{};
    copy_bytes(buffer, bytes);
    MutableBytes packet =
        seal_packet(cipher_.get(), key, load_struct<PacketHeader>(bytes), buffer, bytes.size() - sizeof(PacketHeader));
    const auto choice = take_value<std::uint8_t>(input_);
    if (choice >= 224) packet = packet.first(take_value<std::uint8_t>(input_) % packet.size());
    const IpEndpoint client{get_ip_address(kClientHostId),
                            static_cast<std::uint16_t>(kFirstEphemeralPort + choice % 2)};
    is_injecting_ = true;
    injector_.send_datagrams(0, std::array{Datagram{packet, client}});
    is_injecting_ = false;
  }

  Bytes input_;
  SimulatedCluster cluster_{create_cluster_options()};
  SimulatedClock clock_{cluster_.get_scheduler()};
  SimulatedEndpoint endpoint_{cluster_.get_network(), {.host_id = kClientHostId}};
  // Sends from the node's address.
  SimulatedEndpoint injector_endpoint_{cluster_.get_network(), {.host_id = kNodeHostId}};
  SimulatedDatagramSockets injector_{injector_endpoint_, 1, cluster_.get_config().get_node(kNodeHostId).address.port};
  std::unique_ptr<PacketCipher> cipher_ = injector_endpoint_.create_packet_cipher();
  bool is_injecting_ = false;
  std::vector<std::vector<std::byte>> packets_;
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
  CompletionChecker checker_{clock_};
};

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::DatagramReplyFuzzer(std::as_bytes(std::span(data, size))).run_steps();
  return 0;
}
