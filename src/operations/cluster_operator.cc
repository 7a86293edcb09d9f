#include "operations/cluster_operator.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kCertificateReloadTimeoutNs = 2 * kSecond;
// Each attempt that fails stops admission for at least one election timeout.
constexpr int kMaxTransferAttemptCount = 5;
// How long a round of statuses waits for a silent node. A round that ends in an obstacle doubles it, up to the second.
constexpr Nanoseconds kMinStragglerTimeoutNs = 250 * kMillisecond;
constexpr Nanoseconds kMaxRoundTimeoutNs = 2 * kSecond;
constexpr Nanoseconds kReportIntervalNs = 5 * kSecond;
constexpr Nanoseconds kPollIntervalNs = 20 * kMillisecond;

}  // namespace

Nanoseconds ClusterOperator::get_remaining_ns() const {
  return std::max(deadline_ns_ - clock_.get_monotonic_ns(), std::min(timeout_ns_, kMaxRoundTimeoutNs));
}

LeaderReply ClusterOperator::send_payload(RequestType type, Bytes payload) {
  const Nanoseconds timeout_ns = get_remaining_ns();
  // After an election or a member's restart, the leader must first measure that member's apply delay.
  // Half of the timeout remains for the last attempt.
  Nanoseconds max_elapsed_ns = std::min(config_.disk_stall_timeout_ns, timeout_ns / 2);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  for (Nanoseconds elapsed_ns = 0;;) {
    const LeaderReply reply = client_.send_to_leader(type, payload, timeout_ns - elapsed_ns);
    if (reply.status == Status::kOk) {
      last_index_ = std::max(last_index_, reply.index);
      return reply;
    }
    const bool is_learner_refused = reply.reason == Reason::kLearnerCertificate;
    if (reply.reason != Reason::kReplicaNotCaughtUp && !is_learner_refused)
      throw RefusalError(reply.status, reply.reason);
    // A node that has just been given a new certificate has to load it and reconnect.
    if (is_learner_refused) max_elapsed_ns = std::min(kCertificateReloadTimeoutNs, timeout_ns / 2);
    clock_.sleep_for(config_.heartbeat_interval_ns);
    elapsed_ns = clock_.get_monotonic_ns() - start_ns;
    if (elapsed_ns > max_elapsed_ns) throw RefusalError(reply.status, reply.reason);
  }
}

ReplicaId ClusterOperator::transfer_leadership(ReplicaId target_id) {
  const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + get_remaining_ns();
  const ReplicaId previous_id = send_to_leader(RequestType::kTransferLeadership, MemberRequest{target_id}).leader_id;
  const auto has_new_leader = [&](const NodeStatuses& nodes) {
    const ReplicaId id = find_serving_leader(nodes);
    return target_id != 0 ? id == target_id : id != 0 && id != previous_id;
  };
  const Nanoseconds attempt_ns = 3 * config_.election_timeout_ns;
  ReplicaId last_leader_id = previous_id;
  for (int attempt_count = 1;;) {
    const Nanoseconds start_ns = clock_.get_monotonic_ns();
    // While no answering node serves, the new leader may be one whose answer takes longer.
    const auto is_finished = [&](const NodeStatuses& nodes) {
      return has_new_leader(nodes) ||
             (find_serving_leader(nodes) != 0 && clock_.get_monotonic_ns() - start_ns >= attempt_ns);
    };
    const NodeStatuses nodes = client_.wait_for_statuses(deadline_ns - start_ns, attempt_ns / 4, is_finished);
    const ReplicaId leader_id = find_serving_leader(nodes);
    if (has_new_leader(nodes)) return leader_id;
    if (clock_.get_monotonic_ns() >= deadline_ns) throw_timeout("the new leader");
    // The transfer was abandoned, or another replica won. A new leader gets one interval to hear the target.
    if (std::exchange(last_leader_id, leader_id) != leader_id) continue;
    if (attempt_count++ == kMaxTransferAttemptCount) {
      throw_error(
          "replica {} leads after {} attempts to transfer leadership; check the target's disk and links in `flatlog "
          "status`",
          leader_id, kMaxTransferAttemptCount);
    }
    send_to_leader(RequestType::kTransferLeadership, MemberRequest{target_id});
  }
}

