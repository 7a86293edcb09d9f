#include "stream/membership_scan.h"

#include <gtest/gtest.h>

#include "stream/log_end_set.h"
#include "stream_cluster.h"

namespace flatlog {
namespace {

Membership make_voters(ReplicaId count) {
  Membership membership;
  for (ReplicaId id = 1; id <= count; ++id) membership.add_member({.id = id, .is_voter = 1});
  return membership;
}

TEST(MembershipScanTest, MajorityOfNodesWithoutAStateIsOfTheLoggedMembership) {
  StreamCluster cluster;
  cluster.commit_entries(1000);
  ByteVector snapshot(sizeof(std::uint64_t));
  append_bytes(snapshot, view_bytes(make_voters(3)));
  snapshot.resize(100 * kKibibyte);
  for (const auto& [id, node] : cluster.nodes) node->storage.compact_log(cluster.ids.back(), snapshot);
  MembershipScan scan;
  LogEndSet logs{.log_ends = {{.node_id = 2}, {.node_id = 3}}};
  const auto scan_log = [&] {
    cluster.commit_entries(10);
    scan.advance_to_index(cluster.open_stream({2, 3}), cluster.ids.back().index);
    logs.logged_memberships = scan.list_memberships(logs.log_ends);
  };
  scan_log();
  EXPECT_EQ(logs.logged_memberships, std::vector{make_voters(3)});
  EXPECT_TRUE(logs.has_majority(cluster.config));

  cluster.commit_entry({.type = EntryType::kMembership}, view_bytes(make_voters(4)));
  scan_log();
  EXPECT_EQ(logs.logged_memberships, std::vector{make_voters(4)});
  EXPECT_FALSE(logs.has_majority(cluster.config));

  logs.log_ends[0].entries =
      encode_entry({.type = EntryType::kMembership}, view_bytes(make_voters(5)), cluster.ids.back());
  EXPECT_EQ(scan.list_memberships(logs.log_ends), (std::vector{make_voters(4), make_voters(5)}));
}

}  // namespace
}  // namespace flatlog
