// The guarded operations of src/operations, under load and faults.
#include <gmock/gmock.h>

#include "operations/maintenance.h"
#include "operations/revocation.h"
#include "operations/voter_exchange.h"
#include "simulation/scenarios/scenario.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Nanoseconds kTimeoutNs = 20 * kSecond;
constexpr Nanoseconds kHour = 3600 * kSecond;
constexpr CertificateStamp kAdminCertificate{1, 100};
constexpr CertificateStamp kGatewayCertificate{2, 100};
constexpr std::uint64_t kSeedCount = 12;

using Operation = std::function<void(ClusterOperator&)>;

Operation make_drain(ReplicaId id, Nanoseconds duration_ns = kHour) {
  return [=](ClusterOperator& cluster) { EXPECT_NE(drain_replica(cluster, id, duration_ns), id); };
}

Operation make_removal(ReplicaId id) {
  return [=](ClusterOperator& cluster) { remove_member(cluster, id); };
}

Operation make_switch(const SiteSwitch& options) {
  return [=](ClusterOperator& cluster) { switch_site(cluster, options); };
}

Operation make_revocation(const CertificateStamp& revocation) {
  return [=](ClusterOperator& cluster) { revoke_certificates(cluster, revocation, kAdminCertificate); };
}

class OperationsScenario : public Scenario {
 protected:
  // Returns the error, or an empty string.
  std::string run_operation(const Operation& operation, Nanoseconds timeout_ns = kTimeoutNs) {
    AdminClient client = get_cluster().create_admin_client();
    ClusterOperator cluster(get_cluster().get_config(), client, get_cluster().get_admin_clock(), timeout_ns);
    try {
      operation(cluster);
      return {};
    } catch (const Error& error) {
      return error.what();
    }
  }

  Operation make_replacement(ReplicaId old_id, ReplicaId new_id) {
    return [old_id, member = Member{new_id, 0, get_cluster().get_config().get_node(new_id).address}](
               ClusterOperator& cluster) { replace_voter(cluster, old_id, member); };
  }

  // Has `count` voters in the east, and as many spares in the west and then in the east.
  void start_sites(std::size_t count, std::uint64_t seed = 1) {
    ClusterOptions options{.seed = seed, .replica_count = count, .spare_count = 2 * count};
    for (const char* site : {"east", "west", "east"}) options.sites.insert(options.sites.end(), count, site);
    start_cluster(options);
  }

  void start_spares(ReplicaId first_id, std::size_t count) {
    for (ReplicaId id = first_id; id < first_id + count; ++id) start_nodes({id});
    advance_time(kSecond);
  }

  // Returns the number of commands that were submitted meanwhile, all of which must succeed.
  std::size_t run_under_load(const std::function<void()>& body) {
    std::vector<CommandId> ids;
    {
      const Fiber load(get_cluster().get_scheduler(), [&] {
        for (;; advance_time(5 * kMillisecond)) ids.push_back(get_client().submit_command());
      });
      body();
    }
    for (const CommandId id : ids) EXPECT_EQ(wait_for_outcome(id), Status::kOk);
    return ids.size();
  }

  // Kills the operation at random times, beside crashes and partitions of one node, until a call completes.
  void repeat_under_faults(const Operation& operation, ReplicaId max_id) {
    Scheduler& scheduler = get_cluster().get_scheduler();
    const auto draw_ns = [&](Nanoseconds max_ns) {
      return draw_uniform<Nanoseconds>(scheduler.get_random(), 1, max_ns);
    };
    for (int round = 0; round < 6; ++round) {
      get_client().submit_command();
      const ReplicaId leader_id = wait_for_leader();
      const ReplicaId id =
          scheduler.draw_chance(0.5) ? leader_id : draw_uniform<ReplicaId>(scheduler.get_random(), 1, max_id);
      const bool is_crash = scheduler.draw_chance(0.5);
      {
        const Fiber call(scheduler, [&] { run_operation(operation); });
        advance_time(draw_ns((10 * kMillisecond) << round));
        is_crash ? crash_nodes({id}) : set_partition({id});
        advance_time(draw_ns(scheduler.draw_chance(0.5) ? kMillisecond : 400 * kMillisecond));
      }
      is_crash ? start_nodes({id}) : heal_network();
      advance_time(draw_ns(kSecond));
    }
    advance_time(kSecond);
    EXPECT_EQ(run_operation(operation), "");
    converge_cluster();
  }

