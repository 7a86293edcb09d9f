#include "net/resolver.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

namespace flatlog {
namespace {

TEST(ResolverTest, LinkLocalAddressKeepsItsScopeId) {
  Resolver resolver(lookup_system_host);
  // A name's addresses are cached as text.
  const std::vector<std::string> hosts{"fe80::1%1", lookup_system_host("fe80::1%1").at(0)};
  for (const std::string& host : hosts) {
    const Resolution resolution = resolver.poll_resolution(make_address(host, 7)).value_or(Resolution{});
    ASSERT_EQ(resolution.addresses.size(), 1) << host;
    const auto* address = reinterpret_cast<const sockaddr_in6*>(resolution.addresses[0].get_pointer());
    EXPECT_EQ(address->sin6_scope_id, 1) << host;
    EXPECT_EQ(ntohs(address->sin6_port), 7);
  }
}

}  // namespace
}  // namespace flatlog
