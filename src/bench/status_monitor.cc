#include "bench/status_monitor.h"

#include <algorithm>
#include <map>

#include "bench/polled_connection.h"
#include "bench/progress.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kReplyDelayNs = 2 * kMillisecond;
constexpr Nanoseconds kReplyTimeoutNs = 5 * kSecond;

// Has at most one pair of requests outstanding.
class NodePoller {
 public:
  NodePoller(Network& network, const NodeConfig& node) : connection_(network, node, 2 * kMaxReplyBytes) {}

  void send_request(Nanoseconds now_ns) {
    FrameConnection* connection = connection_.poll_connection();
    if (connection == nullptr) return;
    if (request_time_ns_ != 0) {
      if (now_ns - request_time_ns_ > kReplyTimeoutNs) reset_connection();
      return;
    }
    request_time_ns_ = now_ns;
    for (const RequestType type : {RequestType::kGetStatusDetails, RequestType::kGetStatus}) {
      CHECK(connection->append_frame(RequestHeader{make_frame_header(type, sizeof(RequestHeader))}));
    }
    if (!connection->write_output()) reset_connection();
  }

  std::optional<ReplicaStatus> receive_status() {
    if (request_time_ns_ == 0) return std::nullopt;
    FrameConnection& connection = *connection_.poll_connection();
    if (!connection.read_input()) {
      reset_connection();
      return std::nullopt;
    }
    for (;;) {
      const FrameResult reply = connection.take_frame(sizeof(ReplyHeader), kMaxReplyBytes);
      if (reply.status != FrameStatus::kComplete) return std::nullopt;
      const Bytes payload = reply.frame.subspan(sizeof(ReplyHeader));
      if (RequestType{load_struct<FrameHeader>(reply.frame).type} == RequestType::kGetStatusDetails) {
        details_ = decode_status_details(payload);
        continue;
      }
      request_time_ns_ = 0;
      if (payload.size() != sizeof(ReplicaStatus)) return std::nullopt;
      const auto status = load_struct<ReplicaStatus>(payload);
      return status.id != 0 ? std::optional(status) : std::nullopt;
    }
  }

  // Belongs to the last result of receive_status.
  [[nodiscard]] const StatusDetails& get_details() const { return details_; }

 private:
  void reset_connection() {
    connection_.close_connection();
    request_time_ns_ = 0;
  }

  PolledConnection connection_;
  Nanoseconds request_time_ns_ = 0;
  StatusDetails details_;
};

}  // namespace

StatusMonitor::StatusMonitor(const Config& config, Network& network, EventLog& events) : history_(events) {
  thread_.start_thread("bench-monitor", {},
                       [this, &config, &network](const std::stop_token& stop) { poll_nodes(config, network, stop); });
}

void StatusMonitor::poll_nodes(const Config& config, Network& network, const std::stop_token& stop) {
  std::map<ReplicaId, NodePoller> pollers;
  for (const NodeConfig& node : config.nodes) pollers.try_emplace(node.id, network, node);
  while (!stop.stop_requested()) {
    for (auto& [id, poller] : pollers) poller.send_request(read_monotonic_ns());
    sleep_for(kReplyDelayNs);
    for (auto& [id, poller] : pollers) {
      const std::optional<ReplicaStatus> status = poller.receive_status();
      if (!status) continue;
      for (const Member& member : status->membership.get_members()) {
        if (!pollers.contains(member.id))
          pollers.try_emplace(member.id, network, NodeConfig{.id = member.id, .address = member.address});
      }
      const std::scoped_lock lock(mutex_);
      history_.record_status(*status, read_monotonic_ns(), poller.get_details());
    }
    sleep_for(kPollIntervalNs - kReplyDelayNs);
  }
}

std::vector<ReplicaStatus> StatusMonitor::get_statuses_since(Nanoseconds time_ns) const {
  thread_.throw_if_failed();
  const std::scoped_lock lock(mutex_);
  return history_.get_statuses_since(time_ns);
}

std::vector<ReplicaStatus> StatusMonitor::get_recent_statuses() const {
  return get_statuses_since(read_monotonic_ns() - kSecond);
}

CounterHistory StatusMonitor::get_counter_history() const {
  const std::scoped_lock lock(mutex_);
  return history_.get_counter_history();
}

bool is_caught_up(const ReplicaStatus& status, const ReplicaStatus& leader, Index index) {
  if (status.applied_index < index) return false;
  if (status.role == Role::kObserver) return true;
  const auto is_fetching = [&](const PeerStatus& peer) { return peer.id == status.id && peer.is_catching_up != 0; };
  return status.recovery_state == RecoveryState::kVerified && std::ranges::none_of(leader.peers, is_fetching);
}

}  // namespace flatlog::bench
