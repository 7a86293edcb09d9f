#include "stream/sources.h"

#include <gtest/gtest.h>

#include <set>

namespace flatlog {
namespace {

TEST(SourcesTest, FetcherDialsAMovedMemberAtItsConfiguredAddress) {
  Config config;
  config.nodes = {{.id = 1, .address = make_address("10.0.0.1", 7000)},
                  {.id = 2, .address = make_address("10.0.0.2", 7000)}};
  const Membership logged_membership = config.get_founding_membership();
  config.nodes[1].address = make_address("10.0.0.9", 7000);

  const SourceList sources = get_fetcher_sources(config, 1, logged_membership);
  ASSERT_EQ(sources.size(), 1);
  EXPECT_EQ(sources[0].address.get_host(), "10.0.0.9");
}

class SiteSourcesTest : public testing::Test {
 protected:
  SiteSourcesTest() {
    for (const char* site : {"a", "a", "b", "b", "", "a", "b"}) {
      const auto id = static_cast<ReplicaId>(config_.nodes.size() + 1);
      config_.nodes.push_back({.id = id, .is_observer = id > 5, .site = site});
    }
  }

  // Returns the ids of each rank, in order of preference.
  static std::vector<std::set<ReplicaId>> group_by_rank(const SourceList& sources) {
    std::vector<std::set<ReplicaId>> groups;
    for (std::size_t index = 0; index < sources.size(); ++index) {
      if (index == 0 || sources[index].rank > sources[index - 1].rank) groups.emplace_back();
      groups.back().insert(sources[index].id);
    }
    return groups;
  }

  using Groups = std::vector<std::set<ReplicaId>>;
  Config config_;
};

TEST_F(SiteSourcesTest, SubscriberPrefersItsSiteAndThenObservers) {
  EXPECT_EQ(group_by_rank(get_subscriber_sources(config_, 0, 1, "b")), (Groups{{7}, {3, 4}, {6}, {1, 2, 5}}));
  for (const char* site : {"", "other"})
    EXPECT_EQ(group_by_rank(get_subscriber_sources(config_, 0, 1, site)), (Groups{{6, 7}, {1, 2, 3, 4, 5}}));
}

TEST_F(SiteSourcesTest, FetcherPrefersItsParentsAndThenItsSite) {
  const Membership membership = config_.get_founding_membership();
  EXPECT_EQ(group_by_rank(get_fetcher_sources(config_, 4, membership)), (Groups{{3}, {1, 2, 5}}));
  EXPECT_EQ(group_by_rank(get_fetcher_sources(config_, 5, membership)), (Groups{{1, 2, 3, 4}}));
  config_.nodes[6].parents = {1};
  EXPECT_EQ(group_by_rank(get_fetcher_sources(config_, 7, membership)), (Groups{{1}, {3, 4}, {2, 5}}));
}

}  // namespace
}  // namespace flatlog
