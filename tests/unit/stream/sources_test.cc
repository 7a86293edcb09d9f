#include "stream/sources.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace flatlog
