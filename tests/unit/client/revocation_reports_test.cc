// Which replicas a client believes, when their certificates differ.
#include "client_fixture.h"

namespace flatlog {
namespace {

constexpr Term kFalseTerm = 50;

CertificateStamp get_stamp(ReplicaId id) { return {.name_hash = id, .start_time_s = 100}; }

class RevocationReportsTest : public ClientFixture {
 protected:
  RevocationReportsTest() {
    for (ReplicaId id = 1; id <= 3; ++id) start_with_certificate(id);
    elect_leader(1);
  }

  void start_with_certificate(ReplicaId id, bool is_learner = false) {
    nodes_.erase(id);
    nodes_.try_emplace(id, network_,
                       EndpointOptions{.host_id = id,
                                       .replica_id = id,
                                       .address = get_address(id),
                                       .certificate = get_stamp(id),
                                       .has_learner_certificate = is_learner},
                       log_);
  }

  void report_revocation(ReplicaId revoked_id, std::initializer_list<ReplicaId> reporter_ids) {
    for (const ReplicaId id : reporter_ids) {
      get_replica(id).set_revocations({get_stamp(revoked_id)});
      get_replica(id).announce_leader(term_, 1);
    }
  }

  void expect_command_at(ReplicaId id) {
    const std::size_t previous_count = get_commands(id).size();
    collect_completions(2 * kSecond);
    submit_command("post");
    EXPECT_EQ(wait_for_completion().status, Status::kOk);
    EXPECT_EQ(get_commands(id).size(), previous_count + 1);
  }
};

TEST_F(RevocationReportsTest, RunningClientIgnoresAReplicaThatAMajorityReportsAsRevoked) {
  open_ready_session();
  report_revocation(3, {1, 2});
  expect_command_at(1);
  get_replica(3).announce_leader(kFalseTerm, 3);
  expect_command_at(1);
  EXPECT_THAT(get_commands(3), testing::IsEmpty());
}

TEST_F(RevocationReportsTest, NewClientIgnoresARevokedReplicaThatAnswersFirst) {
  report_revocation(3, {1, 2});
  get_replica(3).announce_leader(kFalseTerm, 3);
  for (const ReplicaId id : {1, 2}) get_replica(id).set_paused(true);
  create_loop();
  for (const ReplicaId id : {1, 2}) {
    collect_completions(20 * kMillisecond);
    EXPECT_EQ(loop_->get_cluster_state().leader_id, 0);
    get_replica(id).set_paused(false);
    get_replica(id).serve_requests();
  }
  open_ready_session();
  expect_command_at(1);
}

TEST_F(RevocationReportsTest, OneReplicaRevokesNoOtherEvenAsItsOwnMajority) {
  open_ready_session();
  const Membership membership = std::exchange(log_.membership, {});
  log_.membership.add_member(*membership.find_member(3));
  report_revocation(1, {3});
  log_.membership = membership;
  expect_command_at(1);
}

TEST_F(RevocationReportsTest, NewClientNeedsNoAnswerFromAMinority) {
  get_replica(3).set_paused(true);
  const Nanoseconds start_time_ns = clock_.get_monotonic_ns();
  open_ready_session();
  EXPECT_LT(clock_.get_monotonic_ns() - start_time_ns, 50 * kMillisecond);
}

TEST_F(RevocationReportsTest, ReplicaLeadsOnlyWithAVoterCertificate) {
  start_with_certificate(3, /*is_learner=*/true);
  get_replica(3).announce_leader(kFalseTerm, 3);
  open_ready_session();
  expect_command_at(1);
  start_with_certificate(3);
  get_replica(3).announce_leader(kFalseTerm, 3);
  expect_command_at(3);
}

}  // namespace
}  // namespace flatlog
