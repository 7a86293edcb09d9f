#include "events/event_follower.h"

#include "cluster/test_cluster.h"
#include "flatlog/client.h"
#include "support/known_issue.h"
#include "support/payment_state_machine.h"

namespace flatlog::cluster_test {
namespace {

TEST(EventFollowerTest, KnownIssueDivergedBuiltInStateMachinePublishesNoEvent) {
  // Its event fills a block, which is then appended even if the result record arrives in the same batch.
  struct DivergedPublisher final : EventPublisher {
    [[nodiscard]] const StateMachineType& get_type() const override { return type; }
    void publish_entry(const StateMachine& /*machine*/, const AppliedEntry& entry, EventOutput& output) override {
      if (entry.is_command) output.publish_event({}, std::vector<std::byte>(kMaxEventBytesPerEntry));
    }

    StateMachineType type{.name = get_sequencer_type().name, .create = make_payment_type({}).create};
  } publisher;
  TestCluster cluster({.state_machine = publisher.type.name});
  cluster.start_cluster();
  const std::uint64_t amount = 800;
  ASSERT_EQ(BlockingClient(cluster.get_config_path()).execute_command(view_bytes(amount), kTimeoutNs).status,
            Status::kOk);
  events::EventStore store({.directory = cluster.get_directory() / "events"});
  const auto follow_log = [&] {
    events::EventFollower follower({cluster.get_config_path()}, 1, publisher, store);
    wait_until("the divergence", [&] {
      follower.follow_log(kMillisecond);
      return false;
    });
  };
  ASSERT_THAT(follow_log, testing::ThrowsMessage<Error>(testing::HasSubstr("another result")));
  check_known_issue(store.get_status().appended_event_count == 0, "the event of a contradicted result is stored");
}

}  // namespace
}  // namespace flatlog::cluster_test