ClusterView ClusterOperator::wait_for_view(const WaitCondition& find_obstacle) {
  return poll_views(find_obstacle, kMinStragglerTimeoutNs);
}

ClusterView ClusterOperator::wait_for_complete_view(const WaitCondition& find_obstacle) {
  return poll_views(find_obstacle, kMaxRoundTimeoutNs);
}

ClusterView ClusterOperator::poll_views(const WaitCondition& find_obstacle, Nanoseconds straggler_ns) {
  for (Nanoseconds report_time_ns = clock_.get_monotonic_ns() + kReportIntervalNs;; clock_.sleep_for(kPollIntervalNs)) {
    NodeStatuses nodes = client_.get_statuses(kMaxRoundTimeoutNs, straggler_ns);
    straggler_ns = std::min(2 * straggler_ns, kMaxRoundTimeoutNs);
    const auto is_rejected = [](const NodeStatus& node) { return node.reachability == Reachability::kRejected; };
    if (std::ranges::none_of(nodes, has_answered) && std::ranges::any_of(nodes, is_rejected))
      throw_error("the nodes reject this command: {}", std::ranges::find_if(nodes, is_rejected)->error);
    client_.fetch_details(nodes, kMaxRoundTimeoutNs);
    ClusterView view(config_, std::move(nodes));
    std::string obstacle = "no leader serves";
    if (view.get_serving_leader_id() != 0 && view.get_leader_node().details &&
        view.get_leader().applied_index >= last_index_) {
      obstacle = find_obstacle ? find_obstacle(view) : "";
      if (obstacle.empty()) return view;
    }
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    if (now_ns >= report_time_ns) {
      log_message(LogLevel::kInfo, "waiting: {}", obstacle);
      report_time_ns = now_ns + kReportIntervalNs;
    }
    if (now_ns < deadline_ns_) continue;
    throw_error("timeout after {} ms: {}. See `flatlog status`, and run this command again to continue",
                timeout_ns_ / kMillisecond, obstacle);
  }
}

Index ClusterOperator::probe_disks(const std::function<bool(const ClusterView&, ReplicaId)>& is_selected,
                                   const std::function<std::size_t(const Membership&)>& get_required_count) {
  const Nanoseconds timeout_ns = std::min(kMaxRoundTimeoutNs, timeout_ns_ / 4);
  const NodeStatuses nodes = client_.wait_for_statuses(timeout_ns, kMinStragglerTimeoutNs, find_serving_leader);
  // The promotion of a voter is a no-op.
  const MemberRequest request{find_serving_leader(nodes)};
  if (request.id == 0) return 0;
  const LeaderReply reply = client_.send_to_leader(RequestType::kPromoteLearner, view_bytes(request), timeout_ns);
  if (reply.status != Status::kOk) return 0;
  wait_for_view([&](const ClusterView& view) {
    std::string obstacle;
    std::size_t stored_count = 0;
    for (const PeerStatus& peer : view.get_leader().peers) {
      if (!is_working_member(peer) || !is_selected(view, peer.id)) continue;
      if (peer.match_index >= reply.index) {
        ++stored_count;
      } else if (obstacle.empty()) {
        obstacle = fmt::format("replica {} has not stored index {}", peer.id, reply.index);
      }
    }
    return get_required_count && stored_count >= get_required_count(view.get_membership()) ? "" : obstacle;
  });
  return reply.index;
}

void ClusterOperator::run_steps(const std::function<bool(const ClusterView&)>& run_step) {
  for (;;) {
    try {
      if (run_step(wait_for_view())) return;
    } catch (const RefusalError& error) {
      if (error.get_reason() != Reason::kReplicaNotCaughtUp || clock_.get_monotonic_ns() >= deadline_ns_) throw;
    }
    if (clock_.get_monotonic_ns() >= deadline_ns_) throw_timeout("the remaining steps");
  }
}

void ClusterOperator::throw_timeout(std::string_view event) const {
  throw_error("timeout after {} ms while waiting for {}; see `flatlog status`, or raise --timeout-ms",
              timeout_ns_ / kMillisecond, event);
}

}  // namespace flatlog