  ReplicaIds list_members() {
    const Membership membership = get_status(wait_for_leader()).membership;
    EXPECT_EQ(membership.count_voters(), membership.member_count);
    ReplicaIds ids;
    for (const Member& member : membership.get_members()) ids.push_back(member.id);
    return ids;
  }

  // Returns null if the node rejects the certificate.
  ConnectionPointer connect_with(const CertificateStamp& certificate, ReplicaId id) {
    SimulatedEndpoint& endpoint =
        endpoints_.emplace_back(get_network(), EndpointOptions{.host_id = 400, .certificate = certificate});
    const std::unique_ptr<Dialer> dialer = endpoint.create_dialer();
    dialer->start_dial(get_cluster().get_config().get_node(id).address, Channel::kClient, id);
    advance_time(10 * kMillisecond);
    DialResult result = dialer->poll_dial();
    EXPECT_THAT(result.status, testing::AnyOf(DialStatus::kConnected, DialStatus::kRejected));
    return std::move(result.connection);
  }

 private:
  std::deque<SimulatedEndpoint> endpoints_;
};

TEST_F(OperationsScenario, DrainsLeaveAMajorityAlsoAfterAnElection) {
  start_cluster();
  run_under_load([&] {
    EXPECT_EQ(run_operation(make_drain(1)), "");
    EXPECT_EQ(run_operation(make_drain(wait_for_leader())), "");
  });
  EXPECT_THAT(run_operation(make_drain(5)), HasSubstr("voter 1 is drained"));
  EXPECT_FALSE(send_member_request(wait_for_leader(), RequestType::kRemoveMember, 5).is_ok());
  EXPECT_EQ(run_operation(make_drain(1)), "") << "a renewal";
  EXPECT_EQ(run_operation([](ClusterOperator& cluster) { undrain_replica(cluster, 1); }), "");
  crash_nodes({4});
  advance_time(kSecond);
  EXPECT_THAT(run_operation(make_drain(5)), HasSubstr("voter 4 is not working"));
  EXPECT_EQ(run_operation(make_drain(4)), "");
  EXPECT_THAT(run_operation(make_drain(9)), HasSubstr("unknown_replica"));
}

TEST_F(OperationsScenario, DrainedLearnerIsPromotedOnlyIfTheOthersRemainAMajority) {
  start_cluster({.replica_count = 3, .spare_count = 1});
  start_nodes({4});
  EXPECT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  converge_cluster();
  for (const ReplicaId id : {3, 4}) EXPECT_EQ(run_operation(make_drain(id)), "");
  advance_time(kSecond);
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, 4).header.reason, Reason::kReplicaNotCaughtUp);
  EXPECT_EQ(run_operation([](ClusterOperator& cluster) { undrain_replica(cluster, 3); }), "");
  EXPECT_TRUE(send_member_request(1, RequestType::kPromoteLearner, 4).is_ok());
}

TEST_F(OperationsScenario, PromotionDoesNotCountADrainedVoter) {
  start_cluster({.replica_count = 3, .spare_count = 1});
  start_nodes({4});
  EXPECT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  converge_cluster();
  EXPECT_EQ(run_operation(make_drain(3)), "");
  crash_nodes({2});
  advance_time(kSecond);
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, 4).header.reason, Reason::kReplicaNotCaughtUp);
  start_nodes({2});
  converge_cluster();
  advance_time(kSecond);
  EXPECT_TRUE(send_member_request(1, RequestType::kPromoteLearner, 4).is_ok());
}

TEST_F(OperationsScenario, GuardsDoNotCountAStalledDiskOfAnIdleCluster) {
  const Operation wait_for_health = [](ClusterOperator& cluster) { wait_until_healthy(cluster, 0); };
  for (const auto& [operation, error] :
       {std::pair(make_drain(2), "voter 3 is not working"), std::pair(wait_for_health, "replica 3 lags")}) {
    start_cluster({.replica_count = 3});
    advance_time(3 * kSecond);
    stall_disks({3}, kHour);
    advance_time(3 * kSecond);
    EXPECT_THAT(run_operation(operation, 5 * kSecond), HasSubstr(error));
    EXPECT_EQ(run_operation(make_drain(3)), "");
  }
}

