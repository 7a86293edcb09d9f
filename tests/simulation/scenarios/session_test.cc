// Sessions, replies and reads.
#include "session/session_id.h"
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class SessionScenario : public Scenario {
 protected:
  // Also registers a session through a connection to replica 1.
  void start_session(const ClusterOptions& options = {.replica_count = 3}) {
    start_cluster(options);
    connect_to(1);
    session_id_ = raw_->register_session();
  }

  void start_expiring_session() {
    ClusterOptions options{.replica_count = 3};
    options.config.session_timeout_ns = kSecond;
    options.config.max_sessions = 2;
    start_session(options);
  }

  void connect_to(ReplicaId id) { raw_ = std::make_unique<RawClient>(get_cluster(), id); }
  CommandId create_command(std::size_t size_bytes = 64) { return get_history().create_command(size_bytes); }

  std::unique_ptr<RawClient> raw_;
  SessionId session_id_ = 0;
};

TEST_F(SessionScenario, NumberRefusedAsBusyIsAppliedOnceAfterAHigherOne) {
  start_session();
  stall_disks({2, 3}, 50 * kMillisecond);
  std::vector<CommandId> ids;
  for (Sequence sequence = 1; sequence <= 5; ++sequence) {
    raw_->send_command(session_id_, sequence, ids.emplace_back(create_command(4000)));
  }
  const ReplyHeader refusal = raw_->receive_reply().header;
  ASSERT_EQ(refusal.status, Status::kBusy);
  for (int count = 0; count < 4; ++count) raw_->receive_reply();
  const CommandId refused_id = ids.at(refusal.sequence - 1);
  EXPECT_FALSE(get_history().is_applied(refused_id));

  const ReplyHeader higher = raw_->execute_command(session_id_, 6, create_command());
  const ReplyHeader retry = raw_->execute_command(session_id_, refusal.sequence, refused_id);
  EXPECT_EQ(retry.status, Status::kOk);
  EXPECT_GT(retry.index, higher.index);
}

TEST_F(SessionScenario, NumberBelowTheMarkIsNeverApplied) {
  start_session();
  EXPECT_EQ(raw_->execute_command(session_id_, 6, create_command(), 6).status, Status::kOk);
  EXPECT_EQ(raw_->execute_command(session_id_, 5, create_command(), 5).status, Status::kResultDiscarded);
}

TEST_F(SessionScenario, MarkOfARetrySurvivesAFailover) {
  start_session();
  const CommandId id = create_command();
  const Index index = raw_->execute_command(session_id_, 2, id).index;
  const ReplyHeader retry = raw_->execute_command(session_id_, 2, id, 2);
  EXPECT_EQ(retry.status, Status::kOk);
  EXPECT_EQ(retry.index, index);
  EXPECT_EQ(raw_->execute_command(session_id_, 1, create_command()).status, Status::kResultDiscarded);
  crash_nodes({1});
  connect_to(wait_for_leader(1));
  EXPECT_EQ(raw_->execute_command(session_id_, 1, create_command()).status, Status::kResultDiscarded);
  EXPECT_EQ(raw_->execute_command(session_id_, 2, id, 2).index, index);
}

TEST_F(SessionScenario, RetryWhoseMarkPassesOnlyAppliedNumbersWaitsForNoCommit) {
  start_session();
  const CommandId id = create_command();
  raw_->execute_command(session_id_, 1, create_command());
  raw_->execute_command(session_id_, 2, id);
  stall_disks({2, 3}, 100 * kMillisecond);
  raw_->send_command(session_id_, 2, id, 2);
  const std::optional<RawClient::Reply> reply = raw_->try_receive_reply(10 * kMillisecond);
  EXPECT_TRUE(reply && reply->header.status == Status::kOk);
}

TEST_F(SessionScenario, UncommittedMarkGivesNoFinalReply) {
  start_session();
  const CommandId id = create_command();
  raw_->execute_command(session_id_, 2, id);
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  raw_->send_command(session_id_, 2, id, 2);
  raw_->send_command(session_id_, 2, id, 2);
  raw_->send_command(session_id_, 1, create_command());
  for (const Status status : {Status::kOutcomeUnknown, Status::kOutcomeUnknown, Status::kNotLeader}) {
    EXPECT_EQ(raw_->receive_reply().header.status, status);
  }
}

