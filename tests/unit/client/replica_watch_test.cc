#include "client/replica_watch.h"

#include "base/allocation_counter.h"
#include "client_fixture.h"

namespace flatlog {
namespace {

using ReplicaWatchTest = ClientFixture;

// Each failover does this to the watch of a removed replica that cluster.toml still lists.
TEST_F(ReplicaWatchTest, ReassignmentOfTheSameAddressAllocatesNothing) {
  const std::unique_ptr<Poller> poller = client_endpoint_.create_poller();
  const Address address = get_address(1);
  ReplicaWatch watch(client_endpoint_, *poller, 0, {});
  watch.assign_replica(1, address);
  watch.advance_time(clock_.get_monotonic_ns());

  std::atomic<std::uint64_t> allocation_count = 0;
  count_thread_allocations(&allocation_count);
  watch.assign_replica(0, {});
  watch.assign_replica(1, address);
  count_thread_allocations(nullptr);
  EXPECT_EQ(allocation_count, 0);
}

}  // namespace
}  // namespace flatlog
