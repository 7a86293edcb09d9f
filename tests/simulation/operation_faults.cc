// The guarded operations of src/operations as faults, and the checks of what they promise.
#include <fmt/ranges.h>

#include <algorithm>

#include "operations/maintenance.h"
#include "operations/revocation.h"
#include "operations/voter_exchange.h"
#include "simulation/fault_injector.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kOperationTimeoutNs = 2 * kSecond;
constexpr CertificateStamp kAdminCertificate{1, 100};
constexpr std::uint64_t kFirstRevokedNameHash = 1000;
constexpr HostId kRevokedClientHostId = 400;

}  // namespace

void FaultInjector::enable_operations() {
  if (fault_set_ != FaultSet::kWithOperations) return;
  std::erase_if(faults_, [](const Fault& fault) { return fault.inject == &FaultInjector::change_membership; });
  const std::size_t other_count = faults_.size();
  while (faults_.size() == other_count) {
    for (const Fault& fault :
         {Fault{"drain", &FaultInjector::drain_node}, Fault{"revocation", &FaultInjector::revoke_certificate},
          Fault{"replacement", &FaultInjector::replace_voter}, Fault{"site switch", &FaultInjector::switch_site}}) {
      if (draw_chance(0.6)) faults_.insert(faults_.end(), draw_uniform(get_random(), 2U, 12U), fault);
    }
  }
}

bool FaultInjector::try_operation(std::string_view name, const Operation& operation) {
  AdminClient client = cluster_.create_admin_client();
  ClusterOperator cluster(cluster_.get_config(), client, cluster_.get_admin_clock(), kOperationTimeoutNs);
  try {
    operation(cluster);
  } catch (const Error& error) {
    log_message(LogLevel::kInfo, "{} fails: {}", name, error.what());
    return false;
  }
  log_message(LogLevel::kInfo, "{} succeeds", name);
  check_drain_leases();
  return true;
}

void FaultInjector::check_drain_leases() {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0) return;
  const Membership membership = cluster_.get_node(leader_id).get_status().membership;
  const StatusDetails details = cluster_.get_node(leader_id).get_details();
  const std::size_t undrained_count = std::ranges::count_if(membership.get_members(), [&](const Member& member) {
    return member.is_voter != 0 && !is_drained(details.drain_leases, member.id, details.log_time_ns);
  });
  require_property(undrained_count >= membership.get_quorum_size(), "drained majority: {} of {} voters are not drained",
                   undrained_count, membership.count_voters());
}

// Several operators drain at once. The leases are short, so they expire after the faults.
void FaultInjector::drain_node(SimulatedNode& node) {
  const Nanoseconds duration_ns =
      draw_chance(0.2) ? 0 : draw_uniform<Nanoseconds>(get_random(), 1, 3000) * kMillisecond;
  start_admin_fiber([this, id = node.get_id(), duration_ns](AdminClient& /*admin*/) {
    const bool is_done = try_operation("drain", [&](ClusterOperator& cluster) {
      duration_ns == 0 ? undrain_replica(cluster, id) : static_cast<void>(drain_replica(cluster, id, duration_ns));
    });
    if (is_done && duration_ns != 0 && draw_chance(0.5)) cluster_.get_node(id).request_shutdown();
  });
}

void FaultInjector::revoke_certificate(SimulatedNode& /*node*/) {
  const CertificateStamp revocation{kFirstRevokedNameHash + draw_uniform(get_random(), 0U, 3U),
                                    draw_uniform(get_random(), 1, 1000)};
  start_admin_fiber([this, revocation](AdminClient& /*admin*/) {
    const auto revoke = [&](ClusterOperator& cluster) { revoke_certificates(cluster, revocation, kAdminCertificate); };
    if (try_operation("revoke", revoke)) revocations_.push_back(revocation);
  });
}

void FaultInjector::replace_voter(SimulatedNode& node) {
  const ReplicaIds spare_ids = list_spare_ids();
  if (!exchange_ && certain_voter_ids_.contains(node.get_id()) && !spare_ids.empty()) {
    const Member member{spare_ids.front(), 0, cluster_.get_config().get_node(spare_ids.front()).address};
    std::set<ReplicaId> final_ids = certain_voter_ids_;
    final_ids.erase(node.get_id());
    final_ids.insert(member.id);
    plan_exchange(final_ids, [old_id = node.get_id(), member](ClusterOperator& cluster) {
      flatlog::replace_voter(cluster, old_id, member);
    });
  }
  restart_exchange();
}

