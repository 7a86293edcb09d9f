#include "operations/state_comparison.h"

#include <gmock/gmock.h>

namespace flatlog {
namespace {

using testing::HasSubstr;

// Nodes 1 to 3 are the voters.
std::string get_error(const NodeStatuses& nodes) {
  Membership membership;
  membership.member_count = 3;
  for (ReplicaId id = 1; id <= 3; ++id) membership.members[id - 1] = {.id = id, .is_voter = 1};
  try {
    check_state_checksums(nodes, membership);
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

constexpr StatusDetails kIndependent{.has_independent_state = 1};
constexpr StatusDetails kDisputed{.is_state_disputed = 1, .has_independent_state = 1};
constexpr StatusDetails kCopy;

NodeStatus make_node(ReplicaId id, std::uint64_t checksum, const std::optional<StatusDetails>& details = kIndependent) {
  return {.id = id, .status = {.state_checksum = checksum}, .details = details};
}

TEST(StateComparisonTest, IndependentMajorityNamesTheNodesToRebuild) {
  EXPECT_THAT(get_error({make_node(1, 7), make_node(2, 8), make_node(3, 8), make_node(4, 9)}),
              HasSubstr("outvotes nodes 1, 4. Stop those nodes"));
}

TEST(StateComparisonTest, NoNodeIsRebuiltWithoutAnIndependentMajorityOfVoters) {
  const std::vector<NodeStatuses> cases = {{make_node(1, 7), make_node(2, 8, kCopy), make_node(3, 8)},
                                           {make_node(1, 7), make_node(2, 8, std::nullopt), make_node(3, 8)},
                                           {make_node(1, 7), make_node(2, 8), make_node(4, 8), make_node(5, 8)},
                                           {make_node(1, 7), make_node(2, 8), make_node(3, 9)},
                                           {make_node(1, 7, kDisputed), make_node(2, 8), make_node(3, 8)}};
  for (const NodeStatuses& nodes : cases) EXPECT_THAT(get_error(nodes), HasSubstr("Rebuild no node"));
}

TEST(StateComparisonTest, EqualChecksumsEndADisputeOnlyIfAllVotersHaveOne) {
  EXPECT_THAT(get_error({make_node(2, 8, kCopy), make_node(3, 8, kDisputed)}), HasSubstr("voters 1 were not compared"));
  EXPECT_EQ(get_error({make_node(1, 8), make_node(2, 8, kCopy), make_node(3, 8, kDisputed)}), "");
  EXPECT_EQ(get_error({make_node(2, 8, kCopy), make_node(3, 8)}), "");
}

}  // namespace
}  // namespace flatlog
