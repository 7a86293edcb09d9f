#include <set>

#include "client_fixture.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// One notice, one request and one reply take at most 300 us on the simulated network.
constexpr Nanoseconds kThreeMessagesNs = 310 * kMicrosecond;

class ClientFailoverTest : public ClientFixture {
 protected:
  void submit_three_commands() {
    for (const char* command : {"a", "b", "c"}) submit_command(command);
  }

  void expect_three_commands_within(Nanoseconds duration_ns) {
    EXPECT_THAT(get_statuses(collect_completions(duration_ns)), ElementsAre(Status::kOk, Status::kOk, Status::kOk));
    EXPECT_THAT(log_.commands, ElementsAre("a", "b", "c"));
  }
};

TEST_F(ClientFailoverTest, NoticeOfTheNewLeaderOverridesAPausedLeader) {
  open_ready_session();
  const std::uint64_t accepted_count = get_replica(2).get_accepted_count();
  get_replica(1).set_paused(true);
  submit_three_commands();
  EXPECT_THAT(collect_completions(100 * kMillisecond), IsEmpty());
  elect_leader(2, 1);
  expect_three_commands_within(kThreeMessagesNs);
  EXPECT_EQ(get_replica(2).get_accepted_count(), accepted_count);
}

TEST_F(ClientFailoverTest, KilledLeaderCostsNoTimeout) {
  open_ready_session();
  script_command(1, {.is_applied = true});
  submit_command("a");
  scheduler_.sleep_for(kMillisecond);
  kill_replica(1);
  submit_command("b");
  collect_completions(5 * kMillisecond);
  submit_command("c");
  elect_leader(3);
  expect_three_commands_within(kThreeMessagesNs);
}

TEST_F(ClientFailoverTest, TransferKeepsTheOrderAndTheOldConnection) {
  open_ready_session();
  elect_leader(0);
  submit_three_commands();
  collect_completions(kMillisecond);
  const std::uint64_t accepted_count = get_replica(1).get_accepted_count();
  elect_leader(2);
  expect_three_commands_within(kThreeMessagesNs);
  EXPECT_TRUE(loop_->wait_until_ready(kSecond));
  EXPECT_EQ(get_replica(1).get_accepted_count(), accepted_count);
}

TEST_F(ClientFailoverTest, RefusalWithoutANewNoticeIsRetriedInOrder) {
  open_ready_session();
  for (int count = 0; count < 3; ++count) script_command(1, {Status::kNotLeader});
  submit_three_commands();
  expect_three_commands_within(2 * kMillisecond);
}

TEST_F(ClientFailoverTest, NothingIsRetriedWhileNoLeaderExists) {
  open_ready_session();
  elect_leader(0);
  submit_command("refused once", {.timeout_ns = 500 * kMillisecond});
  collect_completions(kMillisecond);
  submit_command("never sent", {.timeout_ns = 500 * kMillisecond});
  EXPECT_THAT(get_statuses(collect_completions(kSecond)), ElementsAre(Status::kNotLeader, Status::kNotLeader));
  EXPECT_EQ(get_commands(1).size() + get_commands(2).size() + get_commands(3).size(), 1);
  EXPECT_THAT(loop_->describe_replicas(), HasSubstr("replica 2 at node-2:7000: knows no leader"));
}

TEST_F(ClientFailoverTest, UnansweredCommandIsUnknownAndUnansweredQueryIsNotLeader) {
  open_ready_session();
  submit_command("a", {.timeout_ns = 10 * kMillisecond});
  ASSERT_TRUE(loop_->submit_query(session_, {}, {.timeout_ns = 20 * kMillisecond}).is_accepted());
  kill_replica(1);
  EXPECT_THAT(get_statuses(collect_completions(kSecond)), ElementsAre(Status::kOutcomeUnknown, Status::kNotLeader));
}

TEST_F(ClientFailoverTest, DeposedLeaderThatStillClaimsToServeIsIgnored) {
  open_ready_session();
  elect_leader(2, 1);
  collect_completions(kMillisecond);
  kill_replica(2);
  collect_completions(3 * kSecond);
  EXPECT_EQ(loop_->get_cluster_state().leader_id, 0);
}

TEST_F(ClientFailoverTest, FailoverWithoutStandbyConnectionsDialsTheNewLeader) {
  create_loop({.max_requests = 8, .payload_pool_bytes = kMaxCommandBytes, .uses_standby_connections = false});
  open_ready_session();
  collect_completions(kSecond);
  EXPECT_EQ(get_replica(2).get_connection_count(), 1);
  elect_leader(2);
  submit_three_commands();
  expect_three_commands_within(kMillisecond);
  EXPECT_EQ(get_replica(1).get_connection_count(), 1);
}

