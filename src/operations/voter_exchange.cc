#include "operations/voter_exchange.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/logging.h"

namespace flatlog {
namespace {

using ReplicaIds = std::vector<ReplicaId>;

constexpr std::size_t count_tolerated_failures(std::size_t voter_count) { return (voter_count - 1) / 2; }

// Returns whether going from the voters of `membership` to `final_count` tolerates fewer failures than the command
// found.
bool lowers_fault_tolerance(const Membership& membership, std::size_t final_count, bool has_started_with_two_voters) {
  const std::size_t voter_count =
      has_started_with_two_voters && membership.count_voters() == 3 ? 2 : membership.count_voters();
  return count_tolerated_failures(final_count) < count_tolerated_failures(voter_count);
}

// Another command may have given the id of `member` to another host.
void check_logged_address(const Membership& membership, const Member& member) {
  const Member* logged = membership.find_member(member.id);
  if (logged == nullptr || logged->address == member.address) return;
  throw_error("replica {} was added with host {} and port {}, not {} and {}; give the new replica an unused id",
              member.id, logged->address.get_host(), logged->address.port, member.address.get_host(),
              member.address.port);
}

// Promotes `new_members`, which are ordered by id, and removes `old_ids`, in turns.
class VoterExchange {
 public:
  VoterExchange(ClusterOperator& cluster, std::vector<Member> new_members, ReplicaIds old_ids)
      : cluster_(cluster), new_members_(std::move(new_members)), old_ids_(std::move(old_ids)) {
    for (const Member& member : new_members_) new_ids_.push_back(member.id);
  }

  void run_exchange() {
    cluster_.probe_disks([this](const ClusterView& view, ReplicaId id) {
      return view.get_membership().has_voter(id) || std::ranges::count(new_ids_, id) > 0;
    });
    cluster_.run_steps([this](const ClusterView& view) { return run_step(view); });
  }

 private:
  bool run_step(const ClusterView& first_view) {
    const Membership& membership = first_view.get_membership();
    for (const Member& member : new_members_) check_logged_address(membership, member);
    const auto absent = std::ranges::find_if(
        new_members_, [&](const Member& member) { return membership.find_member(member.id) == nullptr; });
    // The learners catch up in parallel.
    if (absent != new_members_.end() && membership.member_count < kMaxMembers) {
      if (!add_learner(cluster_, first_view, *absent))
        throw RefusalError(Status::kInvalidRequest, Reason::kReplicaIdUsed);
      return false;
    }
    // No voter is removed for a replica that does not work.
    const ClusterView view = cluster_.wait_for_view([this](const ClusterView& each) { return find_obstacle(each); });
    if (view.get_membership() != membership) return false;
    const ReplicaIds unpromoted_ids = select_ids(new_ids_, [&](ReplicaId id) { return !membership.has_voter(id); });
    const ReplicaIds remaining_ids =
        select_ids(old_ids_, [&](ReplicaId id) { return membership.find_member(id) != nullptr; });
    if (unpromoted_ids.empty() && remaining_ids.empty()) {
      // The leader's membership may be uncommitted, and a repeated request commits an entry after it.
      cluster_.send_to_leader(RequestType::kPromoteLearner, MemberRequest{new_ids_.back()});
      return true;
    }
    if (!unpromoted_ids.empty() && membership.find_member(unpromoted_ids.front()) == nullptr &&
        remaining_ids.size() < unpromoted_ids.size() && membership.member_count > membership.count_voters()) {
      throw_error("a cluster has at most {} members; first remove a learner that is not needed", kMaxMembers);
    }
    const ReplicaId removed_id = select_removal(view, unpromoted_ids, remaining_ids);
    if (removed_id == 0) {
      change_member(RequestType::kPromoteLearner, {unpromoted_ids.front()}, "a voter");
    } else if (const ReplicaId successor_id = select_successor(view, removed_id, unpromoted_ids.size())) {
      transfer_before_removal(view, successor_id, removed_id);
    } else {
      change_member(RequestType::kRemoveMember, {removed_id}, "removed");
    }
    return false;
  }

  // Leadership returns to a higher priority, perhaps before the next step, so that case waits for no lasting transfer.
  void transfer_before_removal(const ClusterView& view, ReplicaId successor_id, ReplicaId removed_id) {
    const Placements& placements = view.get_leader_details().placements;
    const bool is_temporary = find_placement(placements, view.get_leader().id).leader_priority >
                              find_placement(placements, successor_id).leader_priority;
    if (!is_temporary)
      return log_message(LogLevel::kInfo, "replica {} leads", cluster_.transfer_leadership(successor_id));
    cluster_.send_to_leader(RequestType::kTransferLeadership, MemberRequest{successor_id});
    change_member(RequestType::kRemoveMember, {removed_id}, "removed");
  }

