#include "cli/member_commands.h"

#include "cli/admin_session.h"
#include "operations/maintenance.h"

namespace flatlog {
namespace {

void transfer_leadership(AdminSession& session, ReplicaId target_id) {
  const ReplicaId leader_id = session.get_operator().transfer_leadership(target_id);
  session.print_result({{"leader_id", leader_id}}, fmt::format("Replica {} is the leader.", leader_id));
}

void print_change(AdminSession& session, ReplicaId id, Index index, std::string_view outcome) {
  session.print_result({{"replica", id}, {"index", index}}, fmt::format("Replica {} is {}.", id, outcome));
}

void change_membership(AdminSession& session, RequestType type, const MemberRequest& request,
                       std::string_view outcome) {
  print_change(session, request.id, session.send_to_leader(type, request).index, outcome);
}

void add_learner(AdminSession& session, ReplicaId id) {
  const NodeConfig& node = session.get_config().get_node(id);
  if (node.is_observer || node.is_founding_member) {
    throw_error(
        "node {} is an observer or a founding member; a new member needs a [[replica]] table with a new id and "
        "founding_member = false",
        id);
  }
  change_membership(session, RequestType::kAddLearner, {id, node.address}, "a learner; promote it once it is verified");
}

void promote_learner(AdminSession& session, ReplicaId id) {
  // The voters that commit the probe are, with the learner, a majority of the new membership.
  session.get_operator().probe_disks([id](const ClusterView& /*view*/, ReplicaId each) { return each == id; });
  change_membership(session, RequestType::kPromoteLearner, {id}, "a voter");
}

void remove_member(AdminSession& session, ReplicaId id) {
  const auto is_observer = [id](const NodeConfig& node) { return node.id == id && node.is_observer; };
  const auto lists_member = [id](const NodeStatus& node) { return node.status.membership.find_member(id) != nullptr; };
  if (std::ranges::any_of(session.get_config().nodes, is_observer) &&
      std::ranges::none_of(session.poll_statuses(session.get_timeout_ns(), find_serving_leader), lists_member)) {
    throw_error("node {} is an observer, not a member; to remove it, stop it and delete its [[observer]] table", id);
  }
  print_change(session, id, flatlog::remove_member(session.get_operator(), id),
               "removed; stop it and delete its data directory");
}

void freeze_membership(AdminSession& session) {
  const Index index = session.send_to_leader(RequestType::kFixMembership, MemberRequest()).index;
  session.print_result({{"index", index}}, "The membership is fixed. The cluster recovers from a reboot by itself.");
}

}  // namespace

void add_member_subcommands(CLI::App& admin) {
  const auto add_subcommand = [&](const std::string& name, const std::string& description,
                                  void (*run_subcommand)(AdminSession&, ReplicaId)) {
    auto id = std::make_shared<ReplicaId>();
    CLI::App* command =
        add_admin_subcommand(admin, name, description, [=](AdminSession& session) { run_subcommand(session, *id); });
    return add_replica_option(*command, *id, "The replica");
  };
  add_subcommand("transfer-leadership", "Hand leadership to --replica, or to the best follower", transfer_leadership);
  add_subcommand("add-learner", "Add a configured replica as a non-voting member", add_learner)->required();
  add_subcommand("promote", "Make a verified learner a voter", promote_learner)->required();
  add_subcommand("remove", "Remove a voter or learner", remove_member)->required();
  add_admin_subcommand(
      admin, "fix-membership",
      "Forbid all membership changes for good, so that one or two voters recover from a reboot by themselves",
      freeze_membership);
}

}  // namespace flatlog
