#include "simulation/scenarios/scenario.h"

namespace flatlog {

void Scenario::start_cluster(const ClusterOptions& options) {
  cluster_.reset();
  drop_rule_ = nullptr;
  cluster_ = std::make_unique<SimulatedCluster>(options);
  get_network().set_frame_filter(std::bind_front(&Scenario::filter_frame, this));
  client_ = &cluster_->add_client();
  elect_leader(1);
  converge_cluster();
}

bool Scenario::filter_frame(HostId source, HostId destination, Bytes bytes) {
  const PeerMessageType type{load_struct<FrameHeader>(bytes).type};
  if (candidate_id_ != 0 && source != candidate_id_ && type == PeerMessageType::kPreVoteRequest) return false;
  if (!drop_rule_) return true;
  const PeerFrame frame{source, destination, type, {bytes.begin(), bytes.end()}};
  if (!drop_rule_(frame)) return true;
  dropped_frames_.push_back(frame);
  return false;
}

void Scenario::wait_until(std::string_view goal, const std::function<bool()>& condition) {
  if (!cluster_->wait_until(condition)) {
    throw Violation(fmt::format("timeout: expected that {}{}", goal, cluster_->describe_nodes()));
  }
}

ReplicaId Scenario::wait_for_leader(ReplicaId excluded_id) {
  wait_until("a new leader serves",
             [&] { return cluster_->find_leader() != 0 && cluster_->find_leader() != excluded_id; });
  return cluster_->find_leader();
}

void Scenario::elect_leader(ReplicaId id) {
  const std::size_t leader_count = get_history().get_leader_count();
  candidate_id_ = id;
  const bool is_elected = cluster_->get_scheduler().wait_until(
      [&] { return get_history().get_leader_count() > leader_count && get_node(id).is_leader(); }, 10 * kSecond);
  candidate_id_ = 0;
  if (!is_elected) throw Violation(fmt::format("timeout: replica {} is not elected{}", id, cluster_->describe_nodes()));
}

Status Scenario::wait_for_outcome(CommandId id) {
  wait_until("the command has an outcome", [&] { return get_history().get_outcome(id).has_value(); });
  return get_history().get_outcome(id).value_or(Status::kOutcomeUnknown);
}

void Scenario::commit_commands(std::size_t count, std::size_t size_bytes) {
  for (std::size_t index = 0; index < count; ++index) {
    const Status status = wait_for_outcome(client_->submit_command(size_bytes));
    require_property(status == Status::kOk, "command {} of {} ended with {}", index, count, get_name(status));
  }
}

void Scenario::converge_cluster() {
  commit_commands(1);
  const Index index = get_history().get_applied_commands().back().index;
  Index record_index = 0;
  wait_until("the log records the command's result", [&] {
    const ReplicaId leader_id = cluster_->find_leader();
    if (leader_id == 0) return false;
    record_index = get_status(leader_id).applied_index;
    return get_node(leader_id).get_details().confirmed_result_index > index;
  });
  wait_until("all nodes converge", [&] { return cluster_->is_converged(record_index); });
}

void Scenario::expect_no_service() {
  advance_time(3 * cluster_->get_config().election_timeout_ns);
  EXPECT_FALSE(cluster_->wait_until([&] { return cluster_->find_leader() != 0; }, 3 * kSecond))
      << cluster_->describe_nodes();
}

void Scenario::crash_nodes(const ReplicaIds& ids) {
  for (const ReplicaId id : ids) get_node(id).crash_process();
}

void Scenario::power_off_nodes(const ReplicaIds& ids) {
  for (const ReplicaId id : ids) get_node(id).lose_power();
}

void Scenario::start_nodes(const ReplicaIds& ids) {
  for (const ReplicaId id : ids) get_node(id).start_process();
}

void Scenario::reboot_with_disk(ReplicaId id, const DiskImage& image) {
  get_node(id).lose_power();
  get_node(id).replace_disk(image);
  get_node(id).start_process();
}

void Scenario::stall_disks(const ReplicaIds& ids, Nanoseconds duration_ns) {
  for (const ReplicaId id : ids) get_node(id).stall_disk(duration_ns);
}

void Scenario::set_partition(const ReplicaIds& ids) {
  get_network().unblock_all_links();
  cluster_->partition_nodes(ids);
}

void Scenario::deliver_frames(const std::vector<PeerFrame>& frames) {
  for (const PeerFrame& frame : frames) get_network().inject_frame(frame.source, frame.destination, frame.bytes);
}

void Scenario::heal_network() {
  get_network().unblock_all_links();
  drop_rule_ = nullptr;
}

NodeReply Scenario::send_request(ReplicaId id, RequestType type, Bytes payload, Nanoseconds timeout_ns) {
  return cluster_->create_admin_client().send_to_node(id, type, payload, timeout_ns);
}

NodeReply Scenario::send_member_request(ReplicaId id, RequestType type, ReplicaId member_id, Nanoseconds timeout_ns) {
  const MemberRequest request{member_id, cluster_->get_config().get_node(member_id).address};
  return send_request(id, type, view_bytes(request), timeout_ns);
}

void Scenario::allow_bare_majority(const ReplicaIds& ids) {
  for (const ReplicaId id : ids) {
    const BareMajorityRequest request{.duration_ns = 2 * kSecond};
    require_property(send_request(id, RequestType::kAllowBareMajority, view_bytes(request)).is_ok(),
                     "replica {} did not accept the bare-majority command", id);
  }
}

}  // namespace flatlog