TEST_F(OperationsScenario, GuardsDoNotWaitForAStalledDiskThatCannotAffectThem) {
  ClusterOptions options{.replica_count = 3};
  options.config.disk_stall_timeout_ns = 60 * kSecond;
  start_cluster(options);
  stall_disks({3}, kHour);
  EXPECT_EQ(run_operation([](ClusterOperator& cluster) { wait_until_healthy(cluster, 2); }), "");
  EXPECT_THAT(run_operation(make_drain(2), 5 * kSecond), HasSubstr("replica 3 has not stored"));
  EXPECT_EQ(run_operation(make_drain(3)), "");
}

TEST_F(OperationsScenario, GuardsDoNotWaitForALearnersStalledDisk) {
  ClusterOptions options{.replica_count = 3, .spare_count = 2};
  options.config.disk_stall_timeout_ns = 60 * kSecond;
  start_cluster(options);
  start_spares(4, 2);
  EXPECT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  converge_cluster();
  advance_time(kSecond);
  stall_disks({4}, kHour);
  EXPECT_EQ(run_operation([](ClusterOperator& cluster) { wait_until_healthy(cluster, 0); }, 5 * kSecond), "");
  EXPECT_EQ(run_operation(make_drain(2), 5 * kSecond), "");
  EXPECT_EQ(run_operation(make_replacement(2, 5), 5 * kSecond), "");
  EXPECT_EQ(run_operation(make_removal(3), 5 * kSecond), "");
}

TEST_F(OperationsScenario, GuardsWaitForAStalledVoterOnlyIfTheOthersAreNoMajority) {
  ClusterOptions options;
  options.config.disk_stall_timeout_ns = 60 * kSecond;
  start_cluster(options);
  stall_disks({5}, kHour);
  EXPECT_EQ(run_operation(make_drain(2), 5 * kSecond), "");
  for (const Operation& operation : {make_drain(3), make_removal(3)})
    EXPECT_THAT(run_operation(operation, 5 * kSecond), HasSubstr("replica 5 has not stored"));
  EXPECT_EQ(run_operation(make_removal(2), 5 * kSecond), "");
}

TEST_F(OperationsScenario, ConcurrentDrainsDoNotCountAStalledVoter) {
  start_cluster();
  advance_time(3 * kSecond);
  stall_disks({5}, kHour);
  std::string first_error;
  const Fiber first(get_cluster().get_scheduler(), [&] { first_error = run_operation(make_drain(2), 5 * kSecond); });
  const std::string second_error = run_operation(make_drain(3), 5 * kSecond);
  wait_until("the first drain ends", [&] { return first.is_finished(); });
  EXPECT_THAT(first_error + second_error, HasSubstr("do not stop replica"));
}

TEST_F(OperationsScenario, TimeoutCoversAllStepsOfAnOperation) {
  start_cluster({.replica_count = 3});
  crash_nodes({2, 3});
  advance_time(kSecond);
  const Clock& clock = get_cluster().get_admin_clock();
  const Nanoseconds start_ns = clock.get_monotonic_ns();
  EXPECT_NE(run_operation(make_drain(2), 10 * kSecond), "");
  EXPECT_LT(clock.get_monotonic_ns() - start_ns, 11 * kSecond);
}

TEST_F(OperationsScenario, RevocationReturnsAListOfSeveralReplies) {
  start_cluster({.replica_count = 3});
  std::vector<CertificateStamp> expected;
  const Operation revoke_all = [&](ClusterOperator& cluster) {
    for (std::uint64_t name_hash = 10; name_hash < 310; ++name_hash)
      cluster.send_record(RequestType::kRevokeCertificates, expected.emplace_back(name_hash, 100));
    expected.push_back(kGatewayCertificate);
    EXPECT_EQ(revoke_certificates(cluster, kGatewayCertificate, kAdminCertificate).revocations, expected);
  };
  EXPECT_EQ(run_operation(revoke_all), "");
}

