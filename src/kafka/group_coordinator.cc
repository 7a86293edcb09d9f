#include "kafka/group_coordinator.h"

#include <algorithm>
#include <limits>
#include <ranges>

namespace flatlog::kafka {
namespace {

using enum ErrorCode;

// Returns the first of `protocols` that all members other than `ignored_id` support.
const std::string* find_common_protocol(const Group& group, const NamedBytes& protocols, std::string_view ignored_id) {
  for (const std::string& protocol : std::views::keys(protocols)) {
    const auto supports_protocol = [&](const auto& item) {
      return item.first == ignored_id || item.second.find_metadata(protocol) != nullptr;
    };
    if (std::ranges::all_of(group.members, supports_protocol)) return &protocol;
  }
  return nullptr;
}

Nanoseconds get_rebalance_timeout_ns(const Group& group) {
  Nanoseconds timeout_ns = 0;
  for (const GroupMember& member : std::views::values(group.members)) {
    timeout_ns = std::max(timeout_ns, member.request.rebalance_timeout_ns);
  }
  return std::max(timeout_ns, kMinSessionTimeoutNs);
}

}  // namespace

const std::string* GroupMember::find_metadata(std::string_view protocol) const {
  const auto item = std::ranges::find(request.protocols, protocol, &NamedBytes::value_type::first);
  return item == request.protocols.end() ? nullptr : &item->second;
}

ErrorCode GroupCoordinator::check_join(const MemberName& name, const JoinRequest& request) {
  constexpr std::size_t kMaxProtocolCount = 16;
  if (!is_valid_group_id(name.group_id)) return kInvalidGroupId;
  if (request.session_timeout_ns < kMinSessionTimeoutNs || request.session_timeout_ns > kMaxSessionTimeoutNs) {
    return kInvalidSessionTimeout;
  }
  std::size_t size_bytes = request.client_id.size() + request.protocol_type.size();
  for (const auto& [protocol, metadata] : request.protocols) size_bytes += protocol.size() + metadata.size();
  if (size_bytes > kMaxMemberBytes || request.protocols.size() > kMaxProtocolCount) return kInvalidRequest;
  if (request.protocol_type.empty() || request.protocols.empty()) return kInconsistentGroupProtocol;

  std::size_t member_count = 0;
  for (const Group& group : std::views::values(get_groups())) member_count += group.members.size();
  const Group* group = advance_group(name.group_id);
  if (!name.member_id.empty()) {
    if (group == nullptr || !group->members.contains(name.member_id)) return kUnknownMemberId;
  } else if (member_count >= kMaxMemberCount || (group != nullptr && group->members.size() >= kMaxGroupMemberCount)) {
    return kGroupMaxSizeReached;
  }
  const bool is_consistent =
      group == nullptr || (group->members.begin()->second.request.protocol_type == request.protocol_type &&
                           find_common_protocol(*group, request.protocols, name.member_id) != nullptr);
  return is_consistent ? kNone : kInconsistentGroupProtocol;
}

ErrorCode GroupCoordinator::start_join(MemberName& name, JoinRequest request) {
  if (const ErrorCode error = check_join(name, request); error != kNone) return error;
  // Random, so that a member of an earlier process or of another instance is unknown.
  if (name.member_id.empty()) {
    name.member_id = fmt::format("member-{:08x}{:08x}{:08x}{:08x}", random_(), random_(), random_(), random_());
  }
  Group& group = groups_[name.group_id];
  GroupMember& member = group.members[name.member_id];
  member.session_deadline_ns = now_ns_ + request.session_timeout_ns;
  member.request = std::move(request);
  start_rebalance(group);
  member.has_joined = true;
  member.join_result.reset();
  return kNone;
}

std::optional<JoinResult> GroupCoordinator::poll_join(const MemberName& name) {
  const Lookup lookup = find_member(name);
  return lookup.member == nullptr ? JoinResult{lookup.error} : lookup.member->join_result;
}

ErrorCode GroupCoordinator::start_sync(const MemberName& name, const NamedBytes& assignments) {
  const auto [error, group, member] = find_member(name);
  if (error != kNone || group->state != GroupState::kCompletingRebalance || name.member_id != group->leader_id) {
    return error;
  }
  if (std::ranges::any_of(assignments, [](const auto& item) { return item.second.size() > kMaxMemberBytes; })) {
    return kInvalidRequest;
  }
  for (const auto& [member_id, assignment] : assignments) {
    if (const auto item = group->members.find(member_id); item != group->members.end()) {
      item->second.assignment = assignment;
    }
  }
  group->state = GroupState::kStable;
  return kNone;
}

std::optional<SyncResult> GroupCoordinator::poll_sync(const MemberName& name) {
  const auto [error, group, member] = find_member(name);
  if (error != kNone) return SyncResult{error};
  if (group->state == GroupState::kCompletingRebalance) return std::nullopt;
  return group->state == GroupState::kStable ? SyncResult{kNone, member->assignment} : SyncResult{kRebalanceInProgress};
}

ErrorCode GroupCoordinator::handle_heartbeat(const MemberName& name) {
  const auto [error, group, member] = find_member(name);
  return error == kNone && group->state == GroupState::kPreparingRebalance ? kRebalanceInProgress : error;
}

ErrorCode GroupCoordinator::remove_member(const MemberName& name) {
  Group* group = advance_group(name.group_id);
  if (group == nullptr || group->members.erase(name.member_id) == 0) return kUnknownMemberId;
  start_rebalance(*group);
  advance_group(name.group_id);
  return kNone;
}

// While a rebalance is prepared, the members still own their partitions, and commit before they join.
ErrorCode GroupCoordinator::check_commit(const MemberName& name) {
  if (!is_valid_group_id(name.group_id)) return kInvalidGroupId;
  const auto [error, group, member] = find_member(name);
  if (group == nullptr && name.generation < 0) return kNone;
  return error == kNone && group->state == GroupState::kCompletingRebalance ? kRebalanceInProgress : error;
}

const std::map<std::string, Group>& GroupCoordinator::get_groups() {
  for (auto item = groups_.begin(); item != groups_.end();) advance_group(std::string(item++->first));
  return groups_;
}

GroupCoordinator::Lookup GroupCoordinator::find_member(const MemberName& name) {
  Group* group = advance_group(name.group_id);
  if (group == nullptr || !group->members.contains(name.member_id)) return {kUnknownMemberId, group};
  GroupMember& member = group->members.at(name.member_id);
  member.session_deadline_ns = now_ns_ + member.request.session_timeout_ns;
  return {name.generation == group->generation ? kNone : kIllegalGeneration, group, &member};
}

Group* GroupCoordinator::advance_group(const std::string& group_id) {
  const auto item = groups_.find(group_id);
  if (item == groups_.end()) return nullptr;
  Group& group = item->second;
  const bool is_overdue = group.state != GroupState::kStable && now_ns_ >= group.rebalance_deadline_ns;
  const auto has_failed = [&](const auto& member) {
    const bool is_awaited =
        group.state == GroupState::kPreparingRebalance ? !member.second.has_joined : member.first == group.leader_id;
    return now_ns_ >= member.second.session_deadline_ns || (is_overdue && is_awaited);
  };
  if (std::erase_if(group.members, has_failed) != 0) start_rebalance(group);
  if (group.members.empty()) {
    groups_.erase(item);
    return nullptr;
  }
  if (group.state == GroupState::kPreparingRebalance &&
      std::ranges::all_of(std::views::values(group.members), &GroupMember::has_joined)) {
    complete_join(group);
  }
  return &group;
}

void GroupCoordinator::start_rebalance(Group& group) const {
  if (std::exchange(group.state, GroupState::kPreparingRebalance) == GroupState::kPreparingRebalance) return;
  group.rebalance_deadline_ns = now_ns_ + get_rebalance_timeout_ns(group);
}

void GroupCoordinator::complete_join(Group& group) const {
  if (!group.members.contains(group.leader_id)) group.leader_id = group.members.begin()->first;
  const std::string* protocol = find_common_protocol(group, group.members.at(group.leader_id).request.protocols, {});
  CHECK(protocol != nullptr);  // check_join keeps one.
  group.protocol = *protocol;
  group.generation = (group.generation % std::numeric_limits<std::int32_t>::max()) + 1;
  group.state = GroupState::kCompletingRebalance;
  group.rebalance_deadline_ns = now_ns_ + get_rebalance_timeout_ns(group);
  NamedBytes subscriptions;
  for (auto& [member_id, member] : group.members) {
    subscriptions.emplace_back(member_id, *member.find_metadata(group.protocol));
    member.has_joined = false;
    member.join_result = {kNone, group.generation, group.protocol, group.leader_id};
    member.assignment.clear();
  }
  group.members.at(group.leader_id).join_result->members = std::move(subscriptions);
}

}  // namespace flatlog::kafka