TEST_F(ClientFailoverTest, LeaderOutsideTheConfigurationIsFoundThroughTheMembership) {
  log_.membership.add_member({4, 1, get_address(4)});
  log_.membership.remove_member(3);
  start_replica(4);
  elect_leader(4);
  open_ready_session();
  submit_three_commands();
  expect_three_commands_within(kMillisecond);
  EXPECT_THAT(get_commands(4), SizeIs(3));
  EXPECT_EQ(get_replica(3).get_connection_count(), 0);
}

TEST_F(ClientFailoverTest, ConfiguredReplicaIsFoundAfterAllKnownMembersWereReplaced) {
  config_.nodes.push_back({.id = 4, .address = get_address(4)});
  open_ready_session();
  log_.membership.add_member({4, 1, get_address(4)});
  for (ReplicaId id = 1; id <= 3; ++id) {
    kill_replica(id);
    log_.membership.remove_member(id);
  }
  start_replica(4);
  elect_leader(4);
  submit_command("a");
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
}

TEST_F(ClientFailoverTest, LeaderThatLacksTheAdditionOfAKnownVoterIsIgnored) {
  config_.nodes.push_back({.id = 4, .address = get_address(4)});
  const Membership old_membership = log_.membership;
  log_.membership.add_member({4, 1, get_address(4)});
  for (ReplicaId id = 1; id <= 3; ++id) log_.membership.remove_member(id);
  start_replica(4);
  elect_leader(4);
  open_ready_session();
  kill_replica(4);
  log_.membership = old_membership;
  elect_leader(1);
  submit_command("a");
  collect_completions(kSecond);
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kCommand), IsEmpty());
}

TEST_F(ClientFailoverTest, LeaderOfALowerTermIsUsedAfterARollbackOfAllReplicas) {
  term_ = 10;
  elect_leader(1);
  open_ready_session();
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id);
  term_ = 2;
  elect_leader(2);
  collect_completions(kSecond);
  submit_command("a");
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
  EXPECT_THAT(get_replica(2).get_requests(RequestType::kRegisterSession), SizeIs(1));
}

TEST_F(ClientFailoverTest, DelayedNoticesOfAMajorityAreNoRollback) {
  open_ready_session();
  get_replica(3).announce_leader(++term_, 3);
  collect_completions(kMillisecond);
  kill_replica(3);
  collect_completions(10 * kMillisecond);
  // The links from replicas 1 and 2 deliver nothing but one notice of the previous term.
  get_replica(1).announce_leader(term_ - 1, 1);
  for (const ReplicaId id : {1, 2}) get_replica(id).set_paused(true);
  collect_completions(100 * kMillisecond);
  for (const ReplicaId id : {1, 2}) get_replica(id).set_paused(false);
  elect_leader(2);
  submit_command("a");
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
  EXPECT_THAT(log_.open_sessions, SizeIs(1));
}

TEST_F(ClientFailoverTest, SilentSessionConnectionIsReplacedAfterTheRetransmissionTimeout) {
  open_ready_session();
  script_command(1, {});
  submit_command("a");
  EXPECT_THAT(collect_completions(kSecond - kMillisecond), IsEmpty());
  EXPECT_EQ(wait_for_completion(3 * kMillisecond).status, Status::kOk);
}

TEST_F(ClientFailoverTest, SilentWatchConnectionIsReplaced) {
  open_ready_session();
  get_replica(2).script_reply(RequestType::kWatchLeader, {});
  collect_completions(3 * kSecond);
  const auto& requests = get_replica(2).get_requests(RequestType::kWatchLeader);
  EXPECT_NE(requests.front().connection_number, requests.back().connection_number);
}

TEST_F(ClientFailoverTest, StandbyConnectionsReturnAtTheConfiguredPace) {
  create_loop();
  for (int count = 0; count < 100; ++count) loop_->open_session();
  ASSERT_TRUE(loop_->wait_until_ready(kSecond));
  EXPECT_EQ(get_replica(2).get_accepted_count(), 101);
  start_replica(2);
  collect_completions(100 * kMillisecond);
  EXPECT_LE(get_replica(2).get_accepted_count(), 51);
  collect_completions(kSecond);
  EXPECT_EQ(get_replica(2).get_accepted_count(), 101);
}

TEST_F(ClientFailoverTest, StandbyDialsWaitForThoseToTheLeader) {
  network_.get_conditions().min_delay_ns = 10 * kMillisecond;
  network_.get_conditions().max_delay_ns = 10 * kMillisecond;
  create_loop();
  for (int count = 0; count < 200; ++count) loop_->open_session();
  for (int step = 0; step < 2000 && get_replica(1).get_accepted_count() < 180; ++step)
    collect_completions(kMillisecond);
  EXPECT_GE(get_replica(1).get_accepted_count(), 180);
  EXPECT_LE(get_replica(2).get_accepted_count(), 2);
}

