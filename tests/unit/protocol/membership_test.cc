#include "protocol/membership.h"

#include <gmock/gmock.h>

#include <map>

#include "protocol/admin_messages.h"
#include "support/property.h"

namespace flatlog {
namespace {

TEST(MembershipTest, RoleIsRemovedOnlyAfterTheCommitOfTheRemoval) {
  Membership membership;
  for (const ReplicaId id : {1, 2}) membership.add_member({id, 1, {}});
  membership.remove_member(2);
  ReplicaStatus status;
  status.id = 2;
  EXPECT_EQ(get_member_role(status, membership), Role::kFollower);
  status.wait_reason = WaitReason::kRemoved;
  EXPECT_EQ(get_member_role(status, membership), Role::kRemoved);
  status.id = 1;  // Its own log lacks its removal.
  EXPECT_EQ(get_member_role(status, membership), Role::kRemoved);
}

TEST(MembershipTest, AgreesWithAMapAndLeavesUnusedMembersZero) {
  expect_property([] {
    Membership membership;
    std::map<ReplicaId, bool> expected;  // Whether each member votes.
    ReplicaId highest_id = 0;
    for (const auto& [choice, is_voter] : *rc::gen::arbitrary<std::vector<std::pair<std::uint8_t, bool>>>()) {
      const ReplicaId id = 1 + choice % 16;
      if (expected.erase(id) != 0 || expected.size() == kMaxMembers) {
        membership.remove_member(id);
      } else {
        membership.add_member({.id = id, .is_voter = is_voter, .address = make_address("localhost", choice)});
        expected[id] = is_voter;
        highest_id = std::max(highest_id, id);
      }
      const std::size_t voter_count = std::ranges::count_if(expected, [](const auto& item) { return item.second; });
      RC_ASSERT(membership.get_members().size() == expected.size());
      RC_ASSERT(membership.get_quorum_size() == voter_count / 2 + 1);
      RC_ASSERT(membership.highest_used_id == highest_id);
      RC_ASSERT((membership.find_member(id) != nullptr) == expected.contains(id));
      for (const auto& [member_id, votes] : expected) RC_ASSERT(membership.has_voter(member_id) == votes);
      RC_ASSERT(std::ranges::count(membership.members, Member{}) + expected.size() == kMaxMembers);
    }
  });
}

TEST(AddressTest, HostMayFillTheFieldButNotExceedIt) {
  const std::string longest(Address{}.host.size(), 'a');
  EXPECT_EQ(make_address(longest, 1).get_host(), longest);
  EXPECT_THROW(make_address(longest + "a", 1), Error);
  EXPECT_THROW(make_address("", 1), Error);
}

}  // namespace
}  // namespace flatlog