TEST_F(SessionScenario, UncommittedCloseGivesNoSessionExpired) {
  start_session();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  for (const RequestType type : {RequestType::kCloseSession, RequestType::kCloseSession, RequestType::kKeepAlive}) {
    raw_->send_request(type, {.session_id = session_id_});
  }
  raw_->send_command(session_id_, 1, create_command());
  for (const Status status : {Status::kOutcomeUnknown, Status::kNotLeader, Status::kNotLeader, Status::kNotLeader}) {
    EXPECT_EQ(raw_->receive_reply().header.status, status);
  }
}

TEST_F(SessionScenario, RepeatedCloseGetsSessionExpiredAfterTheCommit) {
  start_session();
  for (int count = 0; count < 2; ++count) raw_->send_request(RequestType::kCloseSession, {.session_id = session_id_});
  for (const Status status : {Status::kOk, Status::kSessionExpired}) {
    EXPECT_EQ(raw_->receive_reply().header.status, status);
  }
}

TEST_F(SessionScenario, LeaderWithoutAMajorityCallsNoSessionExpired) {
  start_session();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  const SessionId later_session_id = session_id_ + (SessionId{10} << kSessionSlotBits) + 1;
  EXPECT_EQ(raw_->execute_command(later_session_id, 1, create_command()).status, Status::kNotLeader);
}

TEST_F(SessionScenario, RetriesAtANewLeaderReturnTheOriginalResults) {
  start_session();
  std::vector<std::pair<CommandId, Index>> originals;
  for (Sequence sequence = 1; sequence <= 4; ++sequence) {
    const CommandId id = create_command();
    originals.emplace_back(id, raw_->execute_command(session_id_, sequence, id).index);
  }
  crash_nodes({1});
  connect_to(wait_for_leader(1));
  for (Sequence sequence = 1; const auto& [id, index] : originals) {
    raw_->send_command(session_id_, sequence++, id);
    const auto [header, payload] = raw_->receive_reply();
    EXPECT_EQ(header.status, Status::kOk);
    get_history().record_outcome(id, header.status, header.index, payload);
  }
  EXPECT_EQ(raw_->execute_command(session_id_, 1, create_command()).reason, Reason::kSequenceReused);
  EXPECT_EQ(raw_->execute_command(session_id_, 65, create_command()).reason, Reason::kWindowFull);
}

TEST_F(SessionScenario, AppendedCommandGetsOutcomeUnknownAndItsRetryIsAppliedOnce) {
  start_session();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  const CommandId id = create_command();
  EXPECT_EQ(raw_->execute_command(session_id_, 1, id).status, Status::kOutcomeUnknown);
  EXPECT_EQ(raw_->execute_command(session_id_, 1, id).status, Status::kNotLeader);

  // The new leader holds the original, and cannot commit it yet.
  crash_nodes({1});
  elect_leader(2);
  connect_to(2);
  raw_->send_command(session_id_, 1, id);
  EXPECT_EQ(raw_->try_receive_reply(20 * kMillisecond).value_or(RawClient::Reply{}).header.status, Status::kNotLeader);
  heal_network();
  connect_to(wait_for_leader());
  EXPECT_TRUE(get_history().is_applied(id));
  EXPECT_EQ(raw_->execute_command(session_id_, 1, id).index, get_history().get_applied_commands().back().index);
}

TEST_F(SessionScenario, CommandOfUnknownOutcomeIsNotSentAgainInANewSession) {
  start_expiring_session();
  get_network().block_link(1, get_client().get_host_id());
  const CommandId id = get_client().submit_command();
  wait_until("the command is applied", [&] { return get_history().is_applied(id); });
  get_client().pause_process(3 * kSecond);
  wait_until("all sessions expire", [&] { return get_status(1).session_count == 0; });
  get_network().reset_connections(get_client().get_host_id());
  heal_network();
  EXPECT_EQ(wait_for_outcome(id), Status::kOutcomeUnknown);
  commit_commands(1);
}

TEST_F(SessionScenario, FullTableRefusesAndAReusedSlotRejectsTheExpiredSession) {
  start_expiring_session();
  EXPECT_EQ(raw_->register_session(), 0);
  advance_time(kSecond / 2);
  wait_until("the idle session expires", [&] { return get_status(1).session_count == 1; });
  const SessionId new_session_id = raw_->register_session();
  EXPECT_NE(new_session_id, session_id_);
  EXPECT_EQ(raw_->execute_command(session_id_, 1, create_command()).status, Status::kSessionExpired);
  EXPECT_EQ(raw_->execute_command(new_session_id, 1, create_command()).status, Status::kOk);
}

TEST_F(SessionScenario, NewLeaderGivesSessionsAGracePeriodAfterAnOutage) {
  start_expiring_session();
  crash_nodes({1, 2, 3});
  advance_time(5 * kSecond);
  start_nodes({1, 2, 3});
  connect_to(wait_for_leader());
  advance_time(300 * kMillisecond);
  EXPECT_EQ(raw_->execute_command(session_id_, 1, create_command()).status, Status::kOk);
}

