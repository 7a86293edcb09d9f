// Card messages after log time has fallen behind the wall clocks.
#include "flatlog/ledger_card.h"
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using ledger::ResultCode;

constexpr Nanoseconds kHour = 3600 * kSecond;
constexpr Nanoseconds kYear = kHour * 24 * 365;

class OriginTimeScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(execute_command({.operation = card::Operation::kSetAccount,
                               .account_id = 1,
                               .currency = 840,
                               .version = 1,
                               .credit_limit = 1000})
                  .code,
              ResultCode::kOk);
    start_time_ns_ = get_wall_ns();
    ASSERT_EQ(place_hold(1, start_time_ns_).held, 100);
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.replica_count = 3, .state_machine_type = get_ledger_type()};
    options.config.state_machine_options = {
        {"max_accounts", 8}, {"max_holds", 64}, {"max_early_releases", 8}, {"max_card_records", 128}};
    return options;
  }

  Nanoseconds get_wall_ns() { return cluster_.get_node(1).get_clock().get_wall_ns(); }

  void jump_wall_clocks(const ReplicaIds& ids, Nanoseconds delta_ns) {
    for (const ReplicaId id : ids) cluster_.get_node(id).get_clock().jump_wall_clock(delta_ns);
  }

  // A replica cannot tell a jump of its wall clock during a reboot from a longer outage.
  void reboot_all_hosts(const ReplicaIds& jumping_ids, Nanoseconds delta_ns) {
    for (SimulatedNode& node : cluster_.get_nodes()) node.lose_power();
    jump_wall_clocks(jumping_ids, delta_ns);
    for (SimulatedNode& node : cluster_.get_nodes()) node.start_process();
  }

  card::Result execute_command(const card::Request& request) {
    require_property(cluster_.wait_until([&] { return cluster_.find_leader() != 0; }), "no leader");
    RawClient client(cluster_, cluster_.find_leader());
    const card::EncodedRequest encoded = card::encode_request(request);
    client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                        card::get_bytes(encoded));
    return card::decode_result(client.receive_reply().payload).value();
  }

  // The hold lasts for the default of 7 days.
  card::Result place_hold(std::uint64_t id, Nanoseconds origin_time_ns) {
    return execute_command({.operation = card::Operation::kHold,
                            .id = {.low = id},
                            .origin_time_s = static_cast<std::uint32_t>(origin_time_ns / kSecond),
                            .account_id = 1,
                            .hold_id = {.low = id},
                            .amount = 100,
                            .currency = 840});
  }

  void save_snapshots() {
    RawClient client(cluster_, cluster_.find_leader());
    client.send_request(RequestType::kCheckpoint, {}, view_bytes(CheckpointRequest{1}));
    const Index index = client.receive_reply().header.index;
    for (SimulatedNode& node : cluster_.get_nodes())
      require_property(cluster_.wait_until([&] { return node.get_status().snapshot_index >= index; }), "no snapshot");
  }

  SimulatedCluster cluster_{make_options()};
  Nanoseconds start_time_ns_ = 0;
};

TEST_F(OriginTimeScenario, FirstMessageAfterALongOutageIsAppliedAndExpiresNothing) {
  reboot_all_hosts({1, 2, 3}, kYear);
  const Nanoseconds time_ns = get_wall_ns();
  EXPECT_EQ(place_hold(2, time_ns).held, 200);
  EXPECT_EQ(place_hold(3, time_ns - kHour).code, ResultCode::kIdTooNew);
  EXPECT_EQ(place_hold(3, time_ns + kHour).code, ResultCode::kIdTooNew);
  save_snapshots();
  reboot_all_hosts({}, 0);
  const card::Result repeat = place_hold(2, time_ns);
  EXPECT_TRUE(repeat.has_flag(card::kIsRepeat));
  EXPECT_EQ(repeat.held, 200);
}

TEST_F(OriginTimeScenario, OutcomesFollowTheWallClocksWhileLogTimeLags) {
  reboot_all_hosts({1, 2, 3}, 5 * kHour);
  const Nanoseconds time_ns = get_wall_ns();
  ASSERT_EQ(place_hold(2, time_ns).code, ResultCode::kOk);
  jump_wall_clocks({1, 2, 3}, kHour);
  cluster_.advance_time(kSecond);
  EXPECT_TRUE(place_hold(2, time_ns).has_flag(card::kIsRepeat)) << "the table has space for the deferred outcome";
  EXPECT_EQ(place_hold(3, time_ns).code, ResultCode::kIdTooNew);
  EXPECT_EQ(place_hold(3, get_wall_ns()).held, 300);
}

TEST_F(OriginTimeScenario, SlowClockAndAbsentVoterDoNotLowerTheLag) {
  reboot_all_hosts({1, 2}, kHour);
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.find_leader() != 0; }));
  cluster_.advance_time(kSecond);
  const Nanoseconds time_ns = get_wall_ns();
  ASSERT_EQ(place_hold(2, time_ns).code, ResultCode::kOk);
  cluster_.get_node(2).lose_power();
  cluster_.advance_time(5 * kSecond);
  EXPECT_EQ(place_hold(3, time_ns).code, ResultCode::kOk);
}

TEST_F(OriginTimeScenario, FastClockAndAbsentVoterDoNotRaiseTheLag) {
  jump_wall_clocks({1}, kHour);
  cluster_.get_node(2).lose_power();
  cluster_.advance_time(5 * kSecond);
  EXPECT_EQ(place_hold(2, get_wall_ns()).code, ResultCode::kIdTooNew);
}

TEST_F(OriginTimeScenario, WrongOriginTimeAloneIsDeclined) {
  EXPECT_EQ(place_hold(2, start_time_ns_ + kYear).code, ResultCode::kIdTooNew);
  EXPECT_EQ(place_hold(3, start_time_ns_ + 5 * kSecond).held, 200);
}

TEST_F(OriginTimeScenario, WrongMinorityChangesNothing) {
  reboot_all_hosts({1}, kYear);
  EXPECT_EQ(place_hold(2, start_time_ns_ + kYear).code, ResultCode::kIdTooNew);
  EXPECT_EQ(place_hold(3, start_time_ns_ + 5 * kSecond).held, 200);
}

TEST_F(OriginTimeScenario, WrongStepOfEveryClockExpiresNothingAndAppliesNothingTwice) {
  jump_wall_clocks({1, 2, 3}, kYear);
  cluster_.advance_time(kSecond);
  const Nanoseconds wrong_time_ns = get_wall_ns();
  EXPECT_EQ(place_hold(2, wrong_time_ns).held, 200);
  EXPECT_EQ(place_hold(3, start_time_ns_ + kSecond).held, 300) << "a gateway with the right time";
  for (const Nanoseconds delta_ns : {-kYear, kYear, -kYear}) {
    jump_wall_clocks({1, 2, 3}, delta_ns);
    cluster_.advance_time(kSecond);
    EXPECT_EQ(place_hold(2, wrong_time_ns).held, 300);
  }
  EXPECT_EQ(place_hold(4, get_wall_ns()).held, 400);
}

}  // namespace
}  // namespace flatlog