TEST_F(OperationsScenario, RevocationReturnsTheListIfTheLeaderCrashesAtAnyStep) {
  for (Nanoseconds delay_ns = 0; delay_ns < 60 * kMillisecond; delay_ns += 2 * kMillisecond) {
    start_cluster({.replica_count = 3});
    get_cluster().get_scheduler().schedule_after(delay_ns, [this] { crash_nodes({1}); });
    const Operation revoke = [&](ClusterOperator& cluster) {
      EXPECT_EQ(revoke_certificates(cluster, kGatewayCertificate, kAdminCertificate).revocations,
                std::vector{kGatewayCertificate})
          << "delay_ns=" << delay_ns;
    };
    EXPECT_EQ(run_operation(revoke), "");
  }
}

TEST_F(OperationsScenario, SurvivorWithAStalledDiskReportsTheLostMajority) {
  start_cluster();
  stall_disks({2}, kHour);
  commit_commands(3);
  advance_time(kSecond);
  crash_nodes({3, 4, 5});
  advance_time(5 * kSecond);
  for (const ReplicaId id : {1, 2}) EXPECT_STREQ(get_name(get_status(id).wait_reason), "no_majority");
}

TEST_F(OperationsScenario, ReplacementRefusesAnIdThatAnotherHostHas) {
  start_cluster({.replica_count = 3, .spare_count = 2});
  start_nodes({4});
  EXPECT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  const Member other_host{4, 0, get_cluster().get_config().get_node(5).address};
  EXPECT_THAT(run_operation([&](ClusterOperator& cluster) { replace_voter(cluster, 2, other_host); }),
              HasSubstr("replica 4 was added with host"));
  EXPECT_TRUE(get_status(1).membership.has_voter(2));
}

TEST_F(OperationsScenario, OutdatedVoterThatReachesOnlyRemovedReplicasReportsNoElection) {
  start_cluster();
  get_history().set_min_quorum_size(2);
  crash_nodes({4});
  for (const ReplicaId id : {5, 2, 4}) {
    wait_until("the removal commits", [&] { return send_member_request(1, RequestType::kRemoveMember, id).is_ok(); });
    wait_until("it knows its removal", [&] { return id == 4 || get_status(id).wait_reason == WaitReason::kRemoved; });
  }
  crash_nodes({1, 3});
  start_nodes({4});
  advance_time(3 * kSecond);
  EXPECT_STREQ(get_name(get_status(4).wait_reason), "later_log");
}

TEST_F(OperationsScenario, OnlyOneOfTwoConcurrentDrainsPasses) {
  start_cluster({.replica_count = 3});
  stall_disks({2, 3}, 20 * kMillisecond);
  std::vector<std::string> errors;
  const Fiber first(get_cluster().get_scheduler(), [&] { errors.push_back(run_operation(make_drain(2))); });
  const Fiber second(get_cluster().get_scheduler(), [&] { errors.push_back(run_operation(make_drain(3))); });
  wait_until("both drains end", [&] { return errors.size() == 2; });
  EXPECT_THAT(errors, ElementsAre("", HasSubstr("is drained")));
}

TEST_F(OperationsScenario, PreferredVoterLeadsOnlyAfterItsLeaseExpires) {
  ClusterOptions options{.replica_count = 3, .leader_priorities = {9, 1, 1}};
  options.config.leader_return_delay_ns = kSecond;
  start_cluster(options);
  EXPECT_EQ(run_operation(make_drain(1, 8 * kSecond)), "");
  crash_nodes({1});
  start_nodes({1});
  EXPECT_FALSE(get_cluster().wait_until([&] { return get_node(1).is_leader(); }, 6 * kSecond));
  wait_until("replica 1 leads", [&] { return get_cluster().find_leader() == 1; });
  EXPECT_EQ(run_operation(make_drain(2)), "");
}

TEST_F(OperationsScenario, WaitForHealthEndsWhenARebuiltReplicaIsCurrent) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  const auto make_wait = [](ReplicaId id) {
    return [id](ClusterOperator& cluster) { wait_until_healthy(cluster, id); };
  };
  crash_nodes({3});
  commit_commands(150, 2000);
  EXPECT_THAT(run_operation(make_wait(0), kSecond), HasSubstr("node 3 does not answer"));
  for (const ReplicaId id : {2, 4}) EXPECT_EQ(run_operation(make_wait(id), kSecond), "");
  EXPECT_THAT(run_operation(make_wait(9)), HasSubstr("neither a member"));
  const Index index = get_status(1).commit_index;
  get_node(3).replace_disk({});
  start_nodes({3});
  EXPECT_EQ(run_operation(make_wait(0)), "");
  EXPECT_EQ(get_status(3).recovery_state, RecoveryState::kVerified);
  EXPECT_GE(get_status(3).applied_index, index);
}

