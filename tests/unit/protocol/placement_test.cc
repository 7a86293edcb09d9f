#include "protocol/placement.h"

#include <gmock/gmock.h>

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PlacementTest : public testing::Test {
 protected:
  // Each character is the site of one working voter, or '-' for none. Replica 1 leads.
  void place_voters(std::string_view sites) {
    status_ = {.id = 1};
    for (ReplicaId id = 1; id <= sites.size(); ++id) {
      status_.membership.add_member({id, 1});
      status_.peers[id - 1] = {.id = id, .recovery_state = RecoveryState::kVerified, .is_answering = 1};
      placements_[id - 1] = {.id = id, .site = {sites[id - 1] == '-' ? '\0' : sites[id - 1]}};
    }
  }

  std::vector<std::string> list_critical_sites() {
    std::vector<std::string> names;
    for (const SiteStatus& site : list_sites(status_, placements_)) {
      if (site.is_critical) names.push_back(site.name);
    }
    return names;
  }

  ReplicaStatus status_;
  Placements placements_{};
};

TEST_F(PlacementTest, SiteWithHalfOfTheVotersIsCritical) {
  place_voters("aabbc");
  EXPECT_THAT(list_critical_sites(), IsEmpty());
  place_voters("aaabb");
  EXPECT_THAT(list_critical_sites(), ElementsAre("a"));
  place_voters("aabb");
  EXPECT_THAT(list_critical_sites(), ElementsAre("a", "b"));
  place_voters("---ab");
  EXPECT_THAT(list_critical_sites(), IsEmpty());
}

TEST_F(PlacementTest, OnlyWorkingVotersCount) {
  place_voters("aabbcc");
  status_.membership.members[5].is_voter = 0;
  status_.peers[4].flags = PeerStatus::kImpairedFlag;
  EXPECT_THAT(list_critical_sites(), ElementsAre("a", "b"));
  placements_[4].leader_priority = placements_[5].leader_priority = 9;
  EXPECT_EQ(find_preferred_leader(status_, placements_), 1);
  status_.peers[4].flags = 0;
  EXPECT_EQ(find_preferred_leader(status_, placements_), 5);
}

}  // namespace
}  // namespace flatlog