void FaultInjector::switch_site(SimulatedNode& /*node*/) {
  ReplicaIds ids = list_spare_ids();
  if (!exchange_ && !ids.empty()) {
    const std::string site = cluster_.get_config().get_node(ids.front()).site;
    ids.insert(ids.end(), certain_voter_ids_.begin(), certain_voter_ids_.end());
    std::erase_if(ids, [&](ReplicaId id) { return cluster_.get_config().get_node(id).site != site; });
    if (ids.size() >= certain_voter_ids_.size() && ids.size() <= kMaxVoters)
      plan_exchange({ids.begin(), ids.end()},
                    [site](ClusterOperator& cluster) { flatlog::switch_site(cluster, {site}); });
  }
  restart_exchange();
}

ReplicaIds FaultInjector::list_spare_ids() {
  ReplicaIds ids;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const ReplicaId id = node.get_id();
    if (node.get_start_count() == 0 && !cluster_.get_config().get_node(id).is_observer) ids.push_back(id);
  }
  // An id below a used one can no longer join.
  std::erase_if(ids, [&](ReplicaId id) { return !certain_voter_ids_.empty() && id < *certain_voter_ids_.rbegin(); });
  return ids;
}

// An exchange may remove a voter that does not work before it promotes the next one, but never two.
void FaultInjector::plan_exchange(const std::set<ReplicaId>& final_ids, Operation operation) {
  forget_repaired_disks();
  const std::size_t min_voter_count = std::max<std::size_t>(certain_voter_ids_.size() - 1, 1);
  if (!tolerates_losses(data_losses_.size(), min_voter_count)) return;
  log_message(LogLevel::kInfo, "voters {} are to become {}", certain_voter_ids_, final_ids);
  for (const ReplicaId id : final_ids) {
    if (!certain_voter_ids_.contains(id)) cluster_.get_node(id).start_process();
  }
  for (const ReplicaId id : std::set(certain_voter_ids_)) {
    if (!final_ids.contains(id)) record_removal(cluster_.get_node(id));
  }
  exchange_ = {std::move(operation), final_ids, min_voter_count};
  update_history_limits();
}

// Kills the command if it is running.
void FaultInjector::restart_exchange() {
  if (!exchange_ || (exchange_fiber_ && !exchange_fiber_->is_finished() && draw_chance(0.7))) return;
  exchange_fiber_.emplace(cluster_.get_scheduler(), [this] { try_exchange(); });
}

bool FaultInjector::try_exchange() {
  if (!exchange_) return true;
  const VoterExchange exchange = *exchange_;
  if (!try_operation("voter exchange", exchange.operation)) return false;
  certain_voter_ids_ = exchange.final_ids;
  exchange_.reset();
  update_history_limits();
  return true;
}

void FaultInjector::finish_operations() {
  require_progress("the interrupted voter exchange completes", [this] { return try_exchange(); });
  const Index index = cluster_.get_history().get_commit_index();
  require_progress("every node has applied the operations", [&] { return cluster_.is_converged(index); });
  const Membership membership = cluster_.get_node(cluster_.find_leader()).get_status().membership;
  std::set<ReplicaId> member_ids;
  for (const Member& member : membership.get_members()) member_ids.insert(member.id);
  require_property(member_ids == certain_voter_ids_ && membership.count_voters() == member_ids.size(),
                   "wrong membership: {} with {} voters, expected the voters {}", member_ids, membership.count_voters(),
                   certain_voter_ids_);
  for (const ReplicaId id : member_ids) {
    for (const CertificateStamp& revocation : revocations_)
      require_progress("every voter rejects each revoked certificate", [&] { return is_rejected(revocation, id); });
  }
}

bool FaultInjector::is_rejected(const CertificateStamp& certificate, ReplicaId id) {
  SimulatedEndpoint endpoint(cluster_.get_network(), {.host_id = kRevokedClientHostId, .certificate = certificate});
  const std::unique_ptr<Dialer> dialer = endpoint.create_dialer();
  dialer->start_dial(cluster_.get_config().get_node(id).address, Channel::kClient, id);
  DialStatus status = DialStatus::kPending;
  cluster_.wait_until([&] { return (status = dialer->poll_dial().status) != DialStatus::kPending; });
  return status == DialStatus::kRejected;
}

}  // namespace flatlog