TEST_F(OperationsScenario, ReplacementOfTheLeaderAndOfALostVoterFailsNoCommand) {
  start_cluster({.replica_count = 3, .spare_count = 2});
  EXPECT_THAT(run_operation(make_replacement(1, 4), kSecond), HasSubstr("node 4 does not answer"));
  EXPECT_TRUE(get_status(1).membership.has_voter(1));
  start_nodes({4});
  run_under_load([&] { EXPECT_EQ(run_operation(make_replacement(1, 4)), ""); });
  const ReplicaId lost_id = wait_for_leader() == 2 ? 3 : 2;
  EXPECT_THAT(run_operation(make_replacement(lost_id, 4)), HasSubstr("is a voter already"));
  EXPECT_THAT(run_operation(make_replacement(1, 5)), HasSubstr("is not a voter"));
  power_off_nodes({1, lost_id});
  start_nodes({5});
  run_under_load([&] { EXPECT_EQ(run_operation(make_replacement(lost_id, 5)), ""); });
  EXPECT_THAT(list_members(), ElementsAre(5 - lost_id, 4, 5));
}

TEST_F(OperationsScenario, PreferredLeaderIsReplacedAlthoughLeadershipReturnsAtOnce) {
  for (const Nanoseconds delay_ns : {kMillisecond, 10 * kSecond}) {
    ClusterOptions options{.replica_count = 3, .spare_count = 1, .leader_priorities = {9, 1, 1, 1}};
    options.config.leader_return_delay_ns = delay_ns;
    start_cluster(options);
    start_nodes({4});
    run_under_load([&] { EXPECT_EQ(run_operation(make_replacement(1, 4)), ""); });
    EXPECT_THAT(list_members(), ElementsAre(2, 3, 4));
  }
}

TEST_F(OperationsScenario, SwitchAndItsReverseFailNoCommand) {
  for (const ReplicaId count : {3, 5}) {
    start_sites(count);
    EXPECT_THAT(run_operation(make_switch({"west"})), HasSubstr("does not answer"));
    EXPECT_THAT(run_operation(make_switch({"north"})), HasSubstr("has no replica"));
    for (const ReplicaId first_id : {count + 1, 2 * count + 1}) {
      start_spares(first_id, count);
      const std::size_t leader_count = get_history().get_leader_count();
      const Operation operation = make_switch({first_id == count + 1 ? "west" : "east"});
      EXPECT_GT(run_under_load([&] { EXPECT_EQ(run_operation(operation), ""); }), 5);
      EXPECT_EQ(get_history().get_leader_count(), leader_count + 1);
      EXPECT_EQ(list_members().size(), count);
      EXPECT_EQ(list_members().front(), first_id);
      for (ReplicaId id = first_id - count; id < first_id; ++id) crash_nodes({id});
      converge_cluster();
    }
  }
}

TEST_F(OperationsScenario, SwitchLowersTheFaultToleranceOnlyOnRequest) {
  start_cluster({.spare_count = 1, .sites = {"a", "a", "b", "b", "c", "d"}});
  get_history().set_min_quorum_size(2);
  start_spares(6, 1);
  EXPECT_THAT(run_operation(make_switch({"d", "a"})), HasSubstr("would leave 4 of now 5 voters"));
  EXPECT_THAT(run_operation(make_switch({"d", "e"})), HasSubstr("no replica has the site e"));
  EXPECT_EQ(run_operation(make_switch({"d", "a", true})), "");
  EXPECT_THAT(list_members(), ElementsAre(3, 4, 5, 6));
}

TEST_F(OperationsScenario, InterruptedReplacementResumes) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .replica_count = 3, .spare_count = 1});
    start_nodes({4});
    repeat_under_faults(make_replacement(1, 4), 4);
    EXPECT_THAT(list_members(), ElementsAre(2, 3, 4));
  }
}

TEST_F(OperationsScenario, InterruptedSwitchResumes) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_sites(3, seed);
    start_spares(4, 3);
    repeat_under_faults(make_switch({"west"}), 6);
    EXPECT_THAT(list_members(), ElementsAre(4, 5, 6));
  }
}