  [[nodiscard]] std::string find_obstacle(const ClusterView& view) const {
    for (const ReplicaId id : new_ids_) {
      if (view.get_membership().find_member(id) == nullptr || view.is_working(id)) continue;
      return fmt::format("{}; the new replica must be running, verified and current", view.describe_problem(id, 0));
    }
    return {};
  }

  // Returns 0 if a promotion is next. Beside a failed voter, a promotion would raise the quorum and add no tolerance.
  static ReplicaId select_removal(const ClusterView& view, const ReplicaIds& unpromoted_ids,
                                  const ReplicaIds& remaining_ids) {
    if (remaining_ids.empty()) return 0;
    const ReplicaId id = *std::ranges::min_element(remaining_ids, {}, [&](ReplicaId each) {
      return std::pair(view.is_working(each), each == view.get_leader().id);
    });
    const Membership& membership = view.get_membership();
    // One voter above an even count tolerates one more failure, and a repeated command would refuse to give that up.
    const bool has_spare_voter = membership.count_voters() % 2 == 0 && membership.count_voters() > 2;
    const bool is_turn = remaining_ids.size() > unpromoted_ids.size() ||
                         (remaining_ids.size() == unpromoted_ids.size() && (has_spare_voter || !view.is_working(id)));
    const bool can_promote = !unpromoted_ids.empty() && membership.count_voters() < kMaxVoters &&
                             membership.find_member(unpromoted_ids.front()) != nullptr;
    return is_turn || !can_promote ? id : 0;
  }

  // Returns 0 if the leader can stay. It hands over before its removal, or when the new voters are half of all.
  [[nodiscard]] ReplicaId select_successor(const ClusterView& view, ReplicaId removed_id,
                                           std::size_t unpromoted_count) const {
    const ReplicaId leader_id = view.get_leader().id;
    const bool is_past_midpoint = 2 * (new_ids_.size() - unpromoted_count) >= view.get_membership().count_voters();
    if (leader_id != removed_id && (!is_past_midpoint || std::ranges::count(old_ids_, leader_id) == 0)) return 0;
    return view.select_successor(
        select_ids(view.list_voters(), [&](ReplicaId id) { return std::ranges::count(old_ids_, id) == 0; }));
  }

  void change_member(RequestType type, const MemberRequest& request, const char* outcome) {
    cluster_.send_to_leader(type, request);
    log_message(LogLevel::kInfo, "replica {} is {}", request.id, outcome);
  }

  static ReplicaIds select_ids(ReplicaIds ids, const std::function<bool(ReplicaId)>& is_selected) {
    std::erase_if(ids, std::not_fn(is_selected));
    return ids;
  }

  ClusterOperator& cluster_;
  std::vector<Member> new_members_;
  ReplicaIds new_ids_;
  ReplicaIds old_ids_;
};

// A member's own file decides its site, and the leader reports that.
std::string get_site(const ClusterView& view, const Config& config, ReplicaId id) {
  const Placement placement = find_placement(view.get_leader_details().placements, id);
  return std::string(placement.get_site().empty() ? config.get_placement(id).get_site() : placement.get_site());
}

void check_membership_can_change(const Membership& membership) {
  if (membership.is_fixed()) throw RefusalError(Status::kInvalidRequest, Reason::kMemberCountOutOfRange);
}

std::vector<Member> list_target_replicas(const ClusterView& view, const Config& config, const std::string& site) {
  const Membership& membership = view.get_membership();
  std::vector<Member> members(membership.get_members().begin(), membership.get_members().end());
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_observer && node.id > membership.highest_used_id)
      members.push_back({.id = node.id, .address = node.address});
  }
  std::erase_if(members, [&](const Member& member) { return get_site(view, config, member.id) != site; });
  std::ranges::sort(members, {}, &Member::id);
  if (!members.empty()) return members;
  throw_error(
      "site {} has no replica that can be a member; add [[replica]] tables with that site, founding_member = false and "
      "ids above {}",
      site, membership.highest_used_id);
}

}  // namespace

Member select_replacement(const ClusterView& view, const Config& config, const Address& address) {
  const Membership& membership = view.get_membership();
  check_membership_can_change(membership);
  for (const Member& member : membership.get_members()) {
    if (config.get_address(member) == address) return member;
  }
  ReplicaId highest_id = membership.highest_used_id;
  for (const NodeConfig& node : config.nodes) {
    highest_id = std::max(highest_id, node.id);
    if (node.address != address || (!node.is_observer && membership.has_removed(node.id))) continue;
    if (node.is_observer) throw_error("observer {} has that address; select another --port", node.id);
    return {.id = node.id, .address = address};
  }
  return {.id = highest_id + 1, .address = address};
}