TEST_F(SessionScenario, ResumedLeaderExpiresNoLiveSession) {
  start_expiring_session();
  get_node(1).pause_process(3 * kSecond);
  connect_to(wait_for_leader(1));
  for (Sequence sequence = 1; sequence <= 20; ++sequence, advance_time(200 * kMillisecond)) {
    EXPECT_EQ(raw_->execute_command(session_id_, sequence, create_command()).status, Status::kOk);
  }
}

TEST_F(SessionScenario, ReplyDoesNotReachTheNextConnectionInTheSameSlot) {
  start_session();
  stall_disks({2, 3}, 50 * kMillisecond);
  const CommandId id = create_command();
  raw_->send_command(session_id_, 1, id);
  advance_time(5 * kMillisecond);
  raw_.reset();
  advance_time(5 * kMillisecond);
  connect_to(1);
  EXPECT_FALSE(raw_->try_receive_reply(kSecond));
  EXPECT_TRUE(get_history().is_applied(id));
}

TEST_F(SessionScenario, ClientThatStopsReadingDelaysNobody) {
  start_session({.replica_count = 3, .network = {.buffer_size_bytes = 2 * kKibibyte}});
  for (int count = 0; count < 3000; ++count, advance_time(50 * kMicrosecond)) {
    raw_->send_request(RequestType::kQuery, {});
  }
  const Nanoseconds start_ns = get_now_ns();
  commit_commands(5);
  EXPECT_LT(get_now_ns() - start_ns, 20 * kMillisecond);
}

TEST_F(SessionScenario, RetryAfterASnapshotInstallReturnsTheOriginalResult) {
  start_session();
  crash_nodes({3});
  const CommandId id = create_command();
  const Index index = raw_->execute_command(session_id_, 1, id).index;
  commit_commands(150, 2000);
  ASSERT_GT(get_status(2).first_retained_index, index);
  start_nodes({3});
  converge_cluster();
  crash_nodes({1});
  elect_leader(3);
  connect_to(wait_for_leader());
  EXPECT_EQ(raw_->execute_command(session_id_, 1, id).index, index);
}

TEST_F(SessionScenario, NewLeaderAnswersNoReadBeforeItsNoOpCommits) {
  start_session();
  // The followers never learn that the command is committed.
  const Index commit_index = get_status(1).commit_index + 1;
  set_drop_rule([&](const PeerFrame& frame) {
    return frame.source == 1 && frame.type == PeerMessageType::kAppendRequest &&
           load_struct<AppendRequest>(frame.bytes).commit_index > commit_index;
  });
  commit_commands(1);
  crash_nodes({1});
  elect_leader(2);
  // Replica 3 confirms read rounds, and cannot store the no-op.
  stall_disks({3}, 100 * kMillisecond);
  connect_to(2);
  raw_->send_request(RequestType::kQuery, {});
  const auto [header, payload] = raw_->receive_reply();
  if (header.status == Status::kOk) get_history().record_read(get_history().get_observed_count(), payload);
  EXPECT_EQ(header.status, Status::kNotLeader);
}

TEST_F(SessionScenario, ReplacedLeaderConfirmsNoReadWithQueuedResponses) {
  start_session();
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 1; });
  raw_->send_request(RequestType::kQuery, {});
  advance_time(20 * kMillisecond);
  const std::vector<PeerFrame> responses = get_dropped_frames();
  get_node(1).pause_process(100 * kSecond);
  wait_for_leader(1);
  commit_commands(1);

  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1 || frame.destination == 1; });
  raw_->send_request(RequestType::kQuery, {.sequence = 2});
  advance_time(kMillisecond);
  get_node(1).pause_process(0);
  advance_time(kMillisecond);
  deliver_frames(responses);
  RawClient::Reply reply;
  while (reply.header.sequence != 2) reply = raw_->receive_reply();
  if (reply.header.status == Status::kOk) get_history().record_read(get_history().get_observed_count(), reply.payload);
  EXPECT_EQ(reply.header.status, Status::kNotLeader);
}

TEST_F(SessionScenario, LeaderReadsNothingWithoutAQuorumEvenRightAfterAHeartbeat) {
  start_session();
  set_partition({1});
  raw_->send_request(RequestType::kQuery, {});
  EXPECT_EQ(raw_->receive_reply().header.status, Status::kNotLeader);
}

}  // namespace
}  // namespace flatlog
