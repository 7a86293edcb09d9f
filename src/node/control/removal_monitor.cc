#include "node/control/removal_monitor.h"

#include "base/logging.h"

namespace flatlog {
namespace {

// Fractions of the recovery timeout.
constexpr int kRequestIntervalDivisor = 8;
// A new dial reaches a host that has just booted sooner than the retransmissions of an earlier one.
constexpr int kRequestTimeoutDivisor = 2;
// Another process has taken over the address, and logs each attempt. The removed replica may return at any time.
constexpr int kRejectionIntervalDivisor = 2;

// Returns the replicas of cluster.toml and of `memberships`.
std::map<ReplicaId, Address> collect_addresses(const Config& config, const KnownMemberships& memberships) {
  std::map<ReplicaId, Address> addresses;
  for (const Membership* membership : {&memberships.former, &memberships.committed}) {
    for (const Member& member : membership->get_members()) addresses[member.id] = member.address;
  }
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_observer) addresses[node.id] = node.address;
  }
  return addresses;
}

}  // namespace

void RemovalMonitor::poll_requests(const StreamRound& round) {
  for (auto& [id, exchange] : exchanges_) {
    if (exchange.connection) read_response(round, exchange);
  }
  if (round.now_ns < check_time_ns_) return;
  check_time_ns_ = round.now_ns + (replica_.config.recovery_timeout_ns / kRequestIntervalDivisor);
  if (!round.is_partitioned && !replica_.tasks.latches.is_removed && !is_observer(replica_.id))
    start_due_requests(round);
}

void RemovalMonitor::start_due_requests(const StreamRound& round) {
  const Config& config = replica_.config;
  const KnownMemberships memberships = replica_.published.memberships.load();
  if (memberships.committed.has_removed(replica_.id)) return record_removal(replica_.id);
  // An ordinary election ends before the next call.
  const bool has_leader = round.notice.leader_id != 0;
  const bool is_recovering = !std::exchange(had_leader_, has_leader) && !has_leader;
  for (const auto& [id, address] : collect_addresses(config, memberships)) {
    Exchange& exchange = exchanges_[id];
    if (id == replica_.id || exchange.connection || round.now_ns < exchange.request_time_ns) continue;
    const bool is_removed = memberships.committed.has_removed(id);
    // A replica that has not joined cannot campaign.
    if (!is_removed && round.notice.membership.find_member(replica_.id) == nullptr) continue;
    const bool has_member_address =
        std::ranges::any_of(round.notice.membership.get_members(),
                            [&](const Member& member) { return config.get_address(member) == address; });
    if (has_member_address && (is_removed || !is_recovering)) continue;
    exchange.connection = std::make_unique<StreamConnection>(
        replica_.network, replica_.clock, StreamSource{.id = id, .address = address, .avoids_leader = false},
        StreamConnectionOptions{.type = is_removed ? StreamFrameType::kReportRemoval : StreamFrameType::kQueryRemoval,
                                .idle_timeout_ns = config.recovery_timeout_ns / kRequestTimeoutDivisor});
  }
}

void RemovalMonitor::read_response(const StreamRound& round, Exchange& exchange) {
  try {
    const std::optional<StreamFrame> frame = exchange.connection->read_frame(0);
    if (!frame) return;
    const bool has_own_id =
        frame->payload.empty() || std::ranges::equal(frame->payload, view_bytes(std::uint64_t{replica_.id}));
    if (frame->get_type() == StreamFrameType::kRemoval && has_own_id) {
      handle_report(round, exchange.connection->get_connection_info());
    }
  } catch (const StreamFailure& failure) {
    if (failure.get_reason() == DisconnectReason::kRejected) {
      exchange.request_time_ns = round.now_ns + (replica_.config.recovery_timeout_ns / kRejectionIntervalDivisor);
    }
  }
  exchange.connection.reset();
}

bool RemovalMonitor::try_answer_request(const StreamRound& round, Consumer& consumer) {
  const auto type = static_cast<StreamFrameType>(consumer.get_request().frame.type);
  if (type != StreamFrameType::kQueryRemoval && type != StreamFrameType::kReportRemoval) return false;
  const ReplicaId sender_id = consumer.get_node_id();
  if (!consumer.is_node() || consumer.get_connection_info().has_observer_certificate || is_observer(sender_id) ||
      is_observer(replica_.id)) {
    consumer.finish_with_error(round, DisconnectReason::kInvalidRequest);
    return true;
  }
  if (type == StreamFrameType::kReportRemoval && !round.is_partitioned)
    handle_report(round, consumer.get_connection_info());
  const bool is_removed = replica_.published.memberships.load().committed.has_removed(sender_id);
  const RemovalFrame response{is_removed
                                  ? round.make_header(StreamFrameType::kRemoval, sizeof(RemovalFrame::removed_id), true)
                                  : round.make_header(StreamFrameType::kHeartbeat, 0, true),
                              sender_id};
  consumer.send_frame(round, view_bytes(response).first(response.header.frame.size_bytes));
  consumer.finish_stream();
  return true;
}

bool RemovalMonitor::is_observer(ReplicaId id) const {
  return std::ranges::any_of(replica_.config.nodes,
                             [id](const NodeConfig& node) { return node.id == id && node.is_observer; });
}

// An unverified replica may follow a leader of removed replicas that has yet to commit anything.
bool RemovalMonitor::has_working_leader(const StreamRound& round) const {
  return replica_.published.recovery_state == RecoveryState::kVerified && round.notice.leader_id != 0 &&
         (!round.is_leader || round.notice.is_serving != 0);
}

void RemovalMonitor::handle_report(const StreamRound& round, const ConnectionInfo& source) {
  if (source.has_observer_certificate || source.has_learner_certificate) return;
  const ReplicaId source_id = source.remote_id;
  // The key of a removed replica has no authority.
  if (replica_.published.memberships.load().committed.has_removed(source_id)) return;
  // Any other sender may have become a voter after the end of this log. But the key of one learner or spare must not
  // stop a working cluster, whereas the members all report to removed replicas that have elected a leader.
  if (!round.notice.membership.has_voter(source_id) && has_working_leader(round)) {
    if (unconfirmed_source_id_ == 0) unconfirmed_source_id_ = source_id;
    if (unconfirmed_source_id_ == source_id) return;
  }
  record_removal(source_id);
}

void RemovalMonitor::record_removal(ReplicaId source_id) const {
  if (replica_.tasks.latches.is_removed.exchange(true)) return;
  log_message(LogLevel::kWarning, "replica {} leaves the cluster: its removal is committed in the log of replica {}",
              replica_.id, source_id);
}

}  // namespace flatlog