TEST_F(ClientFailoverTest, StandbyDialsOverlapOnASlowNetwork) {
  network_.get_conditions().min_delay_ns = 10 * kMillisecond;
  network_.get_conditions().max_delay_ns = 10 * kMillisecond;
  create_loop();
  for (int count = 0; count < 200; ++count) loop_->open_session();
  EXPECT_TRUE(loop_->wait_until_ready(2 * kSecond));
  EXPECT_EQ(get_replica(2).get_accepted_count(), 201);
}

TEST_F(ClientFailoverTest, LeaderThatClosesNewConnectionsIsNotFlooded) {
  open_ready_session();
  get_replica(1).set_closes_new_connections(true);
  loop_->reconnect_session(session_);
  submit_command("a");
  collect_completions(kSecond);
  EXPECT_LE(get_replica(1).get_accepted_count(), 60);
  get_replica(1).set_closes_new_connections(false);
  EXPECT_EQ(wait_for_completion(100 * kMillisecond).status, Status::kOk);
}

// Injects random faults under load, and compares each completion with the log.
class ClientFaultTest : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  template <typename T>
  T draw_value(T minimum, T maximum) {
    return draw_uniform(scheduler_.get_random(), minimum, maximum);
  }

  void inject_random_fault() {
    const auto id = draw_value<ReplicaId>(1, 3);
    const std::vector<std::function<void()>> faults = {
        [&] { elect_leader(draw_value<ReplicaId>(0, 3)); },
        [&] { elect_leader(id, draw_value<ReplicaId>(1, 3)); },
        [&] { start_replica(id); },
        [&] { network_.reset_random_connection(); },
        [&] { log_.open_sessions.erase(log_.last_session_id); },
        [&] { script_command(id, {Status::kBusy, Reason::kRingFull}); },
        [&] { script_command(id, {Status::kNotLeader}); },
        [&] { script_command(id, {.status = Status::kOutcomeUnknown, .is_applied = true}); },
        [&] { script_command(id, {.is_applied = true}); },
    };
    faults[draw_value<std::size_t>(0, faults.size() - 1)]();
  }

  void submit_random_command(SessionHandle session) {
    const RequestOptions options{accepted_count_, draw_value(kMicrosecond, 50 * kMillisecond), draw_value(0, 1) == 1};
    const SubmitResult result = loop_->submit_command(session, view_text(std::to_string(options.token)), options);
    if (!result.is_accepted()) return;
    ++accepted_count_;
    if (draw_value(0, 9) == 0) loop_->duplicate_command(session, result.sequence);
  }

  void check_completion(const Completion& completion) {
    const std::string command = std::to_string(completion.token);
    const auto applied_count = std::ranges::count(log_.commands, command);
    if (completion.status == Status::kOk) {
      EXPECT_EQ(log_.commands.at(completion.index - 1), command);
      EXPECT_EQ(copy_text(completion.get_result()), command);
    }
    const bool may_be_applied = completion.status == Status::kOk || completion.status == Status::kOutcomeUnknown;
    EXPECT_LE(applied_count, may_be_applied ? 1 : 0) << command << " ended as " << get_name(completion.status);
  }

  std::uint64_t accepted_count_ = 0;
};

TEST_P(ClientFaultTest, EachCommandCompletesOnceAndAgreesWithTheLog) {
  scheduler_.get_random().seed(GetParam());
  network_.get_conditions().short_transfer_probability = 0.1;
  const std::array sessions{open_ready_session({.window_size = 8}), open_ready_session(), open_ready_session()};
  std::vector<Completion> completions;
  for (int step = 0; step < 2000; ++step) {
    if (draw_value(0, 19) == 0) inject_random_fault();
    submit_random_command(sessions.at(draw_value(0, 2)));
    std::ranges::copy(collect_completions(draw_value<Nanoseconds>(0, 200 * kMicrosecond)),
                      std::back_inserter(completions));
  }
  elect_leader(1);
  std::ranges::copy(collect_completions(3 * kSecond), std::back_inserter(completions));

  std::set<std::uint64_t> tokens;
  for (const Completion& completion : completions) {
    EXPECT_TRUE(tokens.insert(completion.token).second);
    check_completion(completion);
  }
  EXPECT_EQ(tokens.size(), accepted_count_);
  EXPECT_THAT(get_statuses(completions), testing::Contains(Status::kOk));
  for (const SessionHandle session : sessions) EXPECT_EQ(loop_->get_session_state(session), SessionState::kReady);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientFaultTest, testing::Range(1, 21));

}  // namespace
}  // namespace flatlog
