// Kafka's classic group protocol: members join, their leader computes an assignment, and all fetch their part of it.
#pragma once

#include <map>
#include <optional>
#include <random>

#include "kafka/wire.h"

namespace flatlog::kafka {

inline constexpr std::size_t kMaxGroupIdBytes = 255;
inline constexpr std::size_t kMaxGroupMemberCount = 256;
inline constexpr std::size_t kMaxMemberCount = 2048;            // In all groups.
inline constexpr std::size_t kMaxMemberBytes = 32 * kKibibyte;  // Of its request, and again of its assignment.
inline constexpr Nanoseconds kMinSessionTimeoutNs = kSecond;
inline constexpr Nanoseconds kMaxSessionTimeoutNs = 1800 * kSecond;

inline bool is_valid_group_id(std::string_view id) { return !id.empty() && id.size() <= kMaxGroupIdBytes; }

// Member ids with their metadata or assignments, or protocol names with their metadata.
using NamedBytes = std::vector<std::pair<std::string, std::string>>;

struct MemberName {
  std::string group_id;
  std::string member_id;  // Empty in a first join, and in a commit from outside the group.
  std::int32_t generation = -1;
};

struct JoinRequest {
  std::string client_id;
  std::string client_host;
  Nanoseconds session_timeout_ns = 0;
  Nanoseconds rebalance_timeout_ns = 0;
  std::string protocol_type;
  NamedBytes protocols;  // In order of preference.
};

struct JoinResult {
  ErrorCode error = ErrorCode::kNone;
  std::int32_t generation = -1;
  std::string protocol;
  std::string leader_id;
  NamedBytes members;  // Only for the leader.
};

struct SyncResult {
  ErrorCode error = ErrorCode::kNone;
  std::string assignment;
};

enum class GroupState : std::uint8_t { kPreparingRebalance, kCompletingRebalance, kStable };

struct GroupMember {
  JoinRequest request;
  Nanoseconds session_deadline_ns = 0;
  bool has_joined = false;  // In the rebalance that is being prepared.
  std::optional<JoinResult> join_result;
  std::string assignment;

  // Returns null if the member does not support `protocol`.
  [[nodiscard]] const std::string* find_metadata(std::string_view protocol) const;
};

// It exists while it has members.
struct Group {
  GroupState state = GroupState::kStable;
  std::int32_t generation = 0;
  std::string protocol;
  std::string leader_id;
  Nanoseconds rebalance_deadline_ns = 0;
  std::map<std::string, GroupMember> members;
};

// Membership is not stored: after a restart, each member learns that it is unknown, and joins again. Has no clock, and
// never waits. Not thread-safe.
class GroupCoordinator {
 public:
  // Applies to all later calls.
  void set_time(Nanoseconds now_ns) { now_ns_ = now_ns; }

  // Sets name.member_id for a new member. After kNone, call poll_join until it has a result.
  ErrorCode start_join(MemberName& name, JoinRequest request);
  std::optional<JoinResult> poll_join(const MemberName& name);
  // Only the leader's `assignments` count. After kNone, call poll_sync until it has a result.
  ErrorCode start_sync(const MemberName& name, const NamedBytes& assignments);
  std::optional<SyncResult> poll_sync(const MemberName& name);
  ErrorCode handle_heartbeat(const MemberName& name);
  ErrorCode remove_member(const MemberName& name);
  // Refuses a member that has lost its partitions, and a commit from outside a group that has members.
  ErrorCode check_commit(const MemberName& name);

  // Makes its members unknown.
  void discard_group(const std::string& group_id) { groups_.erase(group_id); }
  void discard_all_groups() { groups_.clear(); }

  // Returns null for a group without members.
  const Group* find_group(const std::string& group_id) { return advance_group(group_id); }
  const std::map<std::string, Group>& get_groups();

 private:
  struct Lookup {
    ErrorCode error = ErrorCode::kNone;
    Group* group = nullptr;
    GroupMember* member = nullptr;  // Set unless the error is kUnknownMemberId.
  };

  // Renews the member's session, and checks its generation.
  Lookup find_member(const MemberName& name);
  // Applies the timeouts, and completes a rebalance if it can.
  Group* advance_group(const std::string& group_id);
  void start_rebalance(Group& group) const;
  void complete_join(Group& group) const;
  ErrorCode check_join(const MemberName& name, const JoinRequest& request);

  std::map<std::string, Group> groups_;
  Nanoseconds now_ns_ = 0;
  std::random_device random_;
};

}  // namespace flatlog::kafka