TEST_F(OperationsScenario, SwitchToAnEvenCountResumesAfterEachStep) {
  start_cluster({.replica_count = 3, .spare_count = 4, .sites = {"a", "a", "a", "b", "b", "b", "b"}});
  start_spares(4, 4);
  const auto count_voters = [&] { return get_status(wait_for_leader()).membership.count_voters(); };
  for (int step = 0; step < 6; ++step) {
    const std::size_t voter_count = count_voters();
    const Fiber call(get_cluster().get_scheduler(), [&] { EXPECT_EQ(run_operation(make_switch({"b"})), ""); });
    get_cluster().wait_until([&] { return count_voters() != voter_count; }, kSecond);
  }
  EXPECT_EQ(run_operation(make_switch({"b"})), "");
  EXPECT_THAT(list_members(), ElementsAre(4, 5, 6, 7));
}

TEST_F(OperationsScenario, RevocationClosesConnectionsAndSurvivesInSnapshots) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  const ConnectionPointer connection = connect_with(kGatewayCertificate, 2);
  crash_nodes({3});
  advance_time(kSecond);
  EXPECT_EQ(run_operation([](ClusterOperator& cluster) {
              const RevocationResult result = revoke_certificates(cluster, kGatewayCertificate, kAdminCertificate);
              EXPECT_THAT(result.enforcing_ids, ElementsAre(1, 2, 4));
              EXPECT_THAT(result.pending_ids, ElementsAre(3));
            }),
            "");
  std::array<std::byte, 1> buffer{};
  EXPECT_TRUE(connection->read_bytes(buffer).is_closed);
  EXPECT_EQ(run_operation(make_revocation({2, 50})), "") << "an earlier time must not undo it";
  commit_commands(150, 2000);
  start_nodes({3});
  converge_cluster();
  power_off_nodes({1, 2, 3, 4});
  for (const ReplicaId id : {1, 2, 3, 4}) {
    start_nodes({id});
    advance_time(kSecond);
    EXPECT_EQ(connect_with(kGatewayCertificate, id), nullptr);
    EXPECT_EQ(connect_with({2, 99}, id), nullptr);
    EXPECT_NE(connect_with({2, 101}, id), nullptr);
    EXPECT_NE(connect_with({3, 100}, id), nullptr);
  }
}

TEST_F(OperationsScenario, RevocationOutlastsAnImmediateRebootWithoutALeader) {
  start_cluster({.replica_count = 3});
  EXPECT_EQ(run_operation(make_revocation(kGatewayCertificate)), "");
  power_off_nodes({1, 2, 3});
  start_nodes({2});
  advance_time(kSecond);
  EXPECT_EQ(connect_with(kGatewayCertificate, 2), nullptr);
}

TEST_F(OperationsScenario, RevocationSparesTheCallerAndARunningVoter) {
  start_cluster();
  const Operation revoke_voter = make_revocation({hash_certificate_name("node-2")});
  EXPECT_THAT(run_operation(make_revocation(kAdminCertificate)), HasSubstr("the certificate of this command"));
  EXPECT_THAT(run_operation(revoke_voter), HasSubstr("voter 2 may be using"));
  crash_nodes({2});
  advance_time(kSecond);
  EXPECT_EQ(run_operation(revoke_voter), "");
  start_nodes({2});
  commit_commands(1);
  advance_time(2 * kSecond);
  EXPECT_EQ(get_status(2).leader_id, 0);
}

TEST_F(OperationsScenario, FullRevocationTableAcceptsOnlyKnownNames) {
  start_cluster({.replica_count = 1});
  const auto revoke = [&](const CertificateStamp& stamp) {
    return get_cluster().create_admin_client().send_to_leader(RequestType::kRevokeCertificates, view_bytes(stamp),
                                                              kTimeoutNs);
  };
  for (std::uint64_t hash = 1; hash <= kMaxRevocations; ++hash) ASSERT_EQ(revoke({hash}).status, Status::kOk);
  EXPECT_EQ(revoke({kMaxRevocations + 1}).reason, Reason::kRevocationsFull);
  EXPECT_EQ(revoke({1, 5}).status, Status::kOk);
}

}  // namespace
}  // namespace flatlog