bool add_learner(ClusterOperator& cluster, const ClusterView& view, const Member& learner) {
  try {
    cluster.send_to_leader(RequestType::kAddLearner, MemberRequest{learner.id, learner.address});
  } catch (const RefusalError& error) {
    if (error.get_reason() != Reason::kReplicaIdUsed) throw;
    return false;
  }
  log_message(LogLevel::kInfo, "replica {} is a learner", learner.id);
  for (const NodeConfig& node : cluster.get_config().nodes) {
    if (node.is_observer || node.id <= view.get_membership().highest_used_id || node.id >= learner.id) continue;
    log_message(LogLevel::kWarning, "spare replica {} can no longer join; give it an id above {}", node.id, learner.id);
  }
  return true;
}

void check_replacement(const ClusterView& view, ReplicaId old_id, const Member& replacement,
                       bool has_started_with_two_voters) {
  const Membership& membership = view.get_membership();
  check_membership_can_change(membership);
  if (replacement.id == old_id) {
    throw_error(
        "replica {} has that address itself; select another, or see \"Lost disk\" in docs/operations/runbook.md",
        old_id);
  }
  if (membership.has_removed(replacement.id)) throw RefusalError(Status::kInvalidRequest, Reason::kReplicaIdUsed);
  const bool is_resumed = membership.has_removed(old_id) && membership.find_member(replacement.id) != nullptr;
  if (!membership.has_voter(old_id) && !is_resumed)
    throw_error("replica {} is not a voter; see `flatlog status`", old_id);
  // A call that was interrupted after the promotion looks like one that names an unrelated voter by mistake.
  const std::size_t voter_count = membership.count_voters();
  if (membership.has_voter(old_id) && membership.has_voter(replacement.id) &&
      lowers_fault_tolerance(membership, voter_count - 1, has_started_with_two_voters)) {
    throw_error("replica {} is a voter already. If {} voters are intended, run `flatlog admin remove --replica {}`",
                replacement.id, voter_count - 1, old_id);
  }
}

void replace_voter(ClusterOperator& cluster, ReplicaId old_id, const Member& replacement,
                   bool has_started_with_two_voters) {
  check_replacement(cluster.wait_for_view(), old_id, replacement, has_started_with_two_voters);
  VoterExchange(cluster, {replacement}, {old_id}).run_exchange();
}

ClusterView switch_site(ClusterOperator& cluster, const SiteSwitch& options) {
  if (options.target_site.empty() || options.target_site == options.source_site)
    throw_error("--to must name a site, and differ from --from");
  const ClusterView view = cluster.wait_for_view();
  const Membership& membership = view.get_membership();
  check_membership_can_change(membership);
  const std::vector<Member> new_members = list_target_replicas(view, cluster.get_config(), options.target_site);
  ReplicaIds old_ids;
  std::size_t final_count = new_members.size();
  for (const ReplicaId id : view.list_voters()) {
    const std::string site = get_site(view, cluster.get_config(), id);
    if (site == options.target_site) continue;
    if (options.source_site.empty() || site == options.source_site) {
      old_ids.push_back(id);
    } else {
      ++final_count;
    }
  }
  if (!options.source_site.empty() && old_ids.empty() &&
      std::ranges::count(cluster.get_config().nodes, options.source_site, &NodeConfig::site) == 0) {
    throw_error("no replica has the site {}; see `flatlog status`", options.source_site);
  }
  if (final_count > kMaxVoters)
    throw_error("that would make {} voters, above the limit of {}; omit some tables", final_count, kMaxVoters);
  if (lowers_fault_tolerance(membership, final_count, options.has_started_with_two_voters) &&
      !options.allows_lower_fault_tolerance) {
    throw_error("that would leave {} of now {} voters; add replicas to site {}, or pass --allow-fewer-voters",
                final_count, membership.count_voters(), options.target_site);
  }
  // A switch that stops halfway has a quorum that spans both sites.
  cluster.wait_for_view([&](const ClusterView& current) {
    const auto absent = std::ranges::find_if(new_members, [&](const Member& member) {
      return membership.find_member(member.id) == nullptr && current.find_node(member.id) == nullptr;
    });
    if (absent == new_members.end()) return std::string();
    return fmt::format("replica {} of site {} does not answer, and must be started", absent->id, options.target_site);
  });
  VoterExchange(cluster, new_members, old_ids).run_exchange();
  return cluster.wait_for_view();
}

}  // namespace flatlog
