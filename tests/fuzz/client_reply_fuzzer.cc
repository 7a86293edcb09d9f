// Feeds arbitrary replies and leader notices to an event loop. Whatever the replicas send, each accepted
// request completes exactly once, by its timeout.
#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "completion_checker.h"
#include "frame_edits.h"
#include "protocol/client_messages.h"
#include "support/simulated_clock.h"
#include "support/simulated_network.h"

namespace flatlog {
namespace {

constexpr ReplicaId kReplicaCount = 2;
constexpr Nanoseconds kRequestTimeoutNs = 30 * kMillisecond;

Address get_address(ReplicaId id) { return make_address("node", static_cast<std::uint16_t>(id)); }

// Accepts connections and never reads them.
struct FuzzedReplica {
  FuzzedReplica(SimulatedNetwork& network, ReplicaId id)
      : endpoint(network, {id, id, get_address(id)}), listener(endpoint.create_listener(std::array{Channel::kClient})) {
    endpoint.start_listening();
  }

  SimulatedEndpoint endpoint;
  std::unique_ptr<Listener> listener;
  std::vector<ConnectionPointer> connections;
};

class ClientFuzzer {
 public:
  explicit ClientFuzzer(Bytes input) : input_(input) {
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
      config_.nodes.push_back({.id = id, .address = get_address(id)});
      replicas_.emplace_back(network_, id);
    }
    loop_ = create_event_loop(config_, endpoint_, clock_,
                              {.max_requests = 6,
                               .payload_pool_bytes = kMaxCommandBytes,
                               .uses_standby_connections = draw_bool(),
                               .retransmission_timeout_ns = 20 * kMillisecond});
    session_ = loop_->open_session({.window_size = 4});
  }

  void run_steps() {
    static constexpr std::array kSteps{&ClientFuzzer::send_raw_bytes, &ClientFuzzer::send_reply,
                                       &ClientFuzzer::send_notice, &ClientFuzzer::submit_request,
                                       &ClientFuzzer::use_session_hook};
    for (int count = 0; count < 200 && !input_.empty(); ++count) {
      checker_.poll_for(*loop_, draw_small(3) * 300 * kMicrosecond);
      (this->*kSteps.at(draw_small(kSteps.size() - 1)))();
    }
    checker_.poll_for(*loop_, kRequestTimeoutNs + kMillisecond);
    checker_.check_all_completed();
  }

 private:
  Bytes take_bytes(std::size_t max_size_bytes) {
    const Bytes bytes = input_.first(std::min(max_size_bytes, input_.size()));
    input_ = input_.subspan(bytes.size());
    return bytes;
  }

  std::uint32_t draw_small(std::uint32_t maximum) { return take_value<std::uint8_t>(input_) % (maximum + 1); }
  bool draw_bool() { return draw_small(1) == 1; }

  // Writes to one of a replica's latest connections.
  void send_bytes(Bytes first, Bytes second = {}) {
    FuzzedReplica& replica = replicas_[draw_small(kReplicaCount - 1)];
    while (ConnectionPointer connection = replica.listener->accept_connection()) {
      replica.connections.push_back(std::move(connection));
    }
    const std::size_t age = draw_small(3);
    if (age >= replica.connections.size()) return;
    for (const Bytes bytes : {first, second}) replica.connections.rbegin()[age]->write_bytes(bytes);
  }

  void send_raw_bytes() { send_bytes(take_bytes(draw_small(255))); }

  void send_reply() {
    const auto type = static_cast<RequestType>(draw_small(5));
    const RegisterResult result{draw_small(2), 64, take_value<Nanoseconds>(input_)};
    const Bytes payload = draw_bool() ? view_bytes(result) : Bytes();
    const ReplyHeader header{.frame = make_frame_header(type, sizeof(ReplyHeader) + payload.size()),
                             .session_id = draw_small(2),
                             .sequence = draw_small(7),
                             .index = draw_small(1),
                             .status = static_cast<Status>(draw_small(7))};
    send_bytes(view_bytes(header), payload);
  }

  void send_notice() {
    LeaderNotice notice{draw_small(3), draw_small(3), draw_small(1), {.member_count = draw_small(kMaxMembers + 1)}};
    for (std::size_t index = 0; index < notice.membership.get_members().size(); ++index) {
      const ReplicaId id = draw_small(30);
      notice.membership.members.at(index) = {id, 1, get_address(id)};
    }
    const ReplyHeader header{make_frame_header(RequestType::kWatchLeader, sizeof(ReplyHeader) + sizeof(notice))};
    send_bytes(view_bytes(header), view_bytes(notice));
  }

  void submit_request() {
    const std::vector<std::byte> payload(draw_small(255) * 17);
    const RequestOptions options{checker_.create_token(), kRequestTimeoutNs >> draw_small(7), draw_bool()};
    const SubmitResult result = draw_bool() ? loop_->submit_query(session_, payload, options)
                                            : loop_->submit_command(session_, payload, options);
    if (result.is_accepted()) checker_.expect_completion(options.token);
  }

  void use_session_hook() {
    const std::uint32_t choice = draw_small(9);
    if (choice == 0) {
      loop_->close_session(session_);
      session_ = loop_->open_session({.window_size = 4, .registers_on_open = draw_bool()});
    } else if (choice == 9) {
      loop_->reconnect_session(session_);
    } else {
      loop_->duplicate_command(session_, choice);
    }
  }

  Bytes input_;
  Scheduler scheduler_;
  SimulatedClock clock_{scheduler_};
  SimulatedNetwork network_{scheduler_};
  Config config_;
  std::deque<FuzzedReplica> replicas_;
  SimulatedEndpoint endpoint_{network_, {.host_id = 100}};
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
  CompletionChecker checker_{clock_};
};

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::ClientFuzzer(std::as_bytes(std::span(data, size))).run_steps();
  return 0;
}
